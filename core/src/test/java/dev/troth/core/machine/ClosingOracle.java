package dev.troth.core.machine;

import static dev.troth.core.machine.Promises.filter;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.machine.ProbeOracle.BlockState;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SelectionLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the closing of one decided round of rules version 4, block by block. core/README.md states the properties. */
final class ClosingOracle {
    static final long DELIVERY_MARGIN_MILLIS = 5_000;
    static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    /** What the home may assume about a resource. */
    private static final class ClaimModel {
        final List<GrantReport> reports = new ArrayList<>();
        /** By the federation's time. */
        final NavigableMap<Long, Long> countedKw = new TreeMap<>(Map.of(0L, 0L));

        int sequence;
        long keepKw;
        long expectedKw = Long.MAX_VALUE;
        long attainableKw = Long.MAX_VALUE;
    }

    private final TestFederation federation;
    private final TestOrganization home;
    private final String roundId;
    private final List<Event> events;
    private final RoundTerms terms;
    private final WitnessSearch search;
    private final long deliveryLimitMillis;
    private final long decideByMillis;
    private final long limitMillis;
    private final boolean isPooled;
    private final Map<String, ClaimModel> claims = new HashMap<>();
    private final BitSet active = new BitSet();
    private int attempt;
    private long attemptStartMillis;
    private long backlogMillis;
    private long readyMillis;
    private boolean isGraceElapsed;
    private boolean isParked;

    private ClosingOracle(TestFederation federation, String roundId) {
        this.federation = federation;
        this.roundId = roundId;
        home = federation.getOwner(roundId);
        events = home.listRoundEvents(roundId);
        terms = events.getFirst().getRound().getOpened().getTerms();
        search = new WitnessSearch(events);
        isPooled = Rules.decode(events.getFirst().getRound().getOpened().getRulesVersion())
                .has(Feature.POOLED_GRANTS);
        long endMillis = terms.getWindow().getEndMillis();
        boolean isLocal = IntStream.range(0, search.pledges.size())
                .mapToObj(search::getOwnerId)
                .allMatch(home.id::equals);
        deliveryLimitMillis = endMillis
                - Math.min(
                        DELIVERY_MARGIN_MILLIS, isLocal ? (endMillis - terms.getDeadlineMillis()) / 2 : Long.MAX_VALUE);
        decideByMillis = terms.getDecideByMillis() == 0 ? Long.MAX_VALUE : terms.getDecideByMillis();
        limitMillis = Math.min(decideByMillis, deliveryLimitMillis);
    }

    static void checkRounds(TestFederation federation, TestOrganization home) {
        List<BlockState> homeBlocks = ProbeOracle.listBlockStates(home);
        for (Event event : filter(home.events, logged -> logged.getRound().hasOpened())) {
            if (Rules.decode(event.getRound().getOpened().getRulesVersion()).has(Feature.GRANT_CLOSING)) {
                new ClosingOracle(federation, event.getActorId()).checkClosing(homeBlocks);
            }
        }
    }

    private void checkClosing(List<BlockState> homeBlocks) {
        assertThat(events)
                .as("events of %s", roundId)
                .anyMatch(event -> event.getRound().hasDecided());
        Deque<Event> remaining = new ArrayDeque<>(events);
        for (BlockState block : homeBlocks.subList((int) events.getFirst().getHeight() - 1, homeBlocks.size())) {
            while (remaining.getFirst().getHeight() == block.height()) {
                RoundEvent event = remaining.removeFirst().getRound();
                if (event.hasDecided() && isPooled) {
                    readLimits(event, block);
                    checkDecision(event.getDecided(), block);
                    return;
                }
                if (event.hasDecided()) {
                    checkDecision(event.getDecided(), block);
                    claims.forEach((resourceId, claim) -> checkAgainstOwner(resourceId, claim, block));
                    return;
                }
                applyEvent(event, block);
            }
            // Only its events state the limits of a round with pools, so LivenessOracle alone checks its waits.
            if (attemptStartMillis != 0 && !isPooled) {
                checkWait(block);
            }
        }
    }

