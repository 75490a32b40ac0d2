package dev.troth.audit.crosslog;

import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.OutcomeSummary;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replayed logs of a whole federation. The archives may end at different times: an outcome that was in flight
 * when one of them ended is counted as pending, and is neither proven nor a violation.
 */
public final class CrossLogAudit {
    /**
     * The logs prove the promises if there is no violation and no missing organization.
     *
     * @param effectCount the effects that their owners issued
     * @param unissuedCount the committed pledges whose effect was cancelled before it was issued, or is still deferred
     * @param pendingCount the (round, organization) pairs whose outcome is in only one of the two logs
     */
    public record Report(
            long decidedRoundCount,
            long effectCount,
            long unissuedCount,
            long pendingCount,
            List<String> missingOrganizationIds,
            List<Violation> violations) {}

    private final SortedMap<String, AuditedLog> entries = new TreeMap<>();
    private final List<Violation> violations = new ArrayList<>();
    private final List<String> unissuedEffects = new ArrayList<>();

    /** By round id, the first applied outcome that the home's archive ends too early to have. */
    private final Map<String, OutcomeSummary> pendingOutcomes = new HashMap<>();

    private long decidedRoundCount;
    private long effectCount;
    private long pendingCount;

    /** Adds an organization whose archive {@link ArchiveReplay} has replayed up to {@code end}. */
    public void addLog(OrganizationLog log, ChainState end, LongFunction<ArchivedBlock> readBlock)
            throws VerificationException {
        if (entries.put(log.organizationId, new AuditedLog(log, end, readBlock)) != null) {
            throw new VerificationException("two archives belong to " + log.organizationId);
        }
    }

    /** Call it once, after adding the logs. */
    public Report check(Federation federation) {
        OneLogAudit oneLogAudit = new OneLogAudit(entries, violations);
        for (AuditedLog entry : entries.values()) {
            violations.addAll(entry.log().violations);
            oneLogAudit.checkAcceptedSlices(entry);
            entry.log().homeRounds.forEach((roundId, round) -> checkRoundOfHome(roundId, round));
            new DeclineAudit(entries, entry, violations).checkRounds();
            entry.log().appliedOutcomes.forEach((roundId, summary) -> checkAppliedOutcome(entry, roundId, summary));
            entry.log().learnedOutcomes.forEach((roundId, summary) -> checkAppliedOutcome(entry, roundId, summary));
            entry.log().pledges.forEach((pledgeId, pledge) -> checkPledgeOfOwner(entry, pledgeId, pledge));
        }
        MeterLog.checkMeters(entries.values().stream().map(AuditedLog::log).toList(), violations);
        List<String> missingIds = federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .filter(id -> !entries.containsKey(id))
                .toList();
        return new Report(
                decidedRoundCount,
                effectCount,
                unissuedEffects.size(),
                pendingCount,
                missingIds,
                List.copyOf(violations));
    }

    /** Describes each effect that {@link Report#unissuedCount} counts. Call it after {@link #check}. */
    public List<String> listUnissuedEffects() {
        return List.copyOf(unissuedEffects);
    }

    /** From the home's side: each organization that has received the outcome has applied it. */
    private void checkRoundOfHome(String roundId, HomeRound round) {
        if (round.decisions.isEmpty()) {
            return;
        }
        decidedRoundCount++;
        if (round.decisions.size() > 1) {
            report(Promise.ONE_OUTCOME, "round " + roundId + " was decided " + round.decisions.size() + " times");
        }
        HomeRound.Decision decision = round.decisions.getFirst();
        String homeId = Identifiers.getOrganizationId(roundId);
        AuditedLog home = Objects.requireNonNull(entries.get(homeId));
        Map<String, AuditedLog> receivers = new HashMap<>();
        for (String memberId : round.audience) {
            AuditedLog member = entries.get(memberId);
            if (member != null
                    && member.log().abandonedRoundIds.contains(roundId)
                    && member.getExecutedHeight(home) < decision.height()) {
                listAbandonedEffects(roundId, decision, memberId);
                continue;
            }
            if (member == null || member.getExecutedHeight(home) < decision.height()) {
                pendingCount++;
                continue;
            }
            receivers.put(memberId, member);
            if (!member.log().appliedOutcomes.containsKey(roundId)) {
                report(
                        Promise.ONE_OUTCOME,
                        memberId + " received the outcome of round " + roundId + " and did not apply it");
            }
        }
        decision.pledges().forEach((pledgeId, expected) -> {
            AuditedLog owner = receivers.get(Identifiers.getOrganizationId(pledgeId));
            if (owner != null
                    && expected.committedKw() > 0
                    && owner.getExecutedHeight(home) >= round.callHeights.getOrDefault(pledgeId, 0L)) {
                checkEffect(owner, roundId, round, pledgeId, expected);
            }
        });
    }

