package dev.troth.core.escrow;

import dev.troth.proto.GrantReport;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a resource's grants, which divides its free capacity by priority and reports what has changed. After a
 * complete pass, a second one would report nothing. Rounds that use locks precede all rounds that use grants.
 *
 * <p>Each step enters hypothetical amounts into the resource's {@link Capacity}, so that windows and energy budgets count
 * as they do everywhere else. All are removed before the first report.
 */
final class GrantPass {
    /** Finding the smallest pledge of a claim reads all of its pledges, but only after that one has ended. */
    private static final int PLEDGES_PER_VISIT = 64;

    private static final class Claim {
        final Grant grant;
        final Window window;
        final long requestedKw;
        final long intendedKw;
        final long smallestKw;
        final long totalKw;

        long attainableKw;
        long expectedKw;

        /** What the claim is entitled to by its priority. */
        long shareKw;

        long grantedKw;

        /** What the capacity currently counts as locked for this claim. */
        long enteredKw;

        Claim(Grant grant, @Nullable SharedClaim pledges, long nowMillis) {
            this.grant = grant;
            window = grant.getWindow();
            requestedKw = grant.getRequestedKw(nowMillis);
            intendedKw = grant.getRequest().getIntendedKw();
            smallestKw = pledges == null ? 0 : pledges.getSmallestKw();
            totalKw = pledges == null ? 0 : pledges.sharedKw;
            grantedKw = grant.getGrantedKw();
            enteredKw = grantedKw;
        }

        /** Returns how much of {@code freeKw} the pledges may be able to use, and at least the grant. */
        long normalizeKw(long freeKw) {
            return Math.max(grantedKw, freeKw < smallestKw ? 0 : Math.min(freeKw, totalKw));
        }

        boolean isWaiting() {
            return grantedKw < requestedKw;
        }

        /** A round that parked for another reason keeps its priority, so it can ask again when that reason ends. */
        boolean expectsRecall() {
            return isWaiting() || grant.isReleased();
        }
    }

    private final ResourceActor resource;
    private final Capacity capacity;
    private final List<LockQueue.Requests> lockRequests;
    private final List<Claim> claims;
    private long pledgeCount;
    private long reportCount;

    GrantPass(ResourceActor resource, long nowMillis) {
        this.resource = resource;
        Holdings holdings = resource.getHoldings();
        capacity = holdings.getCapacity();
        lockRequests = resource.hasLockRequests() ? resource.getLockQueue().listRequests() : List.of();
        claims = new ArrayList<>(holdings.getGrants().size());
        for (Grant grant : holdings.getGrants().listByPriority()) {
            SharedClaim pledges = holdings.getClaims().find(grant.round);
            pledgeCount += pledges == null ? 0 : pledges.pledgeCount;
            claims.add(new Claim(grant, pledges, nowMillis));
        }
    }

    /** Records up to {@code reportLimit} changed reports in priority order, and returns whether those were all. */
    boolean run(long reportLimit, BiConsumer<Grant, GrantReport> recorder) {
        computeEstimates();
        computeShares();
        raiseGrants();
        computeImmediateAmounts();
        claims.forEach(claim -> enterKw(claim, claim.grant.getGrantedKw()));

        GrantRivals rivals = new GrantRivals(resource);
        for (Claim claim : claims) {
            GrantReport report = createReport(claim);
            if (report.equals(claim.grant.getReport())) {
                continue;
            }
            if (reportCount == reportLimit) {
                return false;
            }
            if (claim.expectedKw < claim.totalKw) {
                report = report.toBuilder()
                        .addAllTakenBy(rivals.listTakerIds(claim.grant.round, claim.expectsRecall()))
                        .build();
            }
            reportCount++;
            recorder.accept(claim.grant, report);
        }
        return true;
    }

    long getReportCount() {
        return reportCount;
    }

