package dev.troth.checker;

import static dev.troth.checker.Check.EFFECTS_MATCH_OUTCOME;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.NOTICES;
import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;

import dev.troth.checker.LocalPledge.FeedWarning;
import dev.troth.checker.history.Observation;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Warning;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares what a client read from an organization's effect feed with that organization's log. Thread-safe. */
final class FeedChecker {
    private static final int MAX_LISTED_ORGANIZATION_COUNT = 8;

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
        Map<LocalPledge, List<FeedWarning>> warnings = new HashMap<>();
        for (ListEffectsResponse page : feed.pages()) {
            page.getEffectsList().forEach(effect -> checkEffect(effect, effectIds, notices));
            page.getNoticesList().forEach(notice -> checkNotice(feed.organizationId(), notice, notices));
        }
        feed.pages().stream()
                .flatMap(page -> page.getWarningsList().stream())
                .forEach(warning -> checkWarning(feed.organizationId(), warning, warnings));
        OrganizationModel organization = federation.organizations().get(feed.organizationId());
        if (feed.completeHeight() == 0 || organization == null) {
            return;
        }
        completeFeeds.put(feed.organizationId(), notices);
        List<LocalPledge> pledges = federation.listPledges(organization);
        if (feed.includesWarnings()) {
            pledges.forEach(pledge -> checkWarningOrder(feed, pledge, warnings.getOrDefault(pledge, List.of())));
        }
        Predicate<@Nullable LocalPledge> isDue =
                pledge -> pledge != null && pledge.effectIssued && pledge.effectHeight <= feed.completeHeight();
        long loggedCount = pledges.stream().filter(isDue).count();
        long deliveredCount = effectIds.stream()
                .filter(id -> isDue.test(federation.findLocalPledge(id)))
                .count();
        if (deliveredCount != loggedCount) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "the feed of %s has %d effects, but its log has %d",
                    feed.organizationId(),
                    deliveredCount,
                    loggedCount);
        }
        for (LocalPledge pledge : pledges) {
            Set<NoticeReason> delivered = notices.getOrDefault(pledge, Set.of());
            pledge.notices.forEach((reason, requiredHeight) -> {
                if (requiredHeight <= feed.completeHeight() && !delivered.contains(reason)) {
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
        Participation round =
                federation.findParticipation(Identifiers.getOrganizationId(effect.getPledgeId()), effect.getRoundId());
        boolean hasPrice = round != null && round.version.includesVersion4();
        if (!effectIds.add(effect.getId())) {
            violations.add(EXACTLY_ONCE, "the feed delivered effect %s twice", effect.getId());
        } else if (local == null
                || !local.effectIssued
                || local.effectLate != effect.getLate()
                || effect.getPricePerMwh() != (hasPrice ? local.pricePerMwh : 0)
                || !effect.getId().equals(effect.getPledgeId())
                || !local.isCommittedAs(
                        effect.getRoundId(), effect.getResource(), effect.getKw(), effect.getWindow())) {
            violations.add(EFFECTS_MATCH_OUTCOME, "the feed's effect %s differs from the log", effect.getId());
        } else if (notices.containsKey(local)) {
            violations.add(NOTICES, "the feed delivered effect %s after its notice", effect.getId());
        }
    }

    /** Adds the warning to {@code changes} if it is a change. */
    private void checkWarning(
            String organizationId, EffectWarning warning, Map<LocalPledge, List<FeedWarning>> changes) {
        LocalPledge local = federation.findLocalPledge(warning.getEffectId());
        Participation round = federation.findParticipation(organizationId, warning.getRoundId());
        var entry = new FeedWarning(warning.getReason(), warning.getStandDownAtMillis());
        if (local == null
                || round == null
                || local.warningChanges.stream()
                        .noneMatch(change -> change.warning().equals(entry))
                || round.streamIntervalsWithTarget(local.window, warning.getTargetKw())
                        .findAny()
                        .isEmpty()
                || !local.isCommittedAs(
                        warning.getRoundId(), warning.getResource(), warning.getKw(), warning.getWindow())
                || !hasLoggedTotals(warning, round)) {
            violations.add(WARNINGS, "the feed's warning %s differs from the log", Json.print(warning));
            return;
        }
        List<FeedWarning> earlier = changes.computeIfAbsent(local, _ -> new ArrayList<>(1));
        if (earlier.isEmpty() || !earlier.getLast().equals(entry)) {
            earlier.add(entry);
        }
    }

    private static boolean hasLoggedTotals(EffectWarning warning, Participation round) {
        if (warning.getReason() == WarningReason.WARNING_REASON_PARTLY_ABANDONED) {
            return warning.getUnconfirmedOrganizationsCount() > 0
                    && round.abandonedBy.containsAll(warning.getUnconfirmedOrganizationsList());
        }
        return warning.hasAssuredKw()
                ? round.feedTotals.stream().anyMatch(totals -> hasTotals(round, warning, totals))
                : warning.getUnconfirmedOrganizationsCount() == 0;
    }

    private static boolean hasTotals(Participation round, EffectWarning entry, Warning totals) {
        return entry.getUnconfirmedOrganizationsList()
                        .equals(totals.getUnconfirmedOrganizationsList().stream()
                                .limit(MAX_LISTED_ORGANIZATION_COUNT)
                                .toList())
                && (round.terms.hasIntervals()
                        ? round.statesWorstInterval(
                                entry.getWindow(),
                                entry.getAssuredKw(),
                                entry.getTargetKw(),
                                totals.getIntervalAssuredKwList())
                        : entry.getAssuredKw() == totals.getAssuredKw());
    }

    private void checkWarningOrder(Observation.EffectFeedRead feed, LocalPledge pledge, List<FeedWarning> delivered) {
        long dueCount = pledge.warningChanges.stream()
                .filter(change -> change.height() <= feed.completeHeight())
                .count();
        List<FeedWarning> expected = pledge.warningChanges.stream()
                .limit(Math.max(dueCount, delivered.size()))
                .map(LocalPledge.WarningChange::warning)
                .toList();
        if (!delivered.equals(expected)) {
            violations.add(
                    WARNINGS,
                    "the feed of %s has the warnings %s for number %d of %s, expected %s",
                    feed.organizationId(),
                    delivered,
                    pledge.number,
                    pledge.roundId,
                    expected);
        }
    }

    /** Returns the most that can remain of the round once {@code noticed} has {@code notice}, in the interval that it states. */
    private long computeRemainingKw(Participation participation, LocalPledge noticed, EffectNotice notice) {
        RoundModel round = federation.findRound(participation.roundId);
        if (round == null) {
            return 0;
        }
        long height = noticed.notices.getOrDefault(notice.getReason(), LocalPledge.OPTIONAL_HEIGHT);
        Set<Integer> endedNumbers = participation.committed.stream()
                .filter(pledge -> pledge.equals(noticed)
                        || (height != LocalPledge.OPTIONAL_HEIGHT && pledge.hasEndedBy(height - 1)))
                .map(pledge -> pledge.number)
                .collect(Collectors.toSet());
        RoundSolver solver = round.getSolver();
        BitSet holding = solver.solveCalled(pledge -> !endedNumbers.contains(pledge.number));
        if (!round.terms.hasIntervals()) {
            return solver.sumCalledKw(holding);
        }
        return participation
                .streamIntervalsWithTarget(noticed.window, notice.getTargetKw())
                .mapToLong(solver.listIntervalKw(holding)::get)
                .max()
                .orElse(0);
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
        boolean heard = round.terms.hasIntervals()
                ? round.remainingIntervalKw.stream()
                        .anyMatch(intervalKw -> round.statesWorstInterval(
                                local.window, notice.getRemainingKw(), notice.getTargetKw(), intervalKw))
                : round.remainingAmountsKw.contains(notice.getRemainingKw());
        boolean statesLowerBound =
                round.version.includesVersion4() && notice.getReason() != NoticeReason.NOTICE_REASON_TARGET_LOST;
        boolean remainderAgrees = statesLowerBound
                ? (heard && local.lostHeight != 0 && notice.getReason() == NoticeReason.NOTICE_REASON_CONDITION_LOST)
                        || notice.getRemainingKw() <= computeRemainingKw(round, local, notice)
                : switch (notice.getReason()) {
                    // An owner that finds the loss itself states an upper bound, which the home's Notice must not
                    // exceed.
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
                || round.streamIntervalsWithTarget(local.window, notice.getTargetKw())
                        .findAny()
                        .isEmpty()
                || !local.isCommittedAs(
                        notice.getRoundId(), notice.getResource(), notice.getKw(), notice.getWindow())) {
            violations.add(NOTICES, "the feed's notice %s differs from the log", Json.print(notice));
        }
    }
}
