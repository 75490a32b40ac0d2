package dev.troth.core.escrow;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.LossReport;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PeerLosses;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.ResourceLoss;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Propagates proven losses without the home, in a round that a member has abandoned. Each member that has the outcome
 * names its lost pledges to the others, where the leaves that name them become false. Losses only grow, so the members
 * reach a fixed point. No report changes a total: only the home knows what it committed of an abandoning member.
 */
public final class LossReports {
    /** Bounds the names in one report to about 600 kB. */
    private static final int MAX_NAMED_PLEDGE_COUNT = 4_096;

    private static final EffectResponded REPORTED_LOSS_DECLINE = EffectResponded.newBuilder()
            .setResponse(EFFECT_RESPONSE_DECLINED)
            .setReason("its condition is lost, as reported by a member that has retired the home")
            .build();

    private final EventLog log;
    private final Streams streams;
    private final Resources resources;
    private final ParticipationHost participations;
    private final EscrowRecorder recorder;

    LossReports(
            EventLog log,
            Streams streams,
            Resources resources,
            ParticipationHost participations,
            EscrowRecorder recorder) {
        this.log = log;
        this.streams = streams;
        this.resources = resources;
        this.participations = participations;
        this.recorder = recorder;
    }

    /** A report can precede the outcome. One that precedes the announcement concerns no pledge here. */
    public void handleReport(InboundMessage inbound) throws InvalidMessageException {
        Participation round = participations.getTable().find(inbound.roundId());
        if (round == null) {
            return;
        }
        AudienceMessages.checkSender(round, inbound);
        if (hasReports(round) && !round.isAbandoned()) {
            participations.recordEvent(
                    round,
                    HomeMessages.createEvent(inbound)
                            .setLossesReceived(ReceivedLosses.reduceReport(
                                    round, inbound.sender(), inbound.message().getLossReport()))
                            .build());
        }
    }

    /** Gives the notices and sends the reports that this block's events call for. Call it after the block's timers. */
    public void reportLosses(Supplier<List<String>> peerIds) {
        if (participations.getChangedLosses().isEmpty()) {
            return;
        }
        for (Participation round : List.copyOf(participations.getChangedLosses())) {
            OutcomeSummary outcome = round.getOutcome();
            if (hasReports(round) && outcome != null && outcome.getStatus() == ROUND_STATUS_FINALIZED) {
                round.getPledges().runWithoutCachingPages(() -> {
                    recorder.recordLostDependents(round);
                    reportCancelled(round, peerIds.get());
                });
            }
        }
    }

    /** Reports apply to rounds since version 4, until the end of the window. */
    private boolean hasReports(Participation round) {
        return log.getRules().has(Feature.LOSS_REPORTS)
                && round.getRules().has(Feature.WARNINGS)
                && round.getPledges().getOfferedCount() > 0
                && log.getTimeMillis() < round.getWindow().getEndMillis();
    }

    private void reportCancelled(Participation round, List<String> peerIds) {
        BitSet reportedIndexes = round.getReportedLosses();
        List<OwnPledge> lost = new ArrayList<>();
        Map<ResourceActor, Long> maxRemainingKwByResource = new HashMap<>();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.wasAccepted() || reportedIndexes.get(pledge.getIndex())) {
                continue;
            }
            boolean isCancelled = pledge.isDeclined() || pledge.isExpired() || pledge.hasLostCondition();
            if (!isCancelled) {
                maxRemainingKwByResource.merge(
                        resources.getOwner(pledge),
                        LostConditions.isCallable(round, pledge) ? pledge.getKw() : pledge.getCommittedKw(),
                        Long::sum);
            } else if (pledge.isCommitted() && lost.size() < MAX_NAMED_PLEDGE_COUNT) {
                lost.add(pledge);
            }
        }
        if (lost.isEmpty()) {
            return;
        }
        LossReport.Builder report = LossReport.newBuilder().setHomeRetired(streams.isRetired(round.getHomeId()));
        lost.forEach(pledge -> report.addPledgeNames(pledge.getName()));
        lost.stream()
                .map(resources::getOwner)
                .distinct()
                .forEach(resource -> report.addResources(ResourceLoss.newBuilder()
                        .setName(Identifiers.getName(resource.getId()))
                        .setRemainingKw(maxRemainingKwByResource.getOrDefault(resource, 0L))));
        participations.recordEvent(
                round,
                ParticipationEvent.newBuilder()
                        .setLossesReported(PledgeNumbers.newBuilder()
                                .addAllNumbers(
                                        lost.stream().map(OwnPledge::getIndex).toList()))
                        .build());
        sendReport(round, peerIds, report);
        declineUnknownLosses(round, lost);
    }

    /**
     * Tells the home of the losses that it cannot derive, because their cause is at a member that has retired it. Only the
     * pledges with a reported leaf are declined: the home derives their dependents.
     */
    private void declineUnknownLosses(Participation round, List<OwnPledge> lost) {
        PeerLosses losses = round.getPeerLosses();
        if (!losses.getUnknownToHome() || streams.isRetired(round.getHomeId())) {
            return;
        }
        BitSet dependentIndexes = new BitSet();
        losses.getFalseLeavesList().forEach(leaves -> dependentIndexes.set(leaves.getNumber()));
        Effects effects = new Effects(round, round.getRemainingKw());
        BlockContext block = new BlockContext(log.getTimeMillis(), log.getRules());
        for (OwnPledge pledge : lost) {
            if (pledge.isDeclinable() && dependentIndexes.get(pledge.getIndex())) {
                effects.addResponse(pledge, REPORTED_LOSS_DECLINE, block);
            }
        }
        recorder.recordChanges(round, effects.getChanges());
    }

    private void sendReport(Participation round, List<String> peerIds, LossReport.Builder report) {
        AudienceMessages.sendToParticipants(
                streams,
                log.getRules(),
                Feature.LOSS_REPORTS,
                round,
                peerIds,
                StreamMessage.newBuilder().setLossReport(report.setHomeId(round.getHomeId())));
    }
}
