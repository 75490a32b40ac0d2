package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.machine.EscrowOracle.Load;
import dev.troth.core.machine.EscrowOracle.PledgeModel;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequested;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The part of an {@link EscrowOracle} that checks the grants: their safety at each event, and every report after each block. */
final class GrantOracle {
    private static final class GrantModel {
        String roundId;
        RoundTerms terms;
        GrantRequest request;
        GrantReport report;
        long untilMillis;
        long raisedAtMillis;
        long requestedKw;
        long grantedKw;
        long declinedKw;
        long restorableKw;
        long shareKw;
        long availableKw;
        boolean isWaiting;
        boolean isRecalled;
        boolean isRecallOverdue;

        // Of the outcome.
        long consumedKw;
        long committedKw;
        long committedDeclinedKw;

        long getHeldKw() {
            return Math.max(grantedKw, declinedKw);
        }
    }

    private final EscrowOracle resource;
    private final Map<String, RoundTerms> termsByRound;
    private final Map<String, GrantModel> liveByRound = new HashMap<>();
    private final Map<String, GrantModel> endedByRound = new HashMap<>();
    private boolean isVersion5;

    GrantOracle(EscrowOracle resource, Map<String, RoundTerms> termsByRound) {
        this.resource = resource;
        this.termsByRound = termsByRound;
    }

    /** Takes an event of a grant. */
    boolean isJustified(EscrowEvent event, long timeMillis) {
        GrantModel grant = liveByRound.getOrDefault(event.getRoundId(), new GrantModel());
        if (event.hasGrantRequested()) {
            long keepKw = event.getGrantRequested().getRequest().getKeepKw();
            long unusableKw = grant.getHeldKw() - Math.max(keepKw, getTotalKw(grant));
            return keepKw <= grant.grantedKw
                    && event.getGrantRequested().getConsumedKw() == Math.clamp(unusableKw, 0, grant.declinedKw);
        }
        if (grant.request == null || event.hasGrantEnded()) {
            return grant.request != null;
        }
        if (event.hasGrantRestoredKw()) {
            List<Load> loads = new ArrayList<>(resource.listLoads(PledgeModel::getUsedKw));
            loads.addAll(listLoads(grant, GrantModel::getHeldKw));
            loads.add(new Load(grant.terms.getWindow(), 1 - event.getGrantRestoredKw()));
            return event.getGrantRestoredKw() <= grant.restorableKw
                    && resource.getFreeKw(grant.terms.getWindow(), loads) < getTotalKw(grant);
        }
        long grantedKw = event.getGrantReported().getGrantedKw();
        // The pass has reported the earlier claims first, so those may have ceased to wait.
        Predicate<GrantModel> wasWaiting =
                other -> other.grantedKw < other.requestedKw || other.raisedAtMillis == timeMillis;
        return grantedKw == grant.grantedKw
                || (grantedKw > grant.grantedKw
                        && grantedKw <= grant.requestedKw
                        && grantedKw <= getGrantableKw(grant, timeMillis, wasWaiting));
    }

    void applyEvent(EscrowEvent event, long timeMillis) {
        GrantModel grant = liveByRound.computeIfAbsent(event.getRoundId(), _ -> new GrantModel());
        if (event.hasGrantRequested()) {
            GrantRequested requested = event.getGrantRequested();
            grant.roundId = event.getRoundId();
            grant.terms = termsByRound.get(grant.roundId);
            grant.request = requested.getRequest();
            grant.untilMillis = requested.getUntilMillis();
            grant.requestedKw = grant.request.getRequestedKw();
            grant.grantedKw = grant.request.getKeepKw();
            grant.declinedKw -= requested.getConsumedKw();
            grant.restorableKw += requested.getConsumedKw();
            grant.isWaiting = false;
            grant.isRecalled = false;
            grant.isRecallOverdue = false;
        } else if (event.hasGrantRestoredKw()) {
            grant.declinedKw += event.getGrantRestoredKw();
            grant.restorableKw -= event.getGrantRestoredKw();
        } else if (event.hasGrantReported()) {
            applyTimeouts(timeMillis);
            grant.report = event.getGrantReported().toBuilder().clearTakenBy().build();
            if (grant.report.getGrantedKw() > grant.grantedKw) {
                grant.raisedAtMillis = timeMillis;
            }
            grant.grantedKw = grant.report.getGrantedKw();
            grant.isWaiting = grant.report.getWaiting();
            grant.isRecalled = grant.report.getKeepKw() < grant.grantedKw;
        } else {
            grant.consumedKw = event.getGrantEnded().getConsumedKw();
            endedByRound.put(grant.roundId, liveByRound.remove(grant.roundId));
        }
    }

    void addDecline(String roundId, long kw) {
        GrantModel grant = liveByRound.get(roundId);
        if (grant != null) {
            grant.declinedKw = Math.min(grant.declinedKw + kw, grant.getHeldKw());
        }
    }

