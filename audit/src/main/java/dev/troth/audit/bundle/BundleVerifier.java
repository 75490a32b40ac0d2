package dev.troth.audit.bundle;

import com.google.protobuf.ByteString;
import dev.troth.core.probe.CitedFreshness;
import dev.troth.core.round.RoundReplay;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.event.EventTree;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.BundleCause;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RunProof;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies a bundle with the federation file alone: its certificates, its events, its messages and its decisions. */
public final class BundleVerifier {
    private final String roundId;
    private final List<VerifiedRound.CertifiedEvent> events = new ArrayList<>();
    private final Map<MessageLocation, StreamMessage> causes = new HashMap<>();
    private final Map<String, Long> lastSequenceBySender = new HashMap<>();
    private final Map<Long, Rules> rulesByHeight = new HashMap<>();
    private Event previousEvent = Event.getDefaultInstance();
    private Rules previousRules = Rules.VERSION_1;

    private BundleVerifier(String roundId) {
        this.roundId = roundId;
    }

    /** The result may be a prefix of the round's log; see {@link VerifiedRound#isSettled}. */
    public static VerifiedRound verify(Federation federation, ByteString file) throws VerificationException {
        AuditBundle bundle = BundleFormat.decode(file);
        if (!Identifiers.isValidId(bundle.getRoundId()) || bundle.getBlocksCount() == 0) {
            throw new VerificationException("the bundle has a malformed round_id or no blocks");
        }
        List<BundleCertificates> certificates = BundleCertificates.verifyAll(federation, bundle);
        BundleVerifier verifier = new BundleVerifier(bundle.getRoundId());
        int certificateCount = 0;
        for (int index = bundle.getBlocksCount() - 1; index >= 0; index--) {
            verifier.appendBlock(bundle.getBlocks(index), certificates.get(index));
            certificateCount += 1 + bundle.getBlocks(index).getBatchesCount();
        }
        List<Event> log = verifier.events.stream()
                .map(VerifiedRound.CertifiedEvent::event)
                .toList();
        RoundReplay.replay(
                bundle.getRoundId(),
                log,
                height -> Objects.requireNonNull(verifier.rulesByHeight.get(height)),
                verifier.causes::get);
        return new VerifiedRound(bundle.getRoundId(), List.copyOf(verifier.events), certificateCount);
    }

    private void appendBlock(BundleBlock block, BundleCertificates certificates) throws VerificationException {
        BlockHeader header = certificates.header();
        String subject = "the block at height " + header.getHeight();
        Rules rules = Rules.find(header.getRulesVersion());
        if (rules == null || rules.getVersion() != header.getRulesVersion()) {
            throw new VerificationException(subject + " has rules_version " + header.getRulesVersion()
                    + ", and this release executes versions 1 to " + Rules.NEWEST.getVersion());
        }
        if (!rules.includes(previousRules)) {
            throw new VerificationException(subject + " has rules_version " + rules.getVersion()
                    + " after a block of version " + previousRules.getVersion());
        }
        previousRules = rules;
        rulesByHeight.put(header.getHeight(), rules);
        if (header.getHeight() <= previousEvent.getHeight() || header.getTimeMillis() < previousEvent.getTimeMillis()) {
            throw new VerificationException(
                    subject + " is not later than the one at height " + previousEvent.getHeight());
        }
        if (block.getRunsCount() == 0) {
            throw new VerificationException(subject + " lists no event");
        }
        Iterator<BundleCause> remainingCauses = block.getCausesList().iterator();
        Iterator<BundleCause> remainingAnswers = block.getProbeAnswersList().iterator();
        List<BundleCause> statements =
                block.hasFreshnessStatement() ? List.of(block.getFreshnessStatement()) : List.of();
        Iterator<BundleCause> remainingStatements = statements.iterator();
        for (RunProof run : block.getRunsList()) {
            for (Event event : verifyRun(run, header)) {
                checkNextEvent(event);
                if (!RoundReplay.isAllowedInBlock(event.getRound(), rules)) {
                    throw createFailure(event, "needs newer rules than those of its block");
                }
                BlockHeader causeHeader = event.getRound().hasCause()
                        ? verifyCause(remainingCauses, event, certificates.batches())
                                .header()
                        : header;
                var certified = new VerifiedRound.CertifiedEvent(
                        event,
                        header,
                        causeHeader,
                        verifyCitation(remainingStatements, event, header, certificates.batches()));
                for (PeerFreshness peer : ProbeAnswers.listProven(certified.expandFreshness())) {
                    verifyProbeAnswer(remainingAnswers, event, peer, certificates.batches());
                }
                events.add(certified);
            }
        }
        long usedBatchCount = Stream.of(block.getCausesList(), block.getProbeAnswersList(), statements)
                .flatMap(List::stream)
                .map(BundleCause::getBatchIndex)
                .distinct()
                .count();
        if (remainingCauses.hasNext()
                || remainingAnswers.hasNext()
                || remainingStatements.hasNext()
                || usedBatchCount != block.getBatchesCount()) {
            throw new VerificationException(subject + " lists a message or a batch that caused no event");
        }
    }

