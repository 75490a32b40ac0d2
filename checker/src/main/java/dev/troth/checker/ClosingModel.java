package dev.troth.checker;

import static dev.troth.checker.Check.DISPOSITIONS;
import static dev.troth.checker.Check.EARLY_REQUESTS;
import static dev.troth.checker.Check.FRESH_CONFIRMATION;
import static dev.troth.checker.Check.GRANTS;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.AttemptStarted;
import dev.troth.proto.Disposition;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SelectionLimit;
import dev.troth.protocol.json.Json;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Follows the grants, the attempts and the owners' freshness of a version 4 round at its home. */
final class ClosingModel {
    private static final long MAX_LEAD_MILLIS = 1_000;
    static final long MIN_AGE_LIMIT_MILLIS = 100;
    static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;
    private static final long DEFAULT_PRIORITY_WAIT_MILLIS = 250;

    /** Only a decision says whether its search was limited. The search of a round of this size never is. */
    private static final int MAX_COMPLETE_SEARCH_PLEDGE_COUNT = 10;

    private boolean graceElapsed;

    private final RoundModel round;
    private final HomeModel home;
    private final Violations violations;
    private Map<String, HomeClaim> claimsByResource = new LinkedHashMap<>();

    /** Of the event under check. */
    private Map<String, PeerFreshness> evidence = Map.of();

    private int attempt;
    private long attemptStartMillis;
    private long attemptStartRunningMillis;
    private long backlogMillis;
    private boolean parked;

    /** When the round last became ready, or 0 if it is not. */
    private long readyMillis;

    private boolean decided;

    ClosingModel(RoundModel round, HomeModel home, Violations violations) {
        this.round = round;
        this.home = home;
        this.violations = violations;
    }

    void addSharedPledge(HomePledge pledge, String resourceId) {
        pledge.claim = claimsByResource.computeIfAbsent(resourceId, _ -> new HomeClaim(pledge.organizationId));
        pledge.claim.pledges.add(pledge);
    }

    /** Call it before the checks of {@code event}. They may rely on its evidence, which this compares with the streams. */
    void readEvidence(RoundEvent event) {
        if (round.version.includesVersion6() && attempt > 0 && !decided && !event.hasCause()) {
            readLimits(event);
        }
        boolean readsFreshness = event.hasParked()
                || event.hasReadinessChanged()
                || event.hasActivated()
                || event.getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED;
        if (!readsFreshness && event.getFreshnessCount() == 0) {
            return;
        }
        evidence = new HashMap<>();
        home.probes.listEvidence(event).forEach(peer -> evidence.put(peer.getOrganizationId(), peer));
        for (HomePledge pledge : round.pledges) {
            // With standby, such a pledge supports nothing. An omitted owner still counts as one without an answer.
            boolean isExcluded = round.terms.getStandbyKw() != 0 && (pledge.lost || pledge.displaced);
            if (!decided || (pledge.isCommitted() && !isExcluded)) {
                evidence.computeIfAbsent(pledge.organizationId, ProbeModel::createEmptyEvidence);
            }
        }
        for (PeerFreshness peer : evidence.values()) {
            if (!home.probes.isAccurate(peer)) {
                violations.add(
                        FRESH_CONFIRMATION,
                        "%s of round %s states %s, but the streams show %s",
                        event.getKindCase(),
                        round.id,
                        Json.print(peer),
                        Json.print(home.probes.getEvidence(peer.getOrganizationId())));
            }
        }
    }

