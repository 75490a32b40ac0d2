package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.EffectState.EFFECT_STATE_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_UNKNOWN;

import com.google.protobuf.ByteString;
import dev.troth.audit.AppliedLists;
import dev.troth.audit.PledgeOutcome;
import dev.troth.audit.bundle.BundleExporter;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.VerificationException;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.EffectState;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Exports a round from a replica's archive, as a regulator would, and verifies it with the federation file alone. */
record BundleCheck(RunContext context, Federation federation, BlockMonitor monitor) {
    /** {@code lastEvent} is the last event of a settled round whose home {@code replica} belongs to. */
    RoundExplanation checkRound(SimulatedReplica replica, Event lastEvent) {
        BlockHistory history = replica.getHistory();
        ByteString.Output bundle = ByteString.newOutput();
        try {
            new BundleExporter(history::readBlock, history::getKeyHistory)
                    .export(lastEvent.getActorId(), lastEvent.getHeight(), bundle);
            VerifiedRound round = BundleVerifier.verify(federation, bundle.toByteString());
            if (!round.isSettled() || !round.events().getLast().event().equals(lastEvent)) {
                throw context.createFailure("the bundle of " + lastEvent.getActorId() + " lacks the end of its log");
            }
            RoundExplanation explanation = RoundExplainer.explain(round);
            checkExplanation(explanation, findUnreportedPledgeIds(round));
            context.incrementCounter("verified_bundle");
            return explanation;
        } catch (IOException | VerificationException e) {
            throw context.createFailure(
                    "the bundle of " + lastEvent.getActorId() + " from " + replica + " is invalid", e);
        }
    }

    /** Requires that the bundle of {@code memberId} verifies, and gives its pledges what the home's bundle gives them. */
    void checkParticipant(String memberId, SimulatedReplica replica, RoundExplanation atHome) {
        String description = "the bundle of " + atHome.getRoundId() + " from participant " + replica;
        BlockHistory history = replica.getHistory();
        ByteString.Output bundle = ByteString.newOutput();
        try {
            var writer = new ParticipantBundleWriter(atHome.getRoundId(), memberId, history::getKeyHistory, bundle);
            for (long height = 1; height <= history.getCertifiedHeight(); height++) {
                writer.addBlock(history.readBlock(height));
            }
            if (!writer.hasMessages()) {
                return;
            }
            writer.finishBundle();
            VerifiedParticipation part = ParticipantVerifier.verify(federation, bundle.toByteString());
            if (!part.disagreements().isEmpty()) {
                throw context.createFailure(description + " has disagreements=" + part.disagreements());
            }
            if (part.isSettled()
                    && part.abandonments().isEmpty()
                    && !listOutcomes(ParticipationExplainer.explain(part), memberId)
                            .equals(listOutcomes(atHome, memberId))) {
                throw context.createFailure(description + " gives its pledges other outcomes than the home's");
            }
        } catch (IOException | VerificationException e) {
            throw context.createFailure(description + " is invalid", e);
        }
        context.incrementCounter("verified_participant_bundle");
    }

    private static List<String> listOutcomes(RoundExplanation explanation, String ownerId) {
        return explanation.getPledgesList().stream()
                .filter(pledge -> !pledge.hasRefusal()
                        && Identifiers.getOrganizationId(pledge.getId()).equals(ownerId))
                .map(pledge -> pledge.getId() + " " + pledge.getDisposition() + " " + pledge.getCommittedKw())
                .toList();
    }

    /** Returns the pledges of retired owners, apart from those whose effect the owner had certified to be issued or not. */
    private static Set<String> findUnreportedPledgeIds(VerifiedRound round) {
        List<String> pledgeIds = new ArrayList<>();
        Set<String> retiredOwnerIds = new HashSet<>();
        Set<Integer> deferredNumbers = new HashSet<>();
        Set<Integer> reportedNumbers = new HashSet<>();
        AppliedLists appliedLists = new AppliedLists();
        for (VerifiedRound.CertifiedEvent certified : round.events()) {
            RoundEvent event = appliedLists.expandEvent(certified.event().getRound());
            switch (event.getKindCase()) {
                case OFFER_ANSWERED -> {
                    if (!event.getOfferAnswered().hasRefusal()) {
                        pledgeIds.add(Identifiers.join(
                                certified.causeHeader().getOrganizationId(),
                                event.getOfferAnswered().getOffer().getName()));
                    }
                }
                case DECIDED ->
                    PledgeOutcome.listAll(event.getDecided().getDispositions()).stream()
                            .filter(outcome -> outcome.detail().getDeferred())
                            .forEach(outcome -> deferredNumbers.add(outcome.number()));
                case APPLIED ->
                    event.getApplied().getCommittedList().stream()
                            .filter(number -> !deferredNumbers.contains(number))
                            .forEach(reportedNumbers::add);
                case ACTIVATION_APPLIED ->
                    reportedNumbers.addAll(event.getActivationApplied().getNumbersList());
                case PARTICIPANT_RETIRED ->
                    retiredOwnerIds.add(event.getParticipantRetired().getOrganizationId());
                default -> {}
            }
        }
        return IntStream.range(0, pledgeIds.size())
                .filter(index -> !reportedNumbers.contains(index + 1))
                .mapToObj(pledgeIds::get)
                .filter(id -> retiredOwnerIds.contains(Identifiers.getOrganizationId(id)))
                .collect(Collectors.toSet());
    }

    /**
     * An effect's state may be unknown only in a round before rules version 4, which has no {@code assured_kw}, or if the
     * home retired its owner before that had reported it.
     */
    private void checkExplanation(RoundExplanation explanation, Set<String> unreportedPledgeIds) {
        for (PledgeExplanation pledge : explanation.getPledgesList()) {
            EffectState state = pledge.getEffectState();
            if (state == EFFECT_STATE_UNKNOWN
                    ? explanation.hasAssuredKw() && !unreportedPledgeIds.contains(pledge.getId())
                    : (state == EFFECT_STATE_ISSUED) != monitor.isIssued(pledge.getId())) {
                throw context.createFailure("the explanation of " + explanation.getRoundId() + " wrongly gives "
                        + pledge.getId() + " " + state);
            }
            context.incrementCounter("explained." + state);
        }
    }
}
