package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.DayAudit;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Federation;
import dev.troth.proto.RoundExplanation;
import java.util.List;
import java.util.function.Supplier;

/** A home's or a participant's bundle whose proofs are valid. {@code remarks} are the lines that follow the summary. */
record CheckedBundle(
        String roundId,
        boolean isSettled,
        boolean hasOnlySummary,
        String summary,
        List<String> remarks,
        List<String> disagreements,
        Supplier<RoundExplanation> explainer) {
    static CheckedBundle verify(Federation federation, ByteString file) throws VerificationException {
        if (BundleFormat.isParticipantBundle(file)) {
            VerifiedParticipation part = ParticipantVerifier.verify(federation, file);
            return new CheckedBundle(
                    part.roundId(),
                    part.isSettled(),
                    part.hasOnlySummary(),
                    ParticipationText.summarize(part),
                    ParticipationText.listClaims(part),
                    part.disagreements(),
                    () -> ParticipationExplainer.explain(part));
        }
        VerifiedRound round = BundleVerifier.verify(federation, file);
        return new CheckedBundle(
                round.roundId(),
                round.isSettled(),
                /* hasOnlySummary= */ false,
                BundleText.summarize(round),
                List.of(),
                List.of(),
                () -> DayAudit.addFindings(round, RoundExplainer.explain(round)));
    }

    void requireAgreement() throws VerificationException {
        if (!disagreements.isEmpty()) {
            throw new VerificationException("the two sides disagree, or a message was removed: "
                    + disagreements.getFirst() + " (1 of " + disagreements.size() + ")");
        }
    }
}
