package dev.troth.audit.participant;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleKeys;
import dev.troth.audit.bundle.ParallelVerification;
import dev.troth.audit.participant.BlockMessages.Direction;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Announce;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.Federation;
import dev.troth.proto.MessageProof;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;

/** Verifies a participant's bundle with the federation file alone. */
public final class ParticipantVerifier {
    private ParticipantVerifier() {}

    /**
     * Throws unless each message is certified and belongs to the round. Certified messages that contradict each other are
     * evidence, so the result reports them in {@link VerifiedParticipation#disagreements}.
     */
    public static VerifiedParticipation verify(Federation federation, ByteString file) throws VerificationException {
        ParticipantBundle bundle = BundleFormat.decodeParticipantBundle(file);
        String roundId = bundle.getRoundId();
        if (!Identifiers.isValidId(roundId)
                || Identifiers.getOrganizationId(roundId).equals(bundle.getParticipantId())) {
            throw new VerificationException("the bundle has a malformed round_id, or its participant_id is the home");
        }
        BundleKeys keys = new BundleKeys(federation, bundle.getKeyHistoriesList());
        List<VerifiedMessage> received = new ArrayList<>();
        List<VerifiedMessage> sent = new ArrayList<>();
        List<VerifiedMessage> abandonments = new ArrayList<>();
        List<VerifiedMessage> noPledgeStatements = new ArrayList<>();
        for (List<VerifiedMessage> batch :
                ParallelVerification.verifyAll(bundle.getBatchesList(), part -> verifyBatch(bundle, keys, part))) {
            for (VerifiedMessage message : batch) {
                List<VerifiedMessage> stream = switch (Direction.of(message.message())) {
                    case TO_SELF -> message.message().hasAbandoned() ? abandonments : noPledgeStatements;
                    case TO_HOME -> sent;
                    case FROM_HOME, NO_ROUND -> received;
                };
                if (!stream.isEmpty() && stream.getLast().sequence() >= message.sequence()) {
                    throw new VerificationException(
                            AgreementCheck.describeMessage(message) + " is listed twice or out of stream order");
                }
                stream.add(message);
            }
        }
        if (received.isEmpty() || !received.getFirst().message().hasAnnounce()) {
            throw new VerificationException("the bundle does not start with the announcement of round " + roundId);
        }
        Announce announce = received.getFirst().message().getAnnounce();
        Rules rules = Rules.find(announce.getRulesVersion());
        if (rules == null) {
            throw new VerificationException("the round has rules_version " + announce.getRulesVersion()
                    + ", and this release executes versions 1 to " + Rules.NEWEST.getVersion());
        }
        ByteString termsHash = rules.has(Feature.CERTIFIED_TERMS)
                ? RoundHashes.hashTerms(roundId, announce.getTerms())
                : ByteString.EMPTY;
        List<VerifiedMessage> joined = ClosureOutcomes.joinEntry(received);
        List<String> disagreements =
                new ArrayList<>(ClosureOutcomes.listDisagreements(received, rules.has(Feature.CLOSURES)));
        disagreements.addAll(AgreementCheck.listDisagreements(rules, termsHash, joined, sent, abandonments));
        if (received.stream()
                .anyMatch(verified -> verified.message().getPledgeAnswer().hasNumber())) {
            noPledgeStatements.forEach(statement ->
                    disagreements.add(AgreementCheck.describeMessage(statement) + " denies a listed accepted pledge"));
        }
        return new VerifiedParticipation(
                roundId,
                bundle.getParticipantId(),
                joined,
                List.copyOf(sent),
                List.copyOf(abandonments),
                !noPledgeStatements.isEmpty(),
                List.copyOf(disagreements));
    }

    private static List<VerifiedMessage> verifyBatch(ParticipantBundle bundle, BundleKeys keys, BundleBatch batch)
            throws VerificationException {
        if (batch.getMessagesCount() == 0) {
            throw new VerificationException("a batch lists no message");
        }
        VerifiedBatch verifiedBatch = keys.verifyBatch(batch.getBatch());
        List<VerifiedMessage> messages = new ArrayList<>();
        for (MessageProof proof : batch.getMessagesList()) {
            VerifiedMessage message = verifiedBatch.verifyMessage(proof);
            if (!belongsToBundle(message, bundle)) {
                throw new VerificationException(AgreementCheck.describeMessage(message) + " is not of round "
                        + bundle.getRoundId() + " and participant " + bundle.getParticipantId());
            }
            messages.add(message);
        }
        return messages;
    }

    private static boolean belongsToBundle(VerifiedMessage verified, ParticipantBundle bundle) {
        Direction direction = Direction.of(verified.message());
        if (direction == Direction.TO_SELF) {
            StreamMessage message = verified.message();
            return verified.sender().equals(bundle.getParticipantId())
                    && verified.receiver().equals(bundle.getParticipantId())
                    && bundle.getRoundId()
                            .equals(Identifiers.join(BlockMessages.getNamedHomeId(message), message.getRoundName()));
        }
        boolean isFromHome = direction == Direction.FROM_HOME;
        String homeId = isFromHome ? verified.sender() : verified.receiver();
        return direction != Direction.NO_ROUND
                && bundle.getParticipantId().equals(isFromHome ? verified.receiver() : verified.sender())
                && bundle.getRoundId()
                        .equals(Identifiers.join(homeId, verified.message().getRoundName()));
    }
}
