package dev.troth.core.home.grant;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.pool.PackedLimit;
import dev.troth.core.pool.PoolLimits;
import dev.troth.core.pool.Profile;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.HomePoolRow;
import dev.troth.proto.PoolCommitmentRow;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One pool at its home: its counters, its owner's last report, and its division among the undecided rounds by priority. */
final class HomePool {
    private static final Comparator<PoolShare> BY_PRIORITY = Comparator.comparing(share -> share.round.round.getId());

    /** A visit of a share, and a changed request, in steps of a search. The second bounds the size of a block's requests. */
    private static final long STEPS_PER_SHARE = 2;

    private static final long STEPS_PER_REQUEST = 128;

    private record Commitment(String roundId, Window window) {}

    /** The resource's name at its owner. */
    final String name;

    private final PoolOwner owner;

    /** By priority. */
    private final List<PoolShare> shares = new ArrayList<>(2);

    private final List<Commitment> commitments = new ArrayList<>(0);

    private PoolReport report = PoolReport.getDefaultInstance();
    private PackedLimit available = PackedLimit.UNLIMITED;
    private PackedLimit attainable = PackedLimit.UNLIMITED;
    private boolean isUnlimited = true;
    private Profile granted = Profile.ZERO;
    private Profile released = Profile.ZERO;
    private Profile committed = Profile.ZERO;
    private Profile held = Profile.ZERO;
    private Profile demand = Profile.ZERO;
    private boolean isRequested;

    // Between blocks, the last request equals the counters, and the flags are false.
    private Profile sentRequested = Profile.ZERO;
    private Profile sentReleased = Profile.ZERO;
    private Profile forfeited = Profile.ZERO;
    private boolean repeatsRequest;
    private boolean isRequestQueued;
    private boolean isUndivided;
    private boolean isDivisionQueued;

    HomePool(PoolOwner owner, String name) {
        this.owner = owner;
        this.name = name;
    }

    void restoreRow(HomePoolRow row) {
        released = Profile.fromProto(row.getReleased());
        committed = Profile.fromProto(row.getCommitted());
        isRequested = row.getRequested();
        row.getCommitmentsList()
                .forEach(commitment -> commitments.add(new Commitment(
                        commitment.getRoundId(),
                        Profile.createWindow(commitment.getStartMillis(), commitment.getEndMillis()))));
        setReport(row.getReport());
    }

    /** Call it once the rounds have restored their shares. */
    void endRestoration() {
        sentReleased = released;
        sentRequested = released.add(committed).add(demand);
        isRequestQueued = false;
        isDivisionQueued = false;
        divide(null, /* wakesRounds= */ false);
    }

    void addShare(PoolShare share) {
        boolean isLast = shares.isEmpty() || BY_PRIORITY.compare(shares.getLast(), share) < 0;
        shares.add(isLast ? shares.size() : -Collections.binarySearch(shares, share, BY_PRIORITY) - 1, share);
        queueDivision();
    }

    void setPledges(PoolShare share, long totalKw, long declinedKw) {
        if (totalKw == share.totalKw && declinedKw == share.declinedKw) {
            return;
        }
        // Another round of the pool must not get the kW of a plant that has just declined.
        long lostKw = Math.min(declinedKw - share.declinedKw, share.getGrantedKw() - totalKw);
        if (lostKw > 0) {
            Profile lost = held.min(Profile.of(share.getWindow(), lostKw));
            release(lost);
            forfeited = forfeited.add(lost);
        }
        // The owner ignores a first request that crosses the decline of the pool's last pledge.
        if (totalKw > 0 && isRequested && granted.isZero()) {
            repeatsRequest = true;
            queueRequest();
        }
        share.totalKw = totalKw;
        share.declinedKw = declinedKw;
        setDemand(share, Math.min(share.demandKw, totalKw));
        queueDivision();
    }

    void setDemand(PoolShare share, long demandKw) {
        if (demandKw != share.demandKw) {
            demand = demand.add(Profile.of(share.getWindow(), demandKw - share.demandKw));
            share.demandKw = demandKw;
            queueRequest();
            queueDivision();
        }
    }

    /** Makes the owner report the limits although the home may request nothing. */
    void subscribe() {
        if (!isRequested) {
            repeatsRequest = true;
            queueRequest();
        }
    }

