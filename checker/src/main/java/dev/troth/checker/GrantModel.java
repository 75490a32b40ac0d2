package dev.troth.checker;

import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.DECLINES;
import static dev.troth.checker.Check.GRANTS;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;

import dev.troth.proto.GrantEnded;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequested;
import dev.troth.protocol.json.Json;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Follows the grants of one organization's resources, and checks each change and each report. */
final class GrantModel {
    private record EndedGrant(long claimedKw, long declinedKw, long consumedKw) {}

    private final Violations violations;

    /** The grants that the current block ended. */
    private final Map<LocalClaim, EndedGrant> endedGrants = new LinkedHashMap<>();

    GrantModel(Violations violations) {
        this.violations = violations;
    }

    void applyRequested(LocalClaim claim, GrantRequested event, BlockContext block) {
        GrantRequest request = event.getRequest();
        if (!block.deliversRequest(
                claim.roundId,
                request.toBuilder().setResource(claim.resource.id).build())) {
            violations.add(CORRECT_ANSWERS, "%s changed without its home's request", claim);
        }
        if (request.getKeepKw() > claim.grantedKw) {
            violations.add(
                    GRANTS, "%s has %d kW, but its home keeps %d kW", claim, claim.grantedKw, request.getKeepKw());
        }
        long usableKw = Math.max(request.getKeepKw(), claim.sumHeldKw());
        checkConsumed(claim, event.getConsumedKw(), Math.min(claim.declinedKw, claim.getClaimedKw() - usableKw));
        claim.setAmounts(request.getKeepKw(), Math.max(0, claim.declinedKw - event.getConsumedKw()));
        addConsumedKw(claim, event.getConsumedKw());
        claim.request = request;
        claim.requestTimeoutAtMillis = event.getUntilMillis();
        claim.demandedKw = request.getRequestedKw();
        claim.resource.grants.add(claim);
    }

    void applyReported(LocalClaim claim, GrantReport report, BlockContext block) {
        if (report.getGrantedKw() < claim.grantedKw) {
            violations.add(CORRECT_ANSWERS, "%s fell without its home's message", claim);
        }
        if (!claim.resource.grants.contains(claim)
                || report.getSequence() != claim.request.getSequence()
                || report.getEarly() != claim.request.getEarly()
                || report.getKeepKw() < 0
                || report.getKeepKw() > report.getGrantedKw()
                || report.getGrantedKw() > Math.min(claim.demandedKw, report.getExpectedKw())
                || report.getExpectedKw() > report.getAttainableKw()) {
            violations.add(GRANTS, "%s answered %s with %s", claim, Json.print(claim.request), Json.print(report));
        }
        claim.setAmounts(report.getGrantedKw(), claim.declinedKw);
        claim.demandedKw = report.getWaiting() ? claim.demandedKw : claim.grantedKw;
        checkEstimates(
                claim,
                report,
                /* honoursIntents= */ !block.getVersion().includesVersion5() || claim.mayExpireAfterTimeout());
    }

    void applyRestored(LocalClaim claim, long kw) {
        long lackedKw = claim.sumHeldKw() - kw + 1;
        if (kw > claim.consumedKw
                || (lackedKw > 0
                        && !claim.resource.hasUnknownEnergy(claim.window)
                        && claim.resource.fitsBeside(
                                claim,
                                lackedKw,
                                rival -> rival.grantedKw,
                                rival -> rival.claimedKw,
                                LocalPool::getOccupied))) {
            violations.add(DECLINES, "%s restored %d kW that it had not consumed or did not lack", claim, kw);
        }
        addConsumedKw(claim, -kw);
        claim.setAmounts(claim.grantedKw, claim.declinedKw + kw);
    }

