package dev.troth.checker;

import static dev.troth.checker.Check.EFFECTS_MATCH_OUTCOME;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.NOTICES;

import dev.troth.checker.history.Observation;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.protocol.json.Json;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Compares what a client read from an organization's effect feed with that organization's log. Thread-safe. */
final class FeedChecker {
    private final FederationModel federation;
    private final Violations violations;

    /** For each organization whose whole feed was read: the reasons of each pledge's notices. */
    private final Map<String, Map<LocalPledge, Set<NoticeReason>>> completeFeeds = new ConcurrentHashMap<>();

    FeedChecker(FederationModel federation, Violations violations) {
        this.federation = federation;
        this.violations = violations;
    }

    /** Returns the notices that the agent of {@code pledge} got, or null if no client read that whole feed. */
    @Nullable
    Set<NoticeReason> findNotices(String organizationId, LocalPledge pledge) {
        Map<LocalPledge, Set<NoticeReason>> notices = completeFeeds.get(organizationId);
        return notices == null ? null : notices.getOrDefault(pledge, Set.of());
    }

    void check(Observation.EffectFeedRead feed) {
        Set<String> effectIds = new HashSet<>();
        Map<LocalPledge, Set<NoticeReason>> notices = new HashMap<>();
        for (ListEffectsResponse page : feed.pages()) {
            page.getEffectsList().forEach(effect -> checkEffect(effect, effectIds, notices));
            page.getNoticesList().forEach(notice -> checkNotice(feed.organizationId(), notice, notices));
        }
        if (!feed.complete()) {
            return;
        }
        completeFeeds.put(feed.organizationId(), notices);
        OrganizationModel organization = federation.organizations().get(feed.organizationId());
        long loggedCount = organization == null ? 0 : organization.effects.effectCount;
        if (effectIds.size() != loggedCount) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "the feed of %s has %d effects, but its log has %d",
                    feed.organizationId(),
                    effectIds.size(),
                    loggedCount);
        }
        for (LocalPledge pledge : organization == null ? Set.<LocalPledge>of() : organization.effects.notified) {
            Set<NoticeReason> delivered = notices.getOrDefault(pledge, Set.of());
            pledge.notices.forEach((reason, required) -> {
                if (required && !delivered.contains(reason)) {
                    violations.add(
                            NOTICES,
                            "the feed of %s lacks %s for number %d of %s",
                            feed.organizationId(),
                            reason,
                            pledge.number,
                            pledge.roundId);
                }
            });
        }
    }

    private void checkEffect(Effect effect, Set<String> effectIds, Map<LocalPledge, Set<NoticeReason>> notices) {
        LocalPledge local = federation.findLocalPledge(effect.getPledgeId());
        if (!effectIds.add(effect.getId())) {
            violations.add(EXACTLY_ONCE, "the feed delivered effect %s twice", effect.getId());
        } else if (local == null
                || !local.effectIssued
                || local.effectLate != effect.getLate()
                || !effect.getId().equals(effect.getPledgeId())
                || !local.isCommittedAs(
                        effect.getRoundId(), effect.getResource(), effect.getKw(), effect.getWindow())) {
            violations.add(EFFECTS_MATCH_OUTCOME, "the feed's effect %s differs from the log", effect.getId());
        } else if (notices.containsKey(local)) {
            violations.add(NOTICES, "the feed delivered effect %s after its notice", effect.getId());
        }
    }

    private void checkNotice(String organizationId, EffectNotice notice, Map<LocalPledge, Set<NoticeReason>> notices) {
        LocalPledge local = federation.findLocalPledge(notice.getEffectId());
        Participation round = federation.findParticipation(organizationId, notice.getRoundId());
        if (local == null || round == null || round.outcome == null || !local.notices.containsKey(notice.getReason())) {
            violations.add(NOTICES, "the feed's %s for %s has no cause", notice.getReason(), notice.getEffectId());
            return;
        }
        if (!notices.computeIfAbsent(local, _ -> EnumSet.noneOf(NoticeReason.class))
                .add(notice.getReason())) {
            violations.add(
                    EXACTLY_ONCE, "the feed delivered %s for %s twice", notice.getReason(), notice.getEffectId());
        }
        boolean heard = round.remainingAmountsKw.contains(notice.getRemainingKw());
        boolean remainderAgrees = switch (notice.getReason()) {
            // An owner that finds the loss itself states an upper bound, which the home's Notice must not exceed.
            case NOTICE_REASON_CONDITION_LOST ->
                heard
                        || (local.withheldAtMillis != 0
                                && notice.getRemainingKw() <= round.outcome.getCommittedKw()
                                && (local.lostHeight == 0
                                        || notice.getRemainingKw() >= round.remainingAmountsKw.getLast()));
            case NOTICE_REASON_TARGET_LOST -> heard && notice.getRemainingKw() < notice.getTargetKw();
            default -> heard || notice.getRemainingKw() == round.outcome.getCommittedKw();
        };
        if (!remainderAgrees
                || notice.getIssued() != local.effectIssued
                || notice.getTargetKw() != round.terms.getTargetKw()
                || !local.isCommittedAs(
                        notice.getRoundId(), notice.getResource(), notice.getKw(), notice.getWindow())) {
            violations.add(NOTICES, "the feed's notice %s differs from the log", Json.print(notice));
        }
    }
}