    /** Takes the decision of the share's round. */
    void removeShare(PoolShare share, long debitKw) {
        if (!isUnlimited || !held.covers(demand)) {
            queueDivision();
        }
        shares.remove(shares.getFirst().equals(share) ? 0 : Collections.binarySearch(shares, share, BY_PRIORITY));
        demand = demand.subtract(Profile.of(share.getWindow(), share.demandKw));
        if (debitKw > 0) {
            if (held.getMinKw(share.getWindow()) < debitKw && !Mutation.POOL_SHARED_BY_ALL_ROUNDS.isActive()) {
                throw new InvariantViolation("round " + share.round.round.getId() + " commits debitKw=" + debitKw
                        + " beyond held=" + held + " of resource " + name + " of " + owner.id);
            }
            Profile debit = Profile.of(share.getWindow(), debitKw);
            committed = committed.add(debit);
            held = held.subtract(debit);
            commitments.add(new Commitment(share.round.round.getId(), share.getWindow()));
        }
        // A commitment of all that was requested changes no request.
        if (debitKw != share.demandKw) {
            queueRequest();
        }
    }

    void applyReport(PoolReport newReport) throws InvalidMessageException {
        Profile.requireValid("granted", newReport.getGranted());
        PoolLimits.requireValid("attainable", newReport.getAttainable());
        PoolLimits.requireValid("available", newReport.getAvailable());
        Holders.requireValid(newReport.getTakenByList());
        if (newReport.getHolderIdsCount() > Holders.MAX_NAMED_ROUNDS
                || !newReport.getHolderIdsList().stream().allMatch(Identifiers::isValidName)) {
            throw new InvalidMessageException(
                    "holder_ids must hold at most " + Holders.MAX_NAMED_ROUNDS + " valid organization ids");
        }
        if (!isRequested || !Profile.fromProto(newReport.getGranted()).covers(granted)) {
            throw new InvalidMessageException(
                    "the report for resource " + name + " answers no request, or lowers granted");
        }
        setReport(newReport);
        queueDivision();
        if (!demand.covers(held)) {
            queueRequest();
        }
    }

    /** Brings the limits of {@code share} up to date for its round's evaluation. */
    void updateLimits(PoolShare share, boolean isOpen) {
        if (isUndivided && isOpen && isUnlimited) {
            // An open round reads no grant. The pool is divided once, after all of the block's requests.
            share.setLimits(0, share.totalKw, share.totalKw, /* provisional= */ false, /* contested= */ false);
        } else if (isUndivided) {
            divide(share.round, /* wakesRounds= */ true);
        }
    }

    void runQueuedDivision() {
        isDivisionQueued = false;
        if (isUndivided) {
            divide(null, /* wakesRounds= */ true);
        }
    }

    /** Call it when the owner has reported {@code closed}, from when its attainable kW count. */
    void applyClosed() {
        if (!isUnlimited) {
            queueDivision();
        }
    }

    /** Releases what no round has selected. Returns the request, or null if the owner has it already. */
    @Nullable
    PoolRequest takeRequest() {
        release(held.getExcessOver(demand));
        Profile requested = released.add(committed).add(demand);
        boolean isDue = repeatsRequest || !requested.equals(sentRequested) || !released.equals(sentReleased);
        repeatsRequest = false;
        isRequestQueued = false;
        if (!isDue) {
            return null;
        }
        isRequested = true;
        sentRequested = requested;
        sentReleased = released;
        PoolRequest.Builder request = PoolRequest.newBuilder().setResource(name);
        if (!forfeited.isZero()) {
            request.setForfeited(forfeited.toProto());
            forfeited = Profile.ZERO;
        }
        if (!requested.isZero()) {
            request.setRequested(requested.toProto());
        }
        return (released.isZero() ? request : request.setReleased(released.toProto())).build();
    }

    /** Returns the homes whose undecided rounds have what {@code share} lacks. */
    List<String> listHolderIds(PoolShare share) {
        long freeKw = available.getFreeKw(committed, share.getWindow(), share.totalKw);
        if (share.getAvailableKw() >= freeKw) {
            return report.getHolderIdsList();
        }
        Set<String> homeIds = new TreeSet<>(List.of(owner.pools.homeId));
        report.getHolderIdsList().stream().limit(Holders.MAX_NAMED_ROUNDS - 1).forEach(homeIds::add);
        return List.copyOf(homeIds);
    }