    void applyEnded(LocalClaim claim, GrantEnded event, BlockContext block) {
        boolean isAbandoned = !block.deliversOutcome(claim.roundId);
        if (isAbandoned && !block.retirements.hasRetiredHome(claim.roundId)) {
            violations.add(CORRECT_ANSWERS, "%s ended without its home's outcome", claim);
        }
        claim.committableKw = claim.grantedKw;
        if (!isAbandoned) {
            endedGrants.put(claim, new EndedGrant(claim.getClaimedKw(), claim.declinedKw, event.getConsumedKw()));
        } else if (event.getConsumedKw() == claim.getClaimedKw()) {
            claim.resource.declinedClaims.add(claim);
        } else {
            violations.add(
                    Check.RETIREMENT,
                    "abandoning %s consumed %d of %d kW",
                    claim,
                    event.getConsumedKw(),
                    claim.getClaimedKw());
        }
        claim.setAmounts(0, 0);
        addConsumedKw(claim, event.getConsumedKw());
        claim.request = GrantRequest.getDefaultInstance();
        claim.resource.grants.remove(claim);
    }

    /** Call it when {@code pledge} has become both accepted and declined before the outcome. */
    void applyDecline(LocalClaim claim, LocalPledge pledge) {
        long replacedKw = pledge.predecessor != null && pledge.predecessor.isCancelled() ? pledge.predecessor.kw : 0;
        long declinedKw = claim.declinedKw + Math.max(0, pledge.kw - replacedKw);
        claim.setAmounts(claim.grantedKw, Math.min(declinedKw, claim.getClaimedKw()));
        claim.resource.declinedClaims.add(claim);
    }

    void endBlock() {
        endedGrants.forEach((claim, ended) -> {
            long declinedKw = ended.declinedKw();
            long freedKw = ended.claimedKw();
            for (LocalPledge pledge : claim.pledges) {
                long keptKw = pledge.retained ? pledge.kw : pledge.committedKw;
                declinedKw -= pledge.declinedBeforeOutcome ? keptKw : 0;
                freedKw -= keptKw;
            }
            checkConsumed(claim, ended.consumedKw(), Math.min(declinedKw, freedKw));
            claim.committableKw = 0;
        });
        endedGrants.clear();
    }

    private static void addConsumedKw(LocalClaim claim, long consumedKw) {
        claim.consumedKw += consumedKw;
        claim.resource.claim(claim.window, consumedKw);
    }

    private void checkConsumed(LocalClaim claim, long consumedKw, long freedDeclinedKw) {
        long expectedKw = Math.max(0, freedDeclinedKw);
        if (consumedKw != expectedKw) {
            violations.add(DECLINES, "%s fell with consumed_kw=%d, expected %d", claim, consumedKw, expectedKw);
        }
    }

    /** The home leaves out what exceeds an estimate, so the next amount that the pledges could use must not fit. */
    private void checkEstimates(LocalClaim claim, GrantReport report, boolean honoursIntents) {
        ResourceModel resource = claim.resource;
        if (resource.hasUnknownEnergy(claim.window)) {
            return;
        }
        LongSummaryStatistics liveKw = claim.summarizeLiveKw();
        long unattainableKw = Math.max(report.getAttainableKw() + 1, liveKw.getMin());
        if (unattainableKw <= liveKw.getSum() && resource.fitsBeside(claim, unattainableKw, _ -> 0, _ -> 0)) {
            reportEstimate(claim, "attainable_kw", report.getAttainableKw(), unattainableKw);
        }
        long unexpectedKw = Math.max(report.getExpectedKw() + 1, liveKw.getMin());
        if (unexpectedKw <= Math.min(liveKw.getSum(), report.getAttainableKw())
                && (report.getWaiting()
                        ? resource.fitsBeside(
                                claim,
                                unexpectedKw,
                                rival -> honoursIntents || rival.precedes(claim) ? rival.request.getIntendedKw() : 0,
                                _ -> 0)
                        : resource.fitsBeside(
                                claim,
                                unexpectedKw,
                                rival -> rival.demandedKw,
                                rival -> rival.kw,
                                LocalPool::getDemanded))) {
            reportEstimate(claim, "expected_kw", report.getExpectedKw(), unexpectedKw);
        }
    }

    private void reportEstimate(LocalClaim claim, String field, long reportedKw, long fittingKw) {
        violations.add(NO_AVOIDABLE_ABORT, "%s reported %s=%d, but %d kW fit", claim, field, reportedKw, fittingKw);
    }
}
