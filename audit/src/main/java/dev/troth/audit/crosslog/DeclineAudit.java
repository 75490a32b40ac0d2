package dev.troth.audit.crosslog;

import dev.troth.audit.crosslog.OrganizationLog.LocalPledge;
import dev.troth.core.rules.Feature;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the declines, notices and settlements of one home's version 2 rounds with its participants' logs. */
record DeclineAudit(Map<String, AuditedLog> logs, AuditedLog home, List<Violation> violations) {
    void checkRounds() {
        home.log().homeRounds.forEach((roundId, round) -> {
            if (round.rules.has(Feature.ANNOUNCED_DECLINES) && !round.decisions.isEmpty()) {
                round.decisions
                        .getFirst()
                        .pledges()
                        .keySet()
                        .forEach(pledgeId -> checkPledge(roundId, round, pledgeId));
                round.audience.forEach(memberId -> checkNotices(roundId, round, memberId));
            }
        });
    }

    private void checkPledge(String roundId, HomeRound round, String pledgeId) {
        HomeRound.Decision decision = round.decisions.getFirst();
        boolean committed =
                Objects.requireNonNull(decision.pledges().get(pledgeId)).committedKw() > 0;
        Long reportHeight = round.cancellationHeights.get(pledgeId);
        if (committed && reportHeight != null) {
            // The decline of a replaced pledge applies to its replacement.
            long declineHeight = round.cancellationHeights.getOrDefault(round.replacedIds.get(pledgeId), reportHeight);
            long firstHeight = round.timeoutHeights.getOrDefault(pledgeId, Math.max(declineHeight, decision.height()));
            Long lastHeight = round.noticeDueHeights.ceiling(firstHeight);
            if (lastHeight != null
                    && round.notices.stream()
                            .noneMatch(notice -> notice.height() >= firstHeight && notice.height() <= lastHeight)) {
                report("round " + roundId + " sent no notice for declined pledge " + pledgeId);
            }
        }
        String ownerId = Identifiers.getOrganizationId(pledgeId);
        AuditedLog owner = logs.get(ownerId);
        LocalPledge pledge = owner == null ? null : owner.log().pledges.get(pledgeId);
        if (owner == null || pledge == null || home.isAheadOf(owner) || home.isDisconnectedFrom(owner)) {
            return;
        }
        boolean reported = pledge.reportedHeight != 0 && pledge.reportedHeight <= home.getReceivedHeight(ownerId);
        if (reported != (reportHeight != null)) {
            report("only one of round " + roundId + " and its owner has logged a decline of pledge " + pledgeId);
        }
        if (round.settled
                && committed
                && pledge.issuedKw == 0
                && !reported
                && round.notices.stream()
                        .noneMatch(notice -> notice.lostPledgeIds().contains(pledgeId))) {
            violations.add(new Violation(
                    Promise.ATOMIC_EFFECTS,
                    "round " + roundId + " is settled, and the effect of pledge " + pledgeId
                            + " is neither issued nor cancelled"));
        }
    }

    private void checkNotices(String roundId, HomeRound round, String memberId) {
        AuditedLog member = logs.get(memberId);
        if (member == null || member.isAheadOf(home) || member.isDisconnectedFrom(home)) {
            return;
        }
        long receivedHeight = member.getReceivedHeight(home.log().organizationId);
        List<HomeRound.SentNotice> received = round.notices.stream()
                .filter(notice -> notice.height() <= receivedHeight)
                .toList();
        if (!received.stream()
                .map(HomeRound.SentNotice::remainingKw)
                .toList()
                .equals(member.log().noticeAmountsKw.getOrDefault(roundId, List.of()))) {
            report(memberId + " applied other notices of round " + roundId + " than it received");
        }
        for (HomeRound.SentNotice notice : received) {
            for (String pledgeId : notice.lostPledgeIds()) {
                LocalPledge pledge = member.log().pledges.get(pledgeId);
                if (pledge != null && !pledge.conditionLost && pledge.cancelledHeight == 0) {
                    report("pledge " + pledgeId + " has lost its condition, and its owner's log lacks that");
                }
            }
        }
    }

    private void report(String description) {
        violations.add(new Violation(Promise.ANNOUNCED_DECLINES, description));
    }
}
