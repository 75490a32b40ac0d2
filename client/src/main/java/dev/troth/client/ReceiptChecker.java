package dev.troth.client;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Abandoned;
import dev.troth.proto.ApiError;
import dev.troth.proto.BatchProof;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a response says what the round's home certified. A valid signature is not enough: the receipt must be
 * about this round, this pledge and these terms. Thread-safe. Each check throws {@link InvalidReceiptException}.
 */
final class ReceiptChecker {
    private static final int MAX_CACHED_BATCH_COUNT = 256;

    /** The federation file, and the members whose admission the client's organization has certified. */
    private volatile Federation federation;

    private final String organizationId;
    private final Set<String> homeIds;
    /** The receipts of one block have equal proofs, also in separate responses, so signatures are verified once. */
    private final Map<BatchProof, VerifiedBatch> verifiedBatches = new ConcurrentHashMap<>();

    /** @param organizationId the client's own organization */
    ReceiptChecker(Federation federation, String organizationId) {
        this.organizationId = organizationId;
        this.federation = federation;
        this.homeIds = federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .collect(Collectors.toCollection(ConcurrentHashMap::newKeySet));
    }

    /** Returns the reason not to send a pledge to {@code roundId}, or null. The server explains a malformed id. */
    @Nullable
    ApiError checkVerifiable(String roundId) {
        return hasKeysForRound(roundId) || !Identifiers.isValidId(roundId)
                ? null
                : ApiErrors.create(
                        ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                        "the federation file does not list the home of round_id=" + roundId + ", and " + organizationId
                                + " has not certified its admission, so no receipt could be verified; the request was not sent");
    }

    /** Adds the member {@code id}. One replica cannot make the client trust a key, because a receipt needs a majority. */
    synchronized void addAdmittedMember(String id, Receipt receipt) {
        Organization admitted = verifyFromOwnOrganization(id, receipt).getAdmitted();
        if (!admitted.getId().equals(id)) {
            throw new InvalidReceiptException(id, "it does not certify that admission");
        }
        if (!homeIds.contains(id)) {
            federation = federation.toBuilder().addOrganizations(admitted).build();
            homeIds.add(id);
        }
    }

    private boolean hasKeysForRound(String roundId) {
        return roundId.contains(":") && homeIds.contains(Identifiers.getOrganizationId(roundId));
    }

    void checkAcceptance(SubmitPledgeRequest request, @Nullable Receipt receipt) {
        checkAnswer(request, verifyFromHome(request.getRoundId(), receipt));
    }

    /** Checks the receipt against {@code request}, and against the id, round and terms that {@code pledge} reports. */
    void checkPledge(SubmitPledgeRequest request, Pledge pledge) {
        String roundId = request.getRoundId();
        VerifiedMessage verified = verifyFromHome(roundId, pledge.hasReceipt() ? pledge.getReceipt() : null);
        checkAnswer(request, verified);
        if (!pledge.getId().equals(Identifiers.join(verified.receiver(), request.getName()))
                || !pledge.getRoundId().equals(roundId)
                || !normalize(pledge.getTerms()).equals(normalize(request.getTerms()))) {
            throw new InvalidReceiptException(roundId, "it does not certify the reported id, round_id and terms");
        }
    }

    /** A home that does not know the round omits the terms from its refusal, so they are not compared. */
    void checkRefusal(SubmitPledgeRequest request, ApiError refusal, Receipt receipt) {
        VerifiedMessage verified = verifyFromHome(request.getRoundId(), receipt);
        PledgeAnswer answer = verified.message().getPledgeAnswer();
        if (isForeign(verified.receiver())
                || !answer.hasRefusal()
                || !answer.getName().equals(request.getName())
                || answer.getRefusal().getCode() != refusal.getCode()) {
            throw new InvalidReceiptException(
                    request.getRoundId(), "it does not refuse pledge " + request.getName() + " as reported");
        }
    }

    /** Checks the outcome of the round that the client's own organization opened as {@code name}. */
    void checkOwnOutcome(String name, Round round) {
        checkOutcome(round.getId(), round);
        if (!Identifiers.getName(round.getId()).equals(name)
                || isForeign(Identifiers.getOrganizationId(round.getId()))) {
            throw new InvalidReceiptException(name, "it is about round " + round.getId());
        }
    }

    private boolean isForeign(String otherId) {
        return !organizationId.equals(otherId);
    }