    private void listAbandonedEffects(String roundId, HomeRound.Decision decision, String ownerId) {
        decision.pledges().forEach((pledgeId, resolution) -> {
            if (resolution.committedKw() > 0
                    && Identifiers.getOrganizationId(pledgeId).equals(ownerId)) {
                unissuedEffects.add("round " + roundId + " committed " + resolution.committedKw() + " kW of pledge "
                        + pledgeId + ", whose owner abandoned the round");
            }
        });
    }

    private void checkEffect(
            AuditedLog owner, String roundId, HomeRound round, String pledgeId, HomeRound.Resolution expected) {
        OrganizationLog.LocalPledge pledge = owner.log().pledges.get(pledgeId);
        boolean due = !expected.deferred()
                || owner.getExecutedHeight(Objects.requireNonNull(entries.get(Identifiers.getOrganizationId(roundId))))
                        >= round.activationHeights.getOrDefault(pledgeId, Long.MAX_VALUE);
        if (pledge == null
                || !pledge.roundId.equals(roundId)
                || pledge.resolution == null
                || pledge.resolution.getCommittedKw() != expected.committedKw()
                || (due
                        && pledge.issuedKw != expected.committedKw()
                        && pledge.cancelledHeight == 0
                        && !pledge.conditionLost)) {
            report(
                    Promise.ATOMIC_EFFECTS,
                    "round " + roundId + " committed " + expected.committedKw() + " kW of pledge " + pledgeId
                            + ", and its owner's log lacks that effect");
        } else if (pledge.issuedKw > 0) {
            effectCount++;
        } else {
            unissuedEffects.add("round " + roundId + " committed " + expected.committedKw() + " kW of pledge "
                    + pledgeId + ", whose effect " + describeUnissuedEffect(pledge));
        }
    }

    private static String describeUnissuedEffect(OrganizationLog.LocalPledge pledge) {
        if (pledge.cancelledHeight != 0) {
            return pledge.expired ? "expired" : "was declined";
        }
        return pledge.conditionLost ? "lost its condition" : "is still deferred";
    }

    /** From a member's side: what it applied is what the home decided. */
    private void checkAppliedOutcome(AuditedLog member, String roundId, OutcomeSummary applied) {
        HomeRound.Decision decision = findDecision(roundId);
        if (decision == null && isAheadOfHome(member, roundId)) {
            pendingCount++;
            if (!pendingOutcomes.computeIfAbsent(roundId, _ -> applied).equals(applied)) {
                report(
                        Promise.ONE_OUTCOME,
                        member.log().organizationId + " applied another outcome of round " + roundId + " than a peer");
            }
        } else if (decision == null || !decision.summary().equals(applied)) {
            report(
                    Promise.ONE_OUTCOME,
                    member.log().organizationId + " applied an outcome of round " + roundId
                            + " that its home did not log");
        }
    }

    /** From an owner's side: each commitment and effect is one that the home decided. */
    private void checkPledgeOfOwner(AuditedLog owner, String pledgeId, OrganizationLog.LocalPledge pledge) {
        long loggedKw = Math.max(pledge.issuedKw, pledge.resolution == null ? 0 : pledge.resolution.getCommittedKw());
        HomeRound.Decision decision = findDecision(pledge.roundId);
        if (loggedKw == 0 || (decision == null && isAheadOfHome(owner, pledge.roundId))) {
            return;
        }
        HomeRound.Resolution expected =
                decision == null ? null : decision.pledges().get(pledgeId);
        if (expected != null
                && expected.committedKw() == 0
                && isAheadOfHome(owner, pledge.roundId)
                && Objects.requireNonNull(findRound(pledge.roundId)).retainedIds.contains(pledgeId)) {
            // The home's archive ends before the call.
            pendingCount++;
        } else if (expected == null || expected.committedKw() != loggedKw) {
            report(
                    Promise.ATOMIC_EFFECTS,
                    "pledge " + pledgeId + " took effect with " + loggedKw + " kW, which round " + pledge.roundId
                            + " did not commit");
        }
    }

    private @Nullable HomeRound findRound(String roundId) {
        AuditedLog home = entries.get(Identifiers.getOrganizationId(roundId));
        return home == null ? null : home.log().homeRounds.get(roundId);
    }

    private HomeRound.@Nullable Decision findDecision(String roundId) {
        HomeRound round = findRound(roundId);
        return round == null || round.decisions.isEmpty() ? null : round.decisions.getFirst();
    }

    private boolean isAheadOfHome(AuditedLog member, String roundId) {
        String homeId = Identifiers.getOrganizationId(roundId);
        AuditedLog home = entries.get(homeId);
        return home == null || member.isAheadOf(home);
    }

    private void report(Promise promise, String description) {
        violations.add(new Violation(promise, description));
    }
}
