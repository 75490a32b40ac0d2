package dev.troth.core.closing;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.clearing.Solver;
import dev.troth.proto.ContendedResource;
import dev.troth.proto.GrantClosingRow;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantReports;
import dev.troth.proto.RoundEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The claims and the attempt of an undecided round. The fields are those of {@link GrantClosingRow}. */
public final class ClosingState {
    static final long NOT_READY = 0;

    private static final int MAX_CONTENDED_RESOURCE_COUNT = 100;

    private final ClosingRound round;
    private final Claims claims;
    private @Nullable Selections selections;
    private @Nullable Solver solver;
    private int compiledPledgeCount;
    private int selectedPledgeCount;
    private int removedPledgeCount;

    // Only a round of rules version 6 has these.
    private @Nullable Plans plans;
    private GrantPools.@Nullable Membership membership;

    private long backlogMillis;
    private int attempt;
    private long attemptStartMillis;
    private long skippedMillis;
    private boolean graceElapsed;
    private boolean parked;
    private long readyMillis;
    private long requestMillis;

    public ClosingState(ClosingRound round, GrantClosingRow row) {
        this.round = round;
        claims = new Claims(round.getPledges());
        row.getClaimsList()
                .forEach(claim -> claims.listAll().get(claim.getIndex()).loadRow(claim));
        attempt = row.getAttempt();
        attemptStartMillis = row.getAttemptStartMillis();
        skippedMillis = row.getSkippedMillis();
        backlogMillis = row.getBacklogMillis();
        graceElapsed = row.getGraceElapsed();
        parked = row.getParked();
        readyMillis = row.getReadyMillis();
        requestMillis = row.getRequestMillis();
    }

    private ClosingState(ClosingState actual) {
        round = actual.round;
        claims = actual.claims.createGrantedCopy();
        solver = actual.getSolver();
        compiledPledgeCount = actual.compiledPledgeCount;
        plans = GrantRules.of(round) == GrantRules.POOLS ? actual.getPlans() : null;
        attempt = 1;
        attemptStartMillis = round.getDeadlineMillis();
    }