    private void checkAnswer(SubmitPledgeRequest request, VerifiedMessage verified) {
        if (isForeign(verified.receiver())) {
            throw new InvalidReceiptException(
                    request.getRoundId(),
                    "it is about a pledge of " + verified.receiver() + ", not of " + organizationId);
        }
        PledgeAnswer answer = verified.message().getPledgeAnswer();
        // The terms name the resource, and with it the organization in which the pledge's name is unique.
        if (!answer.hasNumber()
                || !answer.getName().equals(request.getName())
                || !normalize(answer.getTerms()).equals(normalize(request.getTerms()))) {
            throw new InvalidReceiptException(
                    request.getRoundId(), "it does not accept pledge " + request.getName() + " as sent");
        }
    }

    void checkOutcome(String roundId, Round round) {
        Outcome certified = round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED
                ? Outcome.newBuilder()
                        .setSummary(verifyAbandonment(roundId, round.getReceipt()))
                        .build()
                : verifyFromHome(roundId, round.hasReceipt() ? round.getReceipt() : null)
                        .message()
                        .getOutcome();
        OutcomeSummary reported = OutcomeSummary.newBuilder()
                .setStatus(round.getStatus())
                .setCommittedKw(round.getCommittedKw())
                .setAbortReason(round.getAbortReason())
                .setShortfallKw(round.getShortfallKw())
                .setDecidedAtMillis(round.getDecidedAtMillis())
                .build();
        if (!round.getId().equals(roundId)
                || !certified.getSummary().equals(reported)
                || !certified.getDay().equals(round.getDay())) {
            throw new InvalidReceiptException(roundId, "it does not certify the reported outcome");
        }
    }

    private OutcomeSummary verifyAbandonment(String roundId, Receipt receipt) {
        StreamMessage message = verifyFromOwnOrganization(roundId, receipt);
        Abandoned abandoned = message.getAbandoned();
        if (!message.hasAbandoned()
                || abandoned.getOutcomeKnown()
                || !Identifiers.join(abandoned.getHomeId(), message.getRoundName())
                        .equals(roundId)) {
            throw new InvalidReceiptException(
                    roundId, "it does not certify that " + organizationId + " abandoned the round");
        }
        return OutcomeSummary.newBuilder()
                .setStatus(RoundStatus.ROUND_STATUS_ABANDONED)
                .setDecidedAtMillis(abandoned.getTimeMillis())
                .build();
    }

    private StreamMessage verifyFromOwnOrganization(String subject, Receipt receipt) {
        VerifiedMessage verified = verifyMessage(subject, receipt);
        if (isForeign(verified.sender())) {
            throw new InvalidReceiptException(
                    subject, "it is from " + verified.sender() + ", not from " + organizationId);
        }
        return verified.message();
    }

    private VerifiedMessage verifyFromHome(String roundId, @Nullable Receipt receipt) {
        if (!hasKeysForRound(roundId)) {
            throw new InvalidReceiptException(roundId, "the federation file does not list its home");
        }
        if (receipt == null) {
            throw new InvalidReceiptException(roundId, "it is missing");
        }
        VerifiedMessage verified = verifyMessage(roundId, receipt);
        String certifiedRoundId =
                Identifiers.join(verified.sender(), verified.message().getRoundName());
        if (!certifiedRoundId.equals(roundId)) {
            throw new InvalidReceiptException(roundId, "it is about round " + certifiedRoundId);
        }
        return verified;
    }

    private VerifiedMessage verifyMessage(String subject, Receipt receipt) {
        try {
            return verifyBatch(receipt.getBatch()).verifyMessage(receipt.getMessage());
        } catch (VerificationException e) {
            throw new InvalidReceiptException(subject, String.valueOf(e.getMessage()));
        }
    }

    private VerifiedBatch verifyBatch(BatchProof proof) throws VerificationException {
        VerifiedBatch batch = verifiedBatches.get(proof);
        if (batch == null) {
            batch = VerifiedBatch.verify(federation, proof);
            if (verifiedBatches.size() >= MAX_CACHED_BATCH_COUNT) {
                verifiedBatches.clear();
            }
            verifiedBatches.put(proof, batch);
        }
        return batch;
    }

    private static PledgeTerms normalize(PledgeTerms terms) {
        return terms.toBuilder()
                .setEscrow(terms.getEscrow() == Escrow.ESCROW_UNSPECIFIED ? Escrow.ESCROW_FIRM : terms.getEscrow())
                .setMinKw(terms.getMinKw() == 0 ? terms.getKw() : terms.getMinKw())
                .build();
    }
}
