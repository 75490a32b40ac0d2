package dev.troth.checker;

import static dev.troth.checker.Check.MISSION;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.NoticeReason;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tests the purpose of the protocol and none of its rules: no agent is told to act while something that it depends on
 * is known to be silent or declined, unless it also gets a notice. It compares what the agents read from their feeds
 * with what the other plants will do, and reads no vote, confirmation or Notice message.
 */
final class DependencyChecker {
    /** An organization is known to be silent if a home has received nothing from it for this long. */
    static final long SILENCE_MILLIS = 10_000;

    /** The home let {@code pledges} take effect while it knew {@code silentIds} to be silent. */
    record Release(List<HomePledge> pledges, Set<String> silentIds, boolean restsOnTarget) {}

    private final FederationModel federation;
    private final FeedChecker feeds;
    private final long settledByMillis;
    private final Violations violations;

    DependencyChecker(FederationModel federation, FeedChecker feeds, long settledByMillis, Violations violations) {
        this.federation = federation;
        this.feeds = feeds;
        this.settledByMillis = settledByMillis;
        this.violations = violations;
    }

    void checkRound(RoundModel round) {
        if (round.outcome == null
                || round.outcome.getStatus() != ROUND_STATUS_FINALIZED
                || round.outcome.getDecidedAtMillis() > settledByMillis) {
            return;
        }
        // With confirm_firm_pledges=false, the opener accepts plants that are unreachable.
        if (Terms.confirmsFirmPledges(round.terms)) {
            round.releasesDuringSilence.forEach(release -> checkSilence(round, release));
        }
        if (round.pledges.stream().anyMatch(pledge -> pledge.isCommitted() && !willAct(pledge))) {
            checkNotified(round, round.pledges, this::willAct, /* restsOnTarget= */ true, "will not be delivered");
        }
        round.releaseSolver();
    }

    /** An agent that reads its effect shows that its own organization is not silent. */
    private void checkSilence(RoundModel round, Release release) {
        release.pledges().stream()
                .collect(Collectors.groupingBy(pledge -> pledge.organizationId))
                .forEach((ownerId, pledges) -> checkNotified(
                        round,
                        pledges,
                        other -> other.organizationId.equals(ownerId)
                                || !release.silentIds().contains(other.organizationId),
                        release.restsOnTarget(),
                        "was silent"));
    }

    private void checkNotified(
            RoundModel round,
            List<HomePledge> pledges,
            Predicate<HomePledge> isDependable,
            boolean restsOnTarget,
            String problem) {
        RoundSolver solver = round.getSolver();
        BitSet holding = solver.solveCalled(isDependable);
        Map<Window, Boolean> missesByWindow = new HashMap<>();
        for (HomePledge pledge : pledges) {
            LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
            if (local == null || !local.effectIssued || local.isCancelled()) {
                continue;
            }
            Set<NoticeReason> notices = feeds.findNotices(pledge.organizationId, local);
            if (notices == null
                    || federation.areDisconnected(round.homeId, pledge.organizationId)
                    || notices.contains(NOTICE_REASON_CONDITION_LOST)) {
                continue;
            }
            boolean missesTarget = restsOnTarget
                    && missesByWindow.computeIfAbsent(local.window, window -> solver.missesTarget(holding, window));
            boolean holds = holding.get(pledge.number - 1);
            if (!holds || (missesTarget && !notices.contains(NOTICE_REASON_TARGET_LOST))) {
                violations.add(
                        MISSION,
                        "%s was told to act and got no notice, although %s rests on a pledge that %s",
                        pledge.getId(),
                        holds ? "the target of " + round.id : "its condition",
                        problem);
            }
        }
    }

    /** The notice for a decline after {@code settledByMillis} may still be in flight. */
    private boolean willAct(HomePledge pledge) {
        LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
        // A decline cannot reach a disconnected home, which keeps counting an issued effect.
        if (local != null
                && local.effectIssued
                && !pledge.cancelled
                && federation.areDisconnected(Identifiers.getOrganizationId(local.roundId), pledge.organizationId)) {
            return true;
        }
        return local != null && (local.isCancelled() ? local.cancelledAtMillis > settledByMillis : local.effectIssued);
    }
}