    /** Counts the commitment of a shared pledge, and returns whether its grant covers it. */
    boolean addCommitment(PledgeModel pledge, long kw) {
        GrantModel grant = endedByRound.getOrDefault(pledge.roundId, new GrantModel());
        grant.committedKw += kw;
        grant.committedDeclinedKw += pledge.declined ? kw : 0;
        return !liveByRound.containsKey(pledge.roundId)
                && grant.committedKw <= grant.grantedKw
                && grant.committedKw + grant.consumedKw <= grant.getHeldKw();
    }

    boolean hasGrant(String roundId) {
        return liveByRound.containsKey(roundId);
    }

    boolean hasDecline(String roundId) {
        return liveByRound.containsKey(roundId) && liveByRound.get(roundId).declinedKw > 0;
    }

    List<Load> listLoads() {
        return listLoads(null, GrantModel::getHeldKw);
    }

    /** Omits the part of each grant that only declined pledges can use. */
    List<Load> listUndeclinedLoads() {
        return listLoads(
                null,
                grant -> Math.max(grant.grantedKw - grant.declinedKw, Math.min(grant.grantedKw, getTotalKw(grant))));
    }

    /** Call it after the last event of a block. Requires that the bound on a block's work has delayed no pass. */
    void checkBlock(String resourceId, long timeMillis, boolean isVersion5Block) {
        isVersion5 = isVersion5Block;
        for (GrantModel grant : endedByRound.values()) {
            assertThat(grant.consumedKw)
                    .as("consumed_kw of %s in %s", resourceId, grant.roundId)
                    .isEqualTo(Math.clamp(
                            grant.declinedKw - grant.committedDeclinedKw, 0, grant.getHeldKw() - grant.committedKw));
        }
        endedByRound.clear();
        List<GrantModel> byPriority = listByPriority();
        byPriority.forEach(grant -> grant.shareKw = isVersion5 ? 0 : grant.request.getIntendedKw());
        List<Load> demands = new ArrayList<>();
        for (GrantModel grant : byPriority) {
            grant.requestedKw =
                    timeMillis < grant.untilMillis && !grant.isRecallOverdue ? grant.requestedKw : grant.grantedKw;
            ToLongFunction<PledgeModel> demandedKw =
                    pledge -> precedes(pledge, grant) ? pledge.getDemandedKw() : pledge.getUsedKw();
            demands.addAll(resource.listLoads(pledge -> demandedKw.applyAsLong(pledge) - pledge.getUsedKw()));
            grant.availableKw =
                    getFreeKw(grant, demandedKw, other -> other.isRecallOverdue ? other.grantedKw : other.shareKw);
            grant.shareKw = Math.clamp(grant.availableKw, 0, Math.min(grant.requestedKw, getExpectedKw(grant)));
            if (grant.shareKw > grant.grantedKw) {
                demands.add(new Load(grant.terms.getWindow(), grant.shareKw - grant.grantedKw));
            } else if (demands.stream().noneMatch(demand -> competesWith(grant, demand))) {
                grant.shareKw = grant.grantedKw;
            }
        }
        for (GrantModel grant : byPriority) {
            assertThat(grant.report)
                    .as("last report of %s to %s at time_millis=%d", resourceId, grant.roundId, timeMillis)
                    .isEqualTo(createReport(grant, timeMillis).build());
        }
    }

    private List<GrantModel> listByPriority() {
        return liveByRound.values().stream()
                .sorted(Comparator.<GrantModel>comparingLong(grant -> grant.terms.getDeadlineMillis())
                        .thenComparing(grant -> grant.roundId))
                .toList();
    }

    private boolean precedes(PledgeModel pledge, GrantModel grant) {
        return precedes(pledge.roundId, grant);
    }

    /** Before version 5, every lock and every intent precedes {@code grant}. */
    private boolean precedes(String roundId, GrantModel grant) {
        int order = Long.compare(termsByRound.get(roundId).getDeadlineMillis(), grant.terms.getDeadlineMillis());
        return !isVersion5 || (order == 0 ? roundId.compareTo(grant.roundId) : order) < 0;
    }

    /** Returns what is free beside the other grants, and beside the earlier claims whose first request is awaited. */
    private long getGrantableKw(GrantModel grant, long timeMillis, Predicate<GrantModel> isWaiting) {
        return getFreeKw(
                grant,
                pledge -> precedes(pledge, grant) && isRequestAwaited(pledge, timeMillis, isWaiting)
                        ? pledge.committedKw + pledge.heldKw
                        : pledge.getUsedKw(),
                other -> other.grantedKw);
    }