    /** Call it after the checks of {@code event}, which use the state before it. */
    void apply(RoundEvent event, String sender) {
        switch (event.getKindCase()) {
            case GRANTS_REQUESTED ->
                event.getGrantsRequested().getRequestsList().forEach(this::applyRequest);
            case GRANTS_REPORTED ->
                event.getGrantsReported().getReportsList().forEach(report -> applyReport(report, sender));
            case ATTEMPT_STARTED -> applyAttempt(event.getAttemptStarted());
            case GRACE_ELAPSED -> applyGraceElapsed();
            case READINESS_CHANGED -> applyReadiness(event.getReadinessChanged().getReady());
            case PARKED -> applyParked();
            case DECIDED -> {
                if (round.version.includesVersion6()) {
                    debitPools();
                }
                decided = true;
                claimsByResource = Map.of();
                round.pledges.forEach(pledge -> pledge.claim = null);
            }
            default -> {}
        }
        evidence = Map.of();
    }

    WitnessSearch createSearch(ToLongFunction<HomeClaim> limitKw) {
        return new WitnessSearch(round, claimsByResource.values(), limitKw);
    }

    /** Returns whether the event under check may rest on {@code organizationId}. */
    boolean isFresh(String organizationId) {
        if (organizationId.equals(round.homeId) || !Terms.confirmsFirmPledges(round.terms)) {
            return true;
        }
        if (!decided) {
            long sinceMillis = readyMillis == 0 ? home.timeMillis : readyMillis;
            return hasFreshAnswer(
                    organizationId, sinceMillis - (sinceMillis == attemptStartMillis ? backlogMillis : 0));
        }
        long decidedMillis = Objects.requireNonNull(round.outcome).getDecidedAtMillis();
        return round.appliedBy.contains(organizationId)
                ? home.timeMillis - decidedMillis <= ProbeModel.TOLERANCE_MILLIS || hasFreshAnswer(organizationId, 0)
                : hasFreshAnswer(organizationId, decidedMillis);
    }

    boolean isFreshFor(String organizationId, long sinceMillis) {
        return organizationId.equals(round.homeId)
                || !Terms.confirmsFirmPledges(round.terms)
                || hasFreshAnswer(organizationId, sinceMillis);
    }

    boolean hasRecentAnswer(String organizationId) {
        return organizationId.equals(round.homeId)
                || !Terms.confirmsFirmPledges(round.terms)
                || hasFreshAnswer(organizationId, 0);
    }

    boolean isOverdue(String organizationId) {
        return evidence.getOrDefault(organizationId, PeerFreshness.getDefaultInstance())
                .getOverdue();
    }

    /** Checks that an attempt runs, and that within grace it has every grant that it can expect. */
    void checkIsReady(String step) {
        if (attempt == 0 || parked) {
            violations.add(GRANTS, "round %s %s outside an attempt", round.id, step);
        }
        if (graceElapsed || claimsByResource.isEmpty() || round.version.includesVersion6()) {
            return;
        }
        BitSet possible = createSearch(claim -> claim.attainableKw).solveFitting(new BitSet());
        claimsByResource.forEach((resourceId, claim) -> {
            if (!hasGrantWaitEnded(claim) && claim.grantedKw < Math.min(getAwaitedKw(claim), claim.sumKw(possible))) {
                violations.add(
                        DISPOSITIONS, "round %s %s within grace, without its grant on %s", round.id, step, resourceId);
            }
        });
    }

    /** Returns the kW above which a finalization may call the pledges of {@code claim} taken. */
    long getAwaitedKw(HomeClaim claim) {
        return round.blockVersion.includesVersion5() ? claim.attainableKw : claim.expectedKw;
    }

    boolean hasGrantWaitEnded(HomeClaim claim) {
        if (round.version.includesVersion6()) {
            return hasPriorityWaitEnded();
        }
        return graceElapsed
                || (round.blockVersion.includesVersion5()
                        && claim.grantedKw >= claim.expectedKw
                        && isPastCutoff(getLimitMillis()));
    }