    /** Returns the number of steps that the next pass may have to repeat. */
    long getVisitCount() {
        LockQueue queue = resource.getLockQueue();
        return claims.size()
                + pledgeCount / PLEDGES_PER_VISIT
                + lockRequests.size()
                + queue.precommitted.size()
                + queue.recallable.size();
    }

    private void computeEstimates() {
        claims.forEach(claim -> claim.attainableKw = claim.normalizeKw(capacity.getAttainableKw(claim.window)));
        claims.forEach(claim -> addIntent(claim, 1));
        for (Claim claim : claims) {
            addIntent(claim, -1);
            claim.expectedKw = claim.normalizeKw(capacity.getAttainableKw(claim.window));
            addIntent(claim, 1);
        }
        claims.forEach(claim -> addIntent(claim, -1));
    }

    private void computeShares() {
        WindowUnion demanded = new WindowUnion();
        for (LockQueue.Requests requests : lockRequests) {
            if (requests.waitingKw > 0) {
                demanded.add(capacity.getConflictSpan(requests.window));
            }
        }
        addLockRequests(1);
        claims.forEach(claim -> enterKw(claim, claim.intendedKw));
        for (Claim claim : claims) {
            claim.shareKw = Math.clamp(getFreeKw(claim), 0, Math.min(claim.requestedKw, claim.expectedKw));
            if (claim.shareKw > claim.grantedKw) {
                demanded.add(capacity.getConflictSpan(claim.window));
            } else if (claim.shareKw < claim.grantedKw && !demanded.overlaps(claim.window)) {
                // The limits were lowered below declined commitments. No rival would gain from a recall.
                claim.shareKw = claim.grantedKw;
            }
            enterKw(claim, claim.shareKw);
        }
        addLockRequests(-1);
    }

    private void raiseGrants() {
        claims.forEach(claim -> enterKw(claim, claim.grantedKw));
        for (Claim claim : claims) {
            if (claim.shareKw > claim.grantedKw) {
                claim.grantedKw = claim.normalizeKw(Math.min(claim.shareKw, getFreeKw(claim)));
                enterKw(claim, claim.grantedKw);
            }
        }
    }

    /** A claim that expects no recall expects only what a new request would get at once. */
    private void computeImmediateAmounts() {
        addLockRequests(1);
        claims.forEach(claim -> enterKw(claim, Math.max(claim.grantedKw, claim.shareKw)));
        for (Claim claim : claims) {
            if (!claim.expectsRecall() && claim.expectedKw > claim.grantedKw) {
                claim.expectedKw = claim.normalizeKw(getFreeKw(claim));
            }
        }
        addLockRequests(-1);
    }

    private static GrantReport createReport(Claim claim) {
        return GrantReport.newBuilder()
                .setSequence(claim.grant.getRequest().getSequence())
                .setGrantedKw(claim.grantedKw)
                .setKeepKw(Math.min(claim.shareKw, claim.grantedKw))
                .setExpectedKw(claim.expectedKw)
                .setAttainableKw(claim.attainableKw)
                .setWaiting(claim.isWaiting())
                .setEarly(claim.grant.getRequest().getEarly())
                .build();
    }

    /** Returns what fits beside commitments, firm holds, locks and what is entered for the other claims. */
    private long getFreeKw(Claim claim) {
        long enteredKw = claim.enteredKw;
        enterKw(claim, 0);
        long freeKw = capacity.getUnlockedKw(claim.window);
        enterKw(claim, enteredKw);
        return freeKw;
    }

    private void enterKw(Claim claim, long kw) {
        capacity.add(claim.window, 0, 0, kw - claim.enteredKw);
        claim.enteredKw = kw;
    }

    private void addIntent(Claim claim, int sign) {
        capacity.add(claim.window, 0, sign * claim.intendedKw, 0);
    }

    private void addLockRequests(int sign) {
        lockRequests.forEach(requests -> capacity.add(requests.window, 0, 0, sign * requests.waitingKw));
    }
}
