package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Feature;
import dev.troth.proto.LossReport;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.ResourceLoss;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Replaces the home's Notice in a round that a member has abandoned. Each member reports its lost pledges to the others,
 * and evaluates its own conditions and the target against their reports while the home is unreachable. Losses only grow,
 * so the members reach a fixed point.
 */
public final class LossReports {
    /** Bounds the names in one report to about 600 kB. */
    private static final int MAX_NAMED_PLEDGE_COUNT = 4_096;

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

    /** Reports the most that the home can have committed. Call it before this organization applies its Abandoned. */
    public void reportAbandonment(Participation round, List<String> peerIds) {
        if (!hasReports(round)) {
            return;
        }
        Map<ResourceActor, Long> grantedKwByResource = new HashMap<>();
        round.getPledges().listGrants().forEach(grant -> grantedKwByResource.put(grant.resource, grant.getHeldKw()));
        Map<ResourceActor, Long> lostKwByResource = new LinkedHashMap<>();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (pledge.isFinished() || pledge.isWithdrawn()) {
                continue;
            }
            ResourceActor resource = resources.getOwner(pledge);
            long kw = pledge.getKw();
            if (pledge.isShared()) {
                long grantedKw = grantedKwByResource.getOrDefault(resource, 0L);
                kw = Math.min(kw, grantedKw);
                grantedKwByResource.put(resource, grantedKw - kw);
            }
            if (kw > 0) {
                lostKwByResource.merge(resource, pledge.isSet(PledgeField.OTHER_PRODUCT) ? 0 : kw, Long::sum);
            }
        }
        if (!lostKwByResource.isEmpty()) {
            sendReport(
                    round,
                    peerIds,
                    createReport(lostKwByResource)
                            .setResourceCount(lostKwByResource.size())
                            .setNamesOmitted(true));
        }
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
                    recordNotices(round);
                    reportCancelled(round, peerIds.get());
                });
            }
        }
    }

    /** A round without warnings has no monitor of its home. After the window, a decline would deny a delivery. */
    private boolean hasReports(Participation round) {
        return log.getRules().has(Feature.LOSS_REPORTS)
                && round.getRules().has(Feature.WARNINGS)
                && round.getPledges().getOfferedCount() > 0
                && log.getTimeMillis() < round.getWindow().getEndMillis();
    }

    /** A reachable home knows the exact amounts and can call standby, so only the proven losses precede its Notice. */
    private void recordNotices(Participation round) {
        recorder.recordLostDependents(round);
        if (round.getWarningState().homeUnreachable()) {
            Effects effects = new Effects(round, round.getRemainingKw());
            effects.addUnsupportedEffects(new BlockContext(log.getTimeMillis(), log.getRules()));
            recorder.recordChanges(round, effects.getChanges());
        }
    }

    private void reportCancelled(Participation round, List<String> peerIds) {
        BitSet reportedIndexes = round.getReportedLosses();
        List<OwnPledge> lost = new ArrayList<>();
        Map<ResourceActor, Long> lostKwByResource = new LinkedHashMap<>();
        Map<ResourceActor, Long> remainingKwByResource = new HashMap<>();
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.isCommitted() || reportedIndexes.get(pledge.getIndex())) {
                continue;
            }
            boolean isCancelled = pledge.isDeclined() || pledge.isExpired() || pledge.hasLostCondition();
            long countedKw = pledge.getCountedKw() > 0 ? pledge.getCommittedKw() : 0;
            (isCancelled ? lostKwByResource : remainingKwByResource)
                    .merge(resources.getOwner(pledge), isCancelled ? countedKw : pledge.getCommittedKw(), Long::sum);
            if (isCancelled) {
                lost.add(pledge);
            }
        }
        if (lost.isEmpty()) {
            return;
        }
        LossReport.Builder report = createReport(lostKwByResource)
                .setResourceCount((int) lostKwByResource.keySet().stream()
                        .filter(resource -> !remainingKwByResource.containsKey(resource))
                        .count())
                .setNamesOmitted(lost.size() > MAX_NAMED_PLEDGE_COUNT);
        if (!report.getNamesOmitted()) {
            lost.forEach(pledge -> report.addPledgeNames(pledge.getName()));
            lostKwByResource
                    .keySet()
                    .forEach(resource -> report.addResources(ResourceLoss.newBuilder()
                            .setName(Identifiers.getName(resource.getId()))
                            .setRemainingKw(remainingKwByResource.getOrDefault(resource, 0L))));
        }
        participations.recordEvent(
                round,
                ParticipationEvent.newBuilder()
                        .setLossesReported(PledgeNumbers.newBuilder()
                                .addAllNumbers(
                                        lost.stream().map(OwnPledge::getIndex).toList()))
                        .build());
        sendReport(round, peerIds, report);
    }

    private static LossReport.Builder createReport(Map<ResourceActor, Long> lostKwByResource) {
        SortedMap<String, Long> kwByZone = new TreeMap<>();
        lostKwByResource.forEach((resource, kw) -> {
            if (kw > 0 && !resource.getZone().isEmpty()) {
                kwByZone.merge(resource.getZone(), kw, Long::sum);
            }
        });
        return LossReport.newBuilder()
                .setKw(lostKwByResource.values().stream().mapToLong(kw -> kw).sum())
                .addAllZones(ReceivedLosses.listZones(kwByZone));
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