    /** Takes the limits that an event of a version 6 round states, after comparing them with the home's streams. */
    private void readLimits(RoundEvent event) {
        for (HomeClaim claim : claimsByResource.values()) {
            claim.grantedKw = Long.MAX_VALUE;
            claim.expectedKw = Long.MAX_VALUE;
            claim.attainableKw = Long.MAX_VALUE;
        }
        boolean finalizes = event.getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED;
        for (SelectionLimit limit : event.getLimitsList()) {
            HomeClaim claim = claimsByResource.get(limit.getResource());
            if (claim == null) {
                violations.add(
                        GRANTS, "round %s states a limit on %s, where it has no claim", round.id, limit.getResource());
                continue;
            }
            claim.grantedKw = limit.getSelectedWithinKw();
            claim.expectedKw = limit.getAvailableKw();
            claim.attainableKw = limit.getAttainableKw();
            home.pools.checkAttainable(
                    round,
                    limit,
                    claim.pledges.stream()
                            .filter(pledge -> !pledge.withdrawn && !pledge.leftOut)
                            .mapToLong(pledge -> pledge.kw)
                            .sum());
            boolean skipsGrant = limit.getSelectedWithinKw() < limit.getAvailableKw() && !graceElapsed;
            boolean skipsRival = limit.getSelectedWithinKw() < limit.getAttainableKw()
                    && (!hasPriorityWaitEnded()
                            || (limit.getProvisional() && !graceElapsed && !isPastCutoff(getLimitMillis())));
            if (finalizes && (skipsGrant || skipsRival)) {
                violations.add(DISPOSITIONS, "round %s did not wait for %s", round.id, Json.print(limit));
            }
        }
    }

    private boolean hasPriorityWaitEnded() {
        long waitMillis = round.terms.getPriorityWaitMillis() != 0
                ? round.terms.getPriorityWaitMillis()
                : Math.min(DEFAULT_PRIORITY_WAIT_MILLIS, Terms.getGraceMillis(round.terms));
        return attempt > 1
                || home.timeMillis >= attemptStartMillis - backlogMillis + waitMillis
                || isPastCutoff(getLimitMillis());
    }

    private void debitPools() {
        claimsByResource.forEach((resourceId, claim) -> {
            long kw = claim.pledges.stream()
                    .mapToLong(pledge ->
                            pledge.disposition == Disposition.DISPOSITION_STANDBY ? pledge.kw : pledge.committedKw)
                    .sum();
            if (kw > 0) {
                home.pools.applyDebit(round, resourceId, kw);
            }
        });
    }