    List<String> listTakerIds(PoolShare share) {
        if (commitments.isEmpty()) {
            return report.getTakenByList();
        }
        Window span = PoolLimits.getConflictSpan(report.getAttainable(), share.getWindow());
        Set<String> roundIds = new LinkedHashSet<>();
        for (int index = 0; index < commitments.size() && roundIds.size() < Holders.MAX_NAMED_ROUNDS; index++) {
            Window window = commitments.get(index).window();
            if (window.getStartMillis() < span.getEndMillis() && span.getStartMillis() < window.getEndMillis()) {
                roundIds.add(commitments.get(index).roundId());
            }
        }
        roundIds.addAll(report.getTakenByList());
        return roundIds.stream().limit(Holders.MAX_NAMED_ROUNDS).toList();
    }

    HomePoolRow toRow() {
        HomePoolRow.Builder row = HomePoolRow.newBuilder()
                .setName(name)
                .setReport(report)
                .setRequested(isRequested)
                .setReleased(released.toProto())
                .setCommitted(committed.toProto());
        commitments.forEach(commitment -> row.addCommitments(PoolCommitmentRow.newBuilder()
                .setRoundId(commitment.roundId())
                .setStartMillis(commitment.window().getStartMillis())
                .setEndMillis(commitment.window().getEndMillis())));
        return row.build();
    }

    /** Gives each share what remains beside the earlier ones, and wakes the rounds other than {@code evaluating}. */
    private void divide(@Nullable PooledRound evaluating, boolean wakesRounds) {
        isUndivided = false;
        boolean isCovered = held.covers(demand) || Mutation.POOL_SHARED_BY_ALL_ROUNDS.isActive();
        boolean isClosed = owner.isClosedReported || Mutation.EARLY_LIMIT_ABORTS.isActive();
        Profile unassigned = held;
        Profile selected = committed;
        Profile pledged = committed;
        for (PoolShare share : shares) {
            Window window = share.getWindow();
            long attainableKw = share.totalKw;
            long availableKw = share.totalKw;
            long grantedKw = held.isZero() ? 0 : share.demandKw;
            boolean isContested = share.demandKw > 0 && !report.getFinal();
            if (!isUnlimited) {
                if (isClosed) {
                    attainableKw = attainable.getFreeKw(committed, window, attainableKw);
                }
                availableKw = available.getFreeKw(selected, window, attainableKw);
                if (share.demandKw > 0) {
                    isContested |= available.getFreeKw(pledged, window, attainableKw) < share.demandKw;
                    selected = Mutation.POOL_SHARED_BY_ALL_ROUNDS.isActive()
                            ? selected
                            : selected.add(Profile.of(window, share.demandKw));
                }
                pledged = pledged.add(Profile.of(window, share.totalKw));
            }
            if (!isCovered && grantedKw > 0) {
                grantedKw = Math.clamp(unassigned.getMinKw(window), 0, share.demandKw);
                unassigned = unassigned.subtract(Profile.of(window, share.demandKw));
            }
            boolean isProvisional = !isClosed && availableKw < share.totalKw;
            if (share.setLimits(grantedKw, availableKw, attainableKw, isProvisional, isContested)
                    && wakesRounds
                    && !share.round.equals(evaluating)) {
                owner.pools.wakeRound(share.round);
            }
        }
        if (evaluating != null) {
            owner.pools.addSteps(STEPS_PER_SHARE * shares.size());
        }
    }

    private void setReport(PoolReport newReport) {
        report = newReport;
        available = PackedLimit.of(report.getAvailable());
        attainable = PackedLimit.of(report.getAttainable());
        isUnlimited = PoolLimits.isUnlimited(report.getAvailable()) && PoolLimits.isUnlimited(report.getAttainable());
        granted = Profile.fromProto(report.getGranted());
        held = granted.subtract(released).subtract(committed);
    }

    private void release(Profile kw) {
        if (!kw.isZero()) {
            released = released.add(kw);
            held = held.subtract(kw);
            queueRequest();
        }
    }

    private void queueRequest() {
        if (!isRequestQueued) {
            isRequestQueued = true;
            owner.queueRequest(this);
            owner.pools.addSteps(STEPS_PER_REQUEST);
        }
    }

    private void queueDivision() {
        isUndivided = true;
        if (!isDivisionQueued) {
            isDivisionQueued = true;
            owner.pools.queueDivision(this);
        }
    }
}