    /** Takes every event of the round, and ignores those that do not concern it. */
    public void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case ATTEMPT_STARTED -> {
                attempt = event.getAttemptStarted().getAttempt();
                attemptStartMillis = timeMillis;
                skippedMillis = event.getAttemptStarted().getSkippedMillis();
                backlogMillis = event.getAttemptStarted().getBacklogMillis();
                graceElapsed = false;
                parked = false;
            }
            case GRANTS_REQUESTED -> {
                event.getGrantsRequested()
                        .getRequestsList()
                        .forEach(request -> getClaim(request.getResource()).applyRequest(request));
                requestMillis = timeMillis;
            }
            case GRANTS_REPORTED ->
                event.getGrantsReported()
                        .getReportsList()
                        .forEach(report -> getClaim(report.getResource()).applyReport(report));
            case READINESS_CHANGED -> readyMillis = event.getReadinessChanged().getReady() ? timeMillis : NOT_READY;
            case GRANTS_YIELDED ->
                event.getGrantsYielded()
                        .getResourcesList()
                        .forEach(id -> getClaim(id).markYielded());
            case DECIDED -> {
                if (membership != null) {
                    membership.applyDecision(claims.sumDebits(event.getDecided().getDispositions()));
                    membership = null;
                }
            }
            case GRACE_ELAPSED -> graceElapsed = true;
            case PARKED -> {
                parked = true;
                readyMillis = NOT_READY;
            }
            default -> {}
        }
    }

    /** Takes a pledge that was withdrawn or declined. */
    public void removePledge(int index) {
        removedPledgeCount++;
        if (selections != null && index < selectedPledgeCount) {
            selections.removePledge(index);
        }
    }

    public void checkReports(int senderIndex, GrantReports reports) throws InvalidMessageException {
        for (GrantReport report : reports.getReportsList()) {
            Claim claim = claims.findByResource(report.getResource());
            if (claim == null || claim.ownerIndex != senderIndex) {
                throw new InvalidMessageException(
                        "resource has no shared pledge of the sender in round " + round.getId());
            }
            if (report.getSequence() < 1 || report.getSequence() > claim.getSequence()) {
                throw new InvalidMessageException(
                        "sequence=" + report.getSequence() + " is not that of a request for " + claim.resourceId);
            }
            if (report.getKeepKw() < 0
                    || report.getKeepKw() > report.getGrantedKw()
                    || report.getExpectedKw() < 0
                    || report.getAttainableKw() < 0) {
                throw new InvalidMessageException(
                        "the report for " + claim.resourceId + " has a negative amount, or keep_kw above granted_kw");
            }
            Holders.requireValid(report.getTakenByList());
        }
    }

    /** Returns whether each claim that {@code reports} name may keep all that it requested. */
    public boolean hasRequestedGrants(GrantReports reports) {
        for (GrantReport report : reports.getReportsList()) {
            if (!getClaim(report.getResource()).hasRequestedGrant()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the first attempt has started. */
    public boolean isClosing() {
        return attempt > 0;
    }

    /** Until this is true, the state holds only caches, whose existence must have no effect. */
    public boolean hasEvents() {
        return attempt > 0 || requestMillis > 0;
    }

    /** Returns the audience indexes of the organizations with a waiting claim. */
    public BitSet findWaitingOwners() {
        BitSet owners = new BitSet();
        claims.listAll().stream().filter(Claim::isWaiting).forEach(claim -> owners.set(claim.ownerIndex));
        List<? extends PooledClaim> pooled = listPooledClaims();
        for (int index = 0; index < pooled.size(); index++) {
            PooledClaim claim = pooled.get(index);
            if (!parked && (claim.getGrantedKw() < claim.getDemandKw() || claim.isProvisional())) {
                owners.set(claims.listAll().get(index).ownerIndex);
            }
        }
        return owners;
    }

    /** Returns the kW that some outcome may still commit. Requires {@link #isClosing}. */
    public long computePossibleKw() {
        List<? extends PooledClaim> pooled = listPooledClaims();
        return getSolver()
                .getTotalKw(getSelections()
                        .findPossible(claim -> claim.index < pooled.size()
                                ? pooled.get(claim.index).getAttainableKw()
                                : claim.getAttainableKw()));
    }

    /** Returns the first resources whose capacity the round lacks. Requires {@link #isClosing}. */
    public List<ContendedResource> listContendedResources() {
        List<ContendedResource> resources = new ArrayList<>();
        List<? extends PooledClaim> pooled = listPooledClaims();
        for (int index = 0; index < pooled.size() && resources.size() < MAX_CONTENDED_RESOURCE_COUNT; index++) {
            PooledClaim claim = pooled.get(index);
            long totalKw = getSelections().getTotalsKw()[index];
            boolean isHeld = claim.getAvailableKw() < Math.min(totalKw, claim.getAttainableKw())
                    || (claim.getGrantedKw() < claim.getDemandKw()
                            && !claim.listHolderIds().isEmpty());
            boolean isTaken = claim.getAttainableKw() < totalKw;
            if (isHeld || isTaken) {
                resources.add(ContendedResource.newBuilder()
                        .setResource(claims.listAll().get(index).resourceId)
                        .setPledgedKw(totalKw)
                        .setAvailableKw(Math.min(totalKw, claim.getAvailableKw()))
                        .setAttainableKw(Math.min(totalKw, claim.getAttainableKw()))
                        .addAllHeldBy(isHeld ? claim.listHolderIds() : List.of())
                        .addAllTakenBy(isTaken ? claim.listTakerIds() : List.of())
                        .build());
            }
        }
        return resources;
    }

    /** The round's decision ends the membership. */
    public void joinPools(GrantPools.Membership newMembership) {
        membership = newMembership;
    }

    /** Notes that the round has asked its pools for more. This affects scheduling only, never a decision. */
    public void recordRequest(long timeMillis) {
        requestMillis = timeMillis;
    }

    /** Returns a number that rises with each pledge that is accepted, and after {@link #hasEvents} with each that is removed. */
    public long getPledgeVersion() {
        return (long) round.getPledges().size() + removedPledgeCount;
    }

    public List<ClaimTotal> listClaimTotals() {
        ClosingPledges pledges = round.getPledges();
        long[] activeKw = claims.sumPledges(pledges::isActive);
        long[] declinedKw = claims.sumPledges(pledges::isRemovedByDecline);
        List<ClaimTotal> totals = new ArrayList<>(activeKw.length);
        for (Claim claim : claims.listAll()) {
            totals.add(new ClaimTotal(
                    claim.resourceId,
                    round.getOrganizationId(claim.ownerIndex),
                    activeKw[claim.index],
                    declinedKw[claim.index]));
        }
        return totals;
    }

    public GrantClosingRow toRow() {
        GrantClosingRow.Builder row = GrantClosingRow.newBuilder()
                .setAttempt(attempt)
                .setAttemptStartMillis(attemptStartMillis)
                .setSkippedMillis(skippedMillis)
                .setBacklogMillis(backlogMillis)
                .setGraceElapsed(graceElapsed)
                .setParked(parked)
                .setReadyMillis(readyMillis)
                .setRequestMillis(requestMillis);
        claims.listAll().stream()
                .filter(claim -> claim.getSequence() > 0)
                .forEach(claim -> row.addClaims(claim.toRow()));
        return row.build();
    }

    /** Returns the state of a first attempt from the deadline in which no grant limits a claim. */
    ClosingState createGrantedCopy() {
        return new ClosingState(this);
    }

    public Solver getSolver() {
        if (solver == null || compiledPledgeCount != round.getPledges().size()) {
            compiledPledgeCount = round.getPledges().size();
            solver = round.getPledges().compileSolver(round.getTerms(), round.getRules());
        }
        return solver;
    }

    /** A round that is ready when its attempt starts was already so while it waited behind others. */
    long subtractBacklog(long stepMillis) {
        return stepMillis == attemptStartMillis ? stepMillis - backlogMillis : stepMillis;
    }

    boolean canYield() {
        return GrantRules.of(round) == GrantRules.CLAIMS
                && attempt == 1
                && !parked
                && !graceElapsed
                && !claims.listAll().isEmpty();
    }

    boolean hasYielded() {
        return claims.listAll().stream().anyMatch(Claim::isYielded);
    }

    long getReadyMillisOr(long nowMillis) {
        return readyMillis == NOT_READY ? nowMillis : readyMillis;
    }

    /** Returns whether another round has, or may yet take, kW of the round's pools. */
    boolean hasContendedClaim() {
        List<? extends PooledClaim> pooled = listPooledClaims();
        for (int index = 0; index < pooled.size(); index++) {
            if (pooled.get(index).isContested()
                    || pooled.get(index).getAvailableKw() < getSelections().getTotalsKw()[index]) {
                return true;
            }
        }
        return false;
    }

    boolean isPooled() {
        return membership != null;
    }

    Plans getPlans() {
        if (plans == null) {
            plans = new Plans();
        }
        return plans;
    }

    /** Takes the solutions of a copy of the round that has the same pledges. */
    void setPlans(Plans solved) {
        plans = solved;
    }

    private List<? extends PooledClaim> listPooledClaims() {
        return membership == null ? List.of() : membership.listClaims();
    }

    Claims getClaims() {
        return claims;
    }

    /** Requires that {@link #removePledge} is called from now on. */
    Selections getSelections() {
        if (selections == null || selectedPledgeCount != round.getPledges().size()) {
            selectedPledgeCount = round.getPledges().size();
            selections = new Selections(round, claims);
        }
        return selections;
    }

    int getAttempt() {
        return attempt;
    }

    long getAttemptStartMillis() {
        return attemptStartMillis;
    }

    long getSkippedMillis() {
        return skippedMillis;
    }

    public boolean isGraceElapsed() {
        return graceElapsed;
    }

    public boolean isParked() {
        return parked;
    }

    long getReadyMillis() {
        return readyMillis;
    }

    long getRequestMillis() {
        return requestMillis;
    }

    private Claim getClaim(String resourceId) {
        return Objects.requireNonNull(claims.findByResource(resourceId));
    }
}