    private boolean isRequestAwaited(PledgeModel pledge, long timeMillis, Predicate<GrantModel> isWaiting) {
        RoundTerms terms = termsByRound.get(pledge.roundId);
        long elapsedMillis = timeMillis - terms.getDeadlineMillis();
        long graceEndMillis = terms.getDeadlineMillis() + terms.getGraceMillis();
        return isVersion5
                && !liveByRound.containsKey(pledge.roundId)
                && !resource.hasPool(pledge.roundId)
                && elapsedMillis >= -1_000
                && elapsedMillis < 250
                && listDelayedGrants(pledge.roundId, isWaiting).stream()
                        .noneMatch(grant -> mayExpireAfter(grant, graceEndMillis));
    }

    /** Returns the later claims that wait behind the round, directly or transitively. */
    private List<GrantModel> listDelayedGrants(String roundId, Predicate<GrantModel> isWaiting) {
        List<Load> loads =
                new ArrayList<>(List.of(new Load(termsByRound.get(roundId).getWindow(), 1)));
        List<GrantModel> delayed = new ArrayList<>();
        for (GrantModel grant : listByPriority()) {
            if (precedes(roundId, grant)
                    && isWaiting.test(grant)
                    && loads.stream().anyMatch(load -> competesWith(grant, load))) {
                loads.add(new Load(grant.terms.getWindow(), 1));
                delayed.add(grant);
            }
        }
        return delayed;
    }

    private static boolean mayExpireAfter(GrantModel grant, long waitEndMillis) {
        long decisionMillis = waitEndMillis + 2_000;
        return decisionMillis > grant.terms.getWindow().getEndMillis() - ClosingOracle.DELIVERY_MARGIN_MILLIS
                || (grant.terms.getDecideByMillis() != 0 && decisionMillis > grant.terms.getDecideByMillis());
    }

    private boolean competesWith(GrantModel grant, Load load) {
        return load.kw() > 0
                && resource.getFreeKw(grant.terms.getWindow(), List.of(new Load(load.window(), Integer.MAX_VALUE))) < 0;
    }

    private void applyTimeouts(long timeMillis) {
        for (GrantModel grant : liveByRound.values()) {
            if (grant.isWaiting && timeMillis >= grant.untilMillis) {
                grant.isWaiting = false;
                liveByRound.values().forEach(other -> other.isRecallOverdue |= other.isRecalled);
            }
        }
    }

    private GrantReport.Builder createReport(GrantModel grant, long timeMillis) {
        boolean isWaiting = grant.grantedKw < grant.requestedKw;
        long ungrantedKw = getGrantableKw(grant, timeMillis, other -> other.isWaiting);
        return GrantReport.newBuilder()
                .setSequence(grant.request.getSequence())
                .setEarly(grant.request.getEarly())
                .setWaiting(isWaiting)
                .setGrantedKw(normalizeKw(grant, Math.min(grant.shareKw, ungrantedKw)))
                .setKeepKw(Math.min(grant.shareKw, grant.grantedKw))
                .setExpectedKw(Math.min(
                        getExpectedKw(grant), isWaiting ? Long.MAX_VALUE : normalizeKw(grant, grant.availableKw)))
                .setRecallOverdue(grant.isRecallOverdue)
                .setAttainableKw(normalizeKw(grant, getFreeKw(grant, PledgeModel::getTakenKw, _ -> 0)));
    }

    private long getExpectedKw(GrantModel grant) {
        return normalizeKw(
                grant,
                getFreeKw(
                        grant,
                        PledgeModel::getTakenKw,
                        other -> precedes(other.roundId, grant) || mayExpireAfter(grant, grant.untilMillis)
                                ? other.request.getIntendedKw()
                                : 0));
    }

    private long normalizeKw(GrantModel grant, long kw) {
        return Math.max(grant.grantedKw, fitsAnyPledge(grant, kw) ? Math.min(kw, getTotalKw(grant)) : 0);
    }

    private boolean fitsAnyPledge(GrantModel grant, long kw) {
        return resource.listClaim(grant.roundId).stream().anyMatch(pledge -> pledge.terms.getKw() <= kw);
    }

    private long getTotalKw(GrantModel grant) {
        return EscrowOracle.sumHeldKw(resource.listClaim(grant.roundId));
    }

    private long getFreeKw(
            GrantModel grant, ToLongFunction<PledgeModel> kwByPledge, ToLongFunction<GrantModel> kwByOtherGrant) {
        List<Load> loads = new ArrayList<>(resource.listLoads(kwByPledge));
        loads.addAll(listLoads(grant, other -> Math.max(other.declinedKw, kwByOtherGrant.applyAsLong(other))));
        return resource.getFreeKw(grant.terms.getWindow(), loads);
    }

    private List<Load> listLoads(GrantModel omitted, ToLongFunction<GrantModel> amount) {
        return liveByRound.values().stream()
                .filter(grant -> !grant.equals(omitted))
                .map(grant -> new Load(grant.terms.getWindow(), amount.applyAsLong(grant)))
                .filter(load -> load.kw() > 0)
                .toList();
    }
}
