package dev.troth.checker;

import static dev.troth.checker.Check.RECEIPTS;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Federation;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Receipt;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Verifies receipts with the federation file alone, and checks what they prove. Thread-safe. */
final class ReceiptChecker {
    private final Federation federation;
    private final Violations violations;
    private final Map<BatchProof, VerifiedBatch> verifiedBatches = new ConcurrentHashMap<>();
    private final LongAdder checkedCount = new LongAdder();

    ReceiptChecker(Federation federation, Violations violations) {
        this.federation = federation;
        this.violations = violations;
    }

    long getCheckedCount() {
        return checkedCount.sum();
    }

    void checkAnswer(Receipt receipt, String organizationId, SubmitPledgeRequest request, boolean accepted) {
        check(receipt, request.getRoundId(), Identifiers.join(organizationId, request.getName()), verified -> {
            PledgeAnswer answer = verified.message().getPledgeAnswer();
            return verified.receiver().equals(organizationId)
                    && answer.getName().equals(request.getName())
                    && answer.hasNumber() == accepted
                    && Terms.getFingerprint(answer.getTerms()) == Terms.getFingerprint(request.getTerms());
        });
    }

    void checkOutcome(Receipt receipt, String roundId, OutcomeSummary summary) {
        check(
                receipt,
                roundId,
                "the outcome of " + roundId,
                verified -> verified.message().getOutcome().getSummary().equals(summary));
    }

    void checkAbandonment(Receipt receipt, String organizationId, String roundId) {
        check(
                receipt,
                Identifiers.join(organizationId, Identifiers.getName(roundId)),
                "the abandonment of " + roundId,
                verified ->
                        verified.message().getAbandoned().getHomeId().equals(Identifiers.getOrganizationId(roundId)));
    }

    private void check(Receipt receipt, String roundId, String subject, Predicate<VerifiedMessage> provesAnswer) {
        checkedCount.increment();
        try {
            VerifiedBatch batch = verifiedBatches.get(receipt.getBatch());
            if (batch == null) {
                batch = VerifiedBatch.verify(federation, receipt.getBatch());
                verifiedBatches.put(receipt.getBatch(), batch);
            }
            VerifiedMessage verified = batch.verifyMessage(receipt.getMessage());
            if (!Identifiers.join(verified.sender(), verified.message().getRoundName())
                            .equals(roundId)
                    || !provesAnswer.test(verified)) {
                violations.add(RECEIPTS, "the receipt for %s proves another message", subject);
            }
        } catch (VerificationException exception) {
            violations.add(RECEIPTS, "the receipt for %s is invalid: %s", subject, exception.getMessage());
        }
    }
}