    private static List<Event> verifyRun(RunProof run, BlockHeader header) throws VerificationException {
        if (!EventTree.computeRoot(run).equals(header.getEventsRoot())) {
            throw new VerificationException(
                    "an event run does not hash to the events_root at height " + header.getHeight());
        }
        List<Event> runEvents = BlockEvents.parseRun(run.getRun(), header.getHeight(), header.getTimeMillis());
        if (runEvents.isEmpty()) {
            throw new VerificationException("an event run at height " + header.getHeight() + " is empty");
        }
        return runEvents;
    }

    private void checkNextEvent(Event event) throws VerificationException {
        long expectedSequence = previousEvent.getSequence() + 1;
        if (!event.hasRound() || !event.getActorId().equals(roundId)) {
            throw createFailure(event, "is not an event of round " + roundId);
        }
        if (event.getSequence() != expectedSequence) {
            throw createFailure(
                    event, "is where event " + expectedSequence + " belongs: an event is missing or out of order");
        }
        if (event.getPreviousHeight() != previousEvent.getHeight()) {
            throw createFailure(
                    event,
                    "follows an event at height " + event.getPreviousHeight() + ", not " + previousEvent.getHeight());
        }
        previousEvent = event;
    }

    private VerifiedMessage verifyCause(Iterator<BundleCause> remainingCauses, Event event, List<VerifiedBatch> batches)
            throws VerificationException {
        VerifiedMessage message = verifyNextMessage(remainingCauses, batches);
        if (message == null) {
            throw createFailure(event, "lacks the proof of the message that caused it");
        }
        MessageLocation cause = event.getRound().getCause();
        if (!hasLocation(message, cause)) {
            throw createFailure(event, "has the proof of another message than its cause");
        }
        Long lastSequence = lastSequenceBySender.put(message.sender(), message.sequence());
        if (lastSequence != null && lastSequence >= message.sequence()) {
            throw createFailure(event, "takes a message from " + message.sender() + " twice or out of stream order");
        }
        causes.put(cause.toBuilder().setHeight(event.getHeight()).build(), message.message());
        return message;
    }

    /** Returns the freshness that {@code event} cites, which its own block must have stated. */
    private List<PeerFreshness> verifyCitation(
            Iterator<BundleCause> remainingStatements, Event event, BlockHeader header, List<VerifiedBatch> batches)
            throws VerificationException {
        if (!event.getRound().hasCitedFreshness()) {
            return List.of();
        }
        MessageLocation location = ProbeAnswers.getStatementLocation(event);
        VerifiedMessage statement = verifyNextMessage(remainingStatements, batches);
        List<PeerFreshness> cited = statement != null
                        && hasLocation(statement, location)
                        && statement.header().equals(header)
                ? CitedFreshness.findCited(event.getRound().getCitedFreshness(), statement.message())
                : null;
        if (statement == null || cited == null) {
            throw createFailure(event, "lacks the proof that its block stated the freshness that it cites");
        }
        causes.put(location.toBuilder().setHeight(event.getHeight()).build(), statement.message());
        return cited;
    }

    /** The answer repeats the time of the home's probe, so its sender certifies how recently it was reachable. */
    private void verifyProbeAnswer(
            Iterator<BundleCause> remainingAnswers, Event event, PeerFreshness peer, List<VerifiedBatch> batches)
            throws VerificationException {
        VerifiedMessage answer = verifyNextMessage(remainingAnswers, batches);
        if (answer == null
                || !hasLocation(answer, ProbeAnswers.getLocation(peer))
                || answer.message().getProbeAnswer().getRequestTimeMillis() != peer.getRequestTimeMillis()) {
            throw createFailure(
                    event,
                    "lacks the proof that " + peer.getOrganizationId() + " answered a probe with time_millis="
                            + peer.getRequestTimeMillis());
        }
        if (peer.getRequestTimeMillis() > event.getTimeMillis()) {
            throw createFailure(event, "precedes the probe of " + peer.getOrganizationId() + " that it rests on");
        }
    }

    /** Returns null if there is no next entry, or if it names no batch. */
    private static @Nullable VerifiedMessage verifyNextMessage(
            Iterator<BundleCause> entries, List<VerifiedBatch> batches) throws VerificationException {
        BundleCause entry = entries.hasNext() ? entries.next() : null;
        return entry == null || entry.getBatchIndex() < 0 || entry.getBatchIndex() >= batches.size()
                ? null
                : batches.get(entry.getBatchIndex()).verifyMessage(entry.getMessage());
    }

    private boolean hasLocation(VerifiedMessage message, MessageLocation location) {
        return message.sender().equals(location.getSender())
                && message.receiver().equals(Identifiers.getOrganizationId(roundId))
                && message.sequence() == location.getSequence();
    }

    private static VerificationException createFailure(Event event, String reason) {
        return new VerificationException("event " + event.getSequence() + " " + reason);
    }
}