    private void applyEvent(RoundEvent event, BlockState block) {
        long federationMillis = block.timeMillis() - home.clockOffsetMillis;
        if (event.getOfferAnswered().hasNumber()) {
            String replacedId = event.getOfferAnswered().getOffer().getTerms().getReplaces();
            active.andNot(WitnessSearch.filterSet(
                    active, index -> search.pledges.get(index).id().equals(replacedId)));
            active.set(event.getOfferAnswered().getNumber() - 1);
        } else if (event.hasWithdrawAnswered() && !event.getWithdrawAnswered().hasRefusal()) {
            active.clear(event.getWithdrawAnswered().getNumber() - 1);
        } else if (event.getEffectReported().getResponse() == EFFECT_RESPONSE_DECLINED) {
            int declinedIndex = event.getEffectReported().getNumber() - 1;
            String declinedId = search.pledges.get(declinedIndex).id();
            active.andNot(WitnessSearch.filterSet(
                    active, index -> search.getTerms(index).getReplaces().equals(declinedId)));
            active.clear(declinedIndex);
        } else if (event.hasAttemptStarted()) {
            attempt = event.getAttemptStarted().getAttempt();
            attemptStartMillis = block.timeMillis();
            backlogMillis = event.getAttemptStarted().getBacklogMillis();
            isGraceElapsed = false;
            isParked = false;
        } else if (event.hasGraceElapsed()) {
            assertThat(block.timeMillis())
                    .as(describeCheck("FULL_GRACE", block))
                    .isGreaterThanOrEqualTo(Math.min(
                            attemptStartMillis + terms.getGraceMillis(),
                            getCutoffMillis(attemptStartMillis, deliveryLimitMillis)));
            isGraceElapsed = true;
        } else if (event.hasReadinessChanged() || event.hasParked()) {
            readyMillis = event.getReadinessChanged().getReady() ? block.timeMillis() : 0;
            isParked = event.hasParked();
        }
        for (GrantRequest request : event.getGrantsRequested().getRequestsList()) {
            ClaimModel claim = getClaim(request.getResource());
            claim.sequence = request.getSequence();
            claim.keepKw = request.getKeepKw();
            claim.countedKw.put(federationMillis, request.getKeepKw());
        }
        for (GrantReport report : event.getGrantsReported().getReportsList()) {
            ClaimModel claim = getClaim(report.getResource());
            claim.reports.add(report.toBuilder().clearResource().build());
            if (report.getSequence() == claim.sequence) {
                claim.countedKw.put(federationMillis, report.getGrantedKw());
                claim.keepKw = report.getKeepKw();
                if (!report.getEarly()) {
                    claim.expectedKw = report.getExpectedKw();
                    claim.attainableKw = report.getAttainableKw();
                }
            }
        }
    }

    /** The history checker compares the limits with the home's streams. */
    private void readLimits(RoundEvent decision, BlockState block) {
        search.sumClaims(active)
                .forEach((resourceId, kw) -> getClaim(resourceId).countedKw.put(0L, kw));
        long waitMillis = terms.getPriorityWaitMillis() != 0
                ? terms.getPriorityWaitMillis()
                : Math.min(250, terms.getGraceMillis());
        boolean hasWaited = attempt > 1
                || block.timeMillis() >= attemptStartMillis - backlogMillis + waitMillis
                || isPastVersion5Cutoff(block);
        for (SelectionLimit limit : decision.getLimitsList()) {
            ClaimModel claim = getClaim(limit.getResource());
            claim.countedKw.put(0L, limit.getSelectedWithinKw());
            claim.attainableKw = limit.getAttainableKw();
            if (decision.getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED) {
                assertThat(limit.getSelectedWithinKw())
                        .as(describeCheck("FULL_GRACE for " + limit.getResource(), block))
                        .isGreaterThanOrEqualTo(
                                !hasWaited ? limit.getAttainableKw() : isGraceElapsed ? 0 : limit.getAvailableKw());
            }
        }
    }

