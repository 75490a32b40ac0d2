package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.EffectState.EFFECT_STATE_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_UNKNOWN;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleExporter;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.RoundExplainer;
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
import java.util.List;

/** Exports a round from a replica's archive, as a regulator would, and verifies it with the federation file alone. */
record BundleCheck(RunContext context, Federation federation, BlockMonitor monitor) {
    /** {@code lastEvent} is the last event of a settled round whose home {@code replica} belongs to. */
    void checkRound(SimulatedReplica replica, Event lastEvent) {
        BlockHistory history = replica.getHistory();
        ByteString.Output bundle = ByteString.newOutput();
        try {
            new BundleExporter(history::readBlock, history::getKeyHistory)
                    .export(lastEvent.getActorId(), lastEvent.getHeight(), bundle);
            VerifiedRound round = BundleVerifier.verify(federation, bundle.toByteString());
            if (!round.isSettled() || !round.events().getLast().event().equals(lastEvent)) {
                throw context.createFailure("the bundle of " + lastEvent.getActorId() + " lacks the end of its log");
            }
            checkExplanation(RoundExplainer.explain(round), listRetiredOwners(round));
        } catch (IOException | VerificationException e) {
            throw context.createFailure(
                    "the bundle of " + lastEvent.getActorId() + " from " + replica + " is invalid", e);
        }
        context.incrementCounter("verified_bundle");
    }

    private static List<String> listRetiredOwners(VerifiedRound round) {
        return round.events().stream()
                .map(certified -> certified.event().getRound())
                .filter(RoundEvent::hasParticipantRetired)
                .map(event -> event.getParticipantRetired().getOrganizationId())
                .toList();
    }

    /**
     * An effect's state may be unknown only in a round before rules version 4, which has no {@code assured_kw}, or if the
     * home stopped reading its owner's messages.
     */
    private void checkExplanation(RoundExplanation explanation, List<String> retiredOwnerIds) {
        for (PledgeExplanation pledge : explanation.getPledgesList()) {
            EffectState state = pledge.getEffectState();
            if (state == EFFECT_STATE_UNKNOWN
                    ? explanation.hasAssuredKw()
                            && !retiredOwnerIds.contains(Identifiers.getOrganizationId(pledge.getId()))
                    : (state == EFFECT_STATE_ISSUED) != monitor.isIssued(pledge.getId())) {
                throw context.createFailure("the explanation of " + explanation.getRoundId() + " wrongly gives "
                        + pledge.getId() + " " + state);
            }
            context.incrementCounter("explained." + state);
        }
    }
}