    private boolean isPastCutoff(long limitMillis) {
        return home.timeMillis
                >= limitMillis - Math.clamp((limitMillis - attemptStartMillis) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
    }

    private boolean hasFreshAnswer(String organizationId, long sinceMillis) {
        PeerFreshness peer = evidence.getOrDefault(organizationId, PeerFreshness.getDefaultInstance());
        long requestMillis = peer.getRequestTimeMillis();
        return requestMillis != 0
                && !peer.getLate()
                && sinceMillis - requestMillis <= Math.max(MIN_AGE_LIMIT_MILLIS, 2 * peer.getRoundTripMillis())
                && home.timeMillis - requestMillis <= peer.getRoundTripMillis() + ProbeModel.TOLERANCE_MILLIS;
    }

    private void applyRequest(GrantRequest request) {
        HomeClaim claim = claimsByResource.get(request.getResource());
        if (claim == null) {
            violations.add(GRANTS, "round %s requested %s, on which it has no claim", round.id, request.getResource());
            return;
        }
        if (request.getSequence() != claim.sequence + 1
                || request.getKeepKw() > Math.min(claim.grantedKw, request.getRequestedKw())
                || request.getIntendedKw() > (round.terms.getCapKw() == 0 ? request.getKeepKw() : 0)
                || (parked && request.getRequestedKw() > 0)) {
            violations.add(
                    GRANTS,
                    "round %s sent %s after sequence=%d, with granted_kw=%d and parked=%b",
                    round.id,
                    Json.print(request),
                    claim.sequence,
                    claim.grantedKw,
                    parked);
        }
        long leadMillis = round.terms.getDeadlineMillis() - home.timeMillis;
        if (request.getEarly() != (leadMillis > 0) || leadMillis > MAX_LEAD_MILLIS) {
            violations.add(
                    EARLY_REQUESTS,
                    "round %s sent a request with early=%b, at lead_millis=%d",
                    round.id,
                    request.getEarly(),
                    leadMillis);
        }
        claim.sequence = request.getSequence();
        claim.grantedKw = Math.min(claim.grantedKw, request.getKeepKw());
    }

    /** A report that crossed a later request proves nothing, because that request may have lowered the grant. */
    private void applyReport(GrantReport report, String sender) {
        HomeClaim claim = claimsByResource.get(report.getResource());
        if (decided) {
            return;
        }
        if (claim == null || !claim.ownerId.equals(sender) || report.getSequence() > claim.sequence) {
            violations.add(
                    GRANTS, "round %s took %s from %s, which answers no request", round.id, Json.print(report), sender);
        } else if (report.getSequence() == claim.sequence) {
            claim.grantedKw = report.getGrantedKw();
            if (!report.getEarly()) {
                claim.expectedKw = report.getExpectedKw();
                claim.attainableKw = report.getAttainableKw();
            }
        }
    }

    private void applyAttempt(AttemptStarted started) {
        if (started.getAttempt() != attempt + 1 || (attempt > 0 && !parked)) {
            violations.add(
                    GRANTS, "round %s started attempt %d during attempt %d", round.id, started.getAttempt(), attempt);
        }
        backlogMillis = started.getBacklogMillis();
        if (backlogMillis > (attempt == 0 ? home.timeMillis - round.terms.getDeadlineMillis() : 0)) {
            violations.add(FRESH_CONFIRMATION, "round %s states backlog_millis=%d", round.id, backlogMillis);
        }
        attempt = started.getAttempt();
        attemptStartMillis = home.timeMillis;
        attemptStartRunningMillis = home.runningMillis;
        graceElapsed = false;
        parked = false;
    }

    private void applyReadiness(boolean ready) {
        if (ready) {
            checkIsReady("became ready");
        }
        readyMillis = ready ? home.timeMillis : 0;
    }

    private void applyGraceElapsed() {
        long waitedMillis = home.runningMillis - attemptStartRunningMillis;
        if (waitedMillis < Terms.getGraceMillis(round.terms) && !isPastCutoff(getDeliveryLimitMillis())) {
            violations.add(DISPOSITIONS, "round %s ended its grace after running for %d ms", round.id, waitedMillis);
        }
        graceElapsed = true;
    }

    private void applyParked() {
        parked = true;
        readyMillis = 0;
        if (home.timeMillis >= getLimitMillis()) {
            return;
        }
        WitnessSearch search = createSearch(claim -> claim.expectedKw);
        Predicate<HomePledge> canCarry = pledge -> !graceElapsed || !isOverdue(pledge.organizationId);
        Predicate<BitSet> meetsTarget = round.getSolver()
                .matchTarget(canCarry)
                .and(members -> round.terms.getMaxKw() == 0
                        || round.getSolver()
                                .fitsMaximum(round.getSolver()
                                        .select(canCarry.and(pledge -> members.get(pledge.number - 1)))));
        if (round.pledges.size() <= MAX_COMPLETE_SEARCH_PLEDGE_COUNT
                ? search.findsSuperset(new BitSet(), meetsTarget)
                : meetsTarget.test(search.solveUncontested())) {
            violations.add(NO_AVOIDABLE_ABORT, "round %s parked although it could expect its target", round.id);
        }
    }

    private long getDeliveryLimitMillis() {
        return round.terms.getWindow().getEndMillis() - round.getDeliveryMarginMillis();
    }

    private long getLimitMillis() {
        long limitMillis = getDeliveryLimitMillis();
        return round.terms.getDecideByMillis() == 0
                ? limitMillis
                : Math.min(limitMillis, round.terms.getDecideByMillis());
    }
}