    private void checkAgainstOwner(String resourceId, ClaimModel claim, BlockState decision) {
        TestOrganization owner = federation.getOwner(resourceId);
        Deque<GrantReport> unmatched = new ArrayDeque<>(claim.reports);
        NavigableMap<Long, Long> grantedKw = new TreeMap<>(Map.of(0L, 0L));
        for (Event event : owner.events) {
            EscrowEvent escrow = event.getEscrow();
            if (event.getActorId().equals(resourceId)
                    && escrow.getRoundId().equals(roundId)
                    && escrow.getPledgeName().isEmpty()
                    && !escrow.hasGrantRestoredKw()) {
                grantedKw.put(
                        event.getTimeMillis() - owner.clockOffsetMillis,
                        escrow.hasGrantReported()
                                ? escrow.getGrantReported().getGrantedKw()
                                : escrow.getGrantRequested().getRequest().getKeepKw());
                if (escrow.getGrantReported().equals(unmatched.peekFirst())) {
                    unmatched.removeFirst();
                }
            }
        }
        assertThat(unmatched)
                .as(describeCheck("LOGGED_REPORTS of " + resourceId, decision))
                .isEmpty();
        Stream.concat(grantedKw.keySet().stream(), claim.countedKw.keySet().stream())
                .filter(timeMillis -> timeMillis < decision.timeMillis() - home.clockOffsetMillis)
                .forEach(timeMillis -> assertThat(
                                claim.countedKw.floorEntry(timeMillis).getValue())
                        .as("COVERED_GRANT of %s in %s at time_millis=%d", resourceId, roundId, timeMillis)
                        .isLessThanOrEqualTo(grantedKw.floorEntry(timeMillis).getValue()));
    }

    /** The round is undecided after {@code block}. */
    private void checkWait(BlockState block) {
        claims.forEach((resourceId, claim) -> assertThat(getGrantedKw(resourceId))
                .as(describeCheck("RELEASED_GRANT of " + resourceId, block))
                .isLessThanOrEqualTo(isParked ? 0 : claim.keepKw));
        if (block.timeMillis() >= limitMillis) {
            return;
        }
        if (isParked) {
            assertThat(search.findWitness(
                            search.filterByOwner(active, id -> !block.mayBeOverdue(id)), id -> getClaim(id).expectedKw))
                    .as(describeCheck("JUSTIFIED_PARKING", block))
                    .isEmpty();
        } else if (isGraceElapsed
                || (isPastVersion5Cutoff(block)
                        && claims.keySet().stream().allMatch(id -> getGrantedKw(id) >= getClaim(id).expectedKw))
                || block.timeMillis() >= getCutoffMillis(attemptStartMillis, deliveryLimitMillis)) {
            BitSet fresh = filterFresh(active, block);
            boolean mayAwaitAnswers = block.timeMillis() >= deliveryLimitMillis - ACTIVATION_MARGIN_MILLIS
                    || (terms.getCapKw() != 0 && block.timeMillis() < getCutoffMillis(readyMillis, limitMillis));
            if (fresh.equals(active) || !mayAwaitAnswers) {
                assertThat(search.findWitness(fresh, this::getGrantedKw))
                        .as(describeCheck("PROMPT_DECISION", block))
                        .isEmpty();
            }
        }
    }

    private void checkDecision(RoundDecided decided, BlockState block) {
        OutcomeSummary summary = decided.getSummary();
        if (summary.getStatus() == ROUND_STATUS_FINALIZED) {
            checkFinalization(decided, block);
        } else if (summary.getAbortReason() == ABORT_REASON_EXPIRED) {
            assertThat(block.timeMillis())
                    .as(describeCheck("JUSTIFIED_ABORT", block))
                    .isGreaterThanOrEqualTo(
                            Math.min(decideByMillis, terms.getWindow().getEndMillis()));
        } else if (summary.getAbortReason() == ABORT_REASON_TARGET_NOT_MET && !decided.getSearchLimited()) {
            List<BitSet> sets = search.listFittingSets(active, id -> getClaim(id).attainableKw);
            if (!sets.isEmpty()) {
                assertThat(sets)
                        .as(describeCheck("JUSTIFIED_ABORT", block))
                        .noneMatch(search::meetsTarget)
                        .anyMatch(set -> search.sumKw(set) + summary.getShortfallKw() == terms.getTargetKw());
            }
        }
    }

    private void checkFinalization(RoundDecided decided, BlockState block) {
        List<Disposition> dispositions = decided.getDispositions().getDispositionsList();
        BitSet selected = IntStream.range(0, dispositions.size())
                .filter(index -> dispositions.get(index) == DISPOSITION_COMMITTED
                        || dispositions.get(index) == DISPOSITION_SURPLUS)
                .collect(BitSet::new, BitSet::set, BitSet::or);
        BitSet committed = WitnessSearch.filterSet(selected, index -> dispositions.get(index) == DISPOSITION_COMMITTED);
        assertThat(block.timeMillis())
                .as(describeCheck("SOUND_DECISION", block))
                .isBetween(terms.getDeadlineMillis(), limitMillis - 1);
        assertThat(selected)
                .as(describeCheck("SOUND_DECISION", block))
                .matches(set -> set.stream().allMatch(active::get), "is active")
                .matches(set -> search.fitsLimits(set, this::getGrantedKw), "fits the grants");
        assertThat(search.solve(filterFresh(committed, block)))
                .as(describeCheck("FRESH_DECISION", block))
                .matches(search::meetsTarget);
        checkDeferral(decided, committed, block);
        if (!isGraceElapsed && !isPooled) {
            search.sumClaims(search.solveFitting(active, id -> getClaim(id).attainableKw))
                    .forEach((resourceId, neededKw) -> assertThat(getGrantedKw(resourceId))
                            .as(describeCheck("FULL_GRACE for " + resourceId, block))
                            .isGreaterThanOrEqualTo(Math.min(
                                    neededKw,
                                    isPastVersion5Cutoff(block)
                                            ? getClaim(resourceId).expectedKw
                                            : getAwaitedKw(resourceId, block))));
        }
        if (!decided.getSearchLimited()) {
            assertThat(search.listFittingSets(active, this::getGrantedKw))
                    .as(describeCheck("MAXIMAL_SELECTION " + selected, block))
                    .noneMatch(set -> !set.equals(selected) && selected.stream().allMatch(set::get));
            active.stream().forEach(index -> checkExclusion(index, dispositions.get(index), selected, block));
        }
    }

    private void checkExclusion(int index, Disposition disposition, BitSet selected, BlockState block) {
        if (disposition == DISPOSITION_CAPACITY_TAKEN || disposition == DISPOSITION_UNCONFIRMED) {
            String resourceId = search.getTerms(index).getResource();
            long neededKw = search.sumClaims(selected).getOrDefault(resourceId, 0L)
                    + search.getTerms(index).getKw();
            assertThat(disposition)
                    .as(describeCheck("disposition of pledge index " + index, block))
                    .matches(_ -> search.isShared(index) && neededKw > getGrantedKw(resourceId), "exceeds a grant")
                    .isEqualTo(
                            neededKw > getAwaitedKw(resourceId, block)
                                    ? DISPOSITION_CAPACITY_TAKEN
                                    : DISPOSITION_UNCONFIRMED);
        }
    }

    private void checkDeferral(RoundDecided decided, BitSet committed, BlockState block) {
        BitSet fresh = filterFresh(committed, block);
        var unsupported = (BitSet) committed.clone();
        decided.getDispositions().getDetailsList().stream()
                .filter(DispositionDetail::getDeferred)
                .forEach(detail -> unsupported.clear(detail.getNumber() - 1));
        for (String ownerId :
                committed.stream().mapToObj(search::getOwnerId).distinct().toList()) {
            BitSet reached = WitnessSearch.filterSet(
                    committed,
                    index -> fresh.get(index) || search.getOwnerId(index).equals(ownerId));
            unsupported.andNot(search.filterByOwner(search.solve(reached), ownerId::equals));
        }
        assertThat(unsupported.stream())
                .as(describeCheck("FRESH_EFFECT", block))
                .isEmpty();
    }

    private BitSet filterFresh(BitSet members, BlockState block) {
        long stepMillis = readyMillis == 0 ? block.timeMillis() : readyMillis;
        long sinceMillis = stepMillis - (stepMillis == attemptStartMillis ? backlogMillis : 0);
        return search.filterByOwner(members, id -> !terms.getConfirmFirmPledges() || block.isFresh(id, sinceMillis));
    }

    private static long getCutoffMillis(long startMillis, long limitMillis) {
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, 2_000);
    }

    private boolean isPastVersion5Cutoff(BlockState block) {
        return isVersion5(block) && block.timeMillis() >= getCutoffMillis(attemptStartMillis, limitMillis);
    }

    private long getAwaitedKw(String resourceId, BlockState block) {
        return isVersion5(block) ? getClaim(resourceId).attainableKw : getClaim(resourceId).expectedKw;
    }

    private boolean isVersion5(BlockState block) {
        return home.rulesByHeight.get(block.height()).includes(Rules.VERSION_5);
    }

    private long getGrantedKw(String resourceId) {
        return getClaim(resourceId).countedKw.lastEntry().getValue();
    }

    private ClaimModel getClaim(String resourceId) {
        return claims.computeIfAbsent(resourceId, _ -> new ClaimModel());
    }

    private String describeCheck(String property, BlockState block) {
        return property + " in " + roundId + ", " + (block.timeMillis() - terms.getDeadlineMillis())
                + " ms after the deadline";
    }
}
