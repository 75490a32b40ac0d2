package dev.troth.checker;

import static dev.troth.checker.Check.DECLINES;
import static dev.troth.checker.Check.DEFERRED_EFFECTS;
import static dev.troth.checker.Check.EFFECTS_MATCH_OUTCOME;
import static dev.troth.checker.Check.EXACTLY_ONCE;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;

import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Notice;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Follows what one organization tells its agents, and derives the notices that its feed must hold. A notice is
 * optional only if the block that calls for it also holds an event that makes it unnecessary.
 */
final class EffectModel {
    private final Map<String, Participation> participations;
    private final Violations violations;

    /** The rounds in which the current block issued an effect or delivered a Notice. */
    private final Set<Participation> changedRounds = new HashSet<>();

    EffectModel(Map<String, Participation> participations, Violations violations) {
        this.participations = participations;
        this.violations = violations;
    }

    void applyResolved(LocalPledge pledge, BlockContext block) {
        Participation round = participations.get(pledge.roundId);
        if (round != null && pledge.isCommitted()) {
            round.committed = Compaction.append(round.committed, pledge);
            if (pledge.deferred && !round.abandonedBy.isEmpty()) {
                round.updateWarningReasons(block);
            }
            if (pledge.isCancelled()) {
                pledge.addNotice(NOTICE_REASON_DECLINED, block.getHeight());
            }
        }
    }

    void applyIssued(String pledgeId, LocalPledge pledge, EffectIssued effect, BlockContext block) {
        if (pledge.effectIssued) {
            violations.add(EXACTLY_ONCE, "the effect of %s was issued twice", pledgeId);
        }
        pledge.effectIssued = true;
        pledge.checkedEffectHeight = block.getVersion().includesVersion3() ? block.getHeight() : 0;
        pledge.effectLate = effect.getLate();
        pledge.effectHeight = block.getHeight();
        pledge.effectMillis = block.getTimeMillis();
        boolean late = block.getTimeMillis() > pledge.window.getStartMillis();
        if (!pledge.isCommitted() || effect.getKw() != pledge.committedKw || effect.getLate() != late) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "%s is %s with %d kW (late=%b), but its effect has %d kW (late=%b)",
                    pledgeId,
                    pledge.disposition,
                    pledge.committedKw,
                    late,
                    effect.getKw(),
                    effect.getLate());
        }
        if (!isDue(pledge, block)) {
            violations.add(DEFERRED_EFFECTS, "the deferred effect of %s was issued without Activate", pledgeId);
        }
        if (pledge.isCancelled() || pledge.lostHeight != 0 || pledge.withheldAtMillis != 0) {
            violations.add(DECLINES, "the effect of %s was issued after it was cancelled", pledgeId);
        }
        if (block.getVersion().includesVersion2() && block.getTimeMillis() >= pledge.window.getEndMillis()) {
            violations.add(EXPIRY, "the effect of %s was issued after its window had ended", pledgeId);
        }
        Participation round = participations.get(pledge.roundId);
        if (round != null && block.getTimeMillis() >= round.standDownMillis) {
            violations.add(Check.STAND_DOWN, "the effect of %s was issued after its round had stood down", pledgeId);
        }
        if (round != null && (pledge.retained || !round.abandonedBy.isEmpty())) {
            round.updateWarningReasons(block);
        }
        if (round != null && round.missesTarget(pledge)) {
            changedRounds.add(round);
        }
    }

    void applyResponse(String pledgeId, LocalPledge pledge, EffectResponse response, BlockContext block) {
        boolean version2 = block.getVersion().includesVersion2();
        if (pledge.isCancelled()) {
            violations.add(DECLINES, "%s got a response after %s, which is final", pledgeId, pledge.effectResponse);
        }
        if (response == EFFECT_RESPONSE_EXPIRED) {
            if (!version2
                    || !pledge.isCommitted()
                    || pledge.effectIssued
                    || !isDue(pledge, block)
                    || block.getTimeMillis() < pledge.window.getEndMillis()) {
                violations.add(EXPIRY, "the effect of %s expired, but was not due after its window", pledgeId);
            }
        } else if (!pledge.effectIssued
                && !(response == EFFECT_RESPONSE_DECLINED && version2 && canDeclineUnissued(pledge, block))) {
            violations.add(DECLINES, "%s got %s in a state that does not allow it", pledgeId, response);
        }
        pledge.effectResponse = response;
        if (pledge.isCancelled()) {
            pledge.cancelledHeight = block.getHeight();
            pledge.cancelledAtMillis = block.getTimeMillis();
            if (version2 && pledge.isCommitted()) {
                pledge.addNotice(
                        response == EFFECT_RESPONSE_EXPIRED ? NOTICE_REASON_EXPIRED : NOTICE_REASON_DECLINED,
                        block.getHeight());
            }
        }
    }

    /** From version 3 on, an owner can find a loss before its home's Notice, which must then agree. */
    void applyConditionLost(LocalPledge pledge, BlockContext block) {
        if (pledge.invalidatedHeight == 0) {
            pledge.invalidatedHeight = block.getHeight();
        }
        if (block.getVersion().includesVersion3() && !pledge.isCancelled()) {
            pledge.ownLossHeight = pledge.effectIssued ? block.getHeight() : 0;
            pledge.withheldAtMillis = block.getTimeMillis();
            pledge.addNotice(NOTICE_REASON_CONDITION_LOST, block.getHeight());
        }
    }

    /** Call it after the events of each version 2 block. */
    void endBlock(BlockContext block) {
        for (Message message : block.listReceived()) {
            if (message.body().hasNotice()) {
                Participation round = participations.get(
                        Identifiers.join(message.peerId(), message.body().getRoundName()));
                if (round != null) {
                    applyNotice(round, message.body().getNotice(), block.getHeight());
                }
            }
        }
        for (Participation round : changedRounds) {
            for (LocalPledge pledge : round.committed) {
                if (pledge.effectIssued && round.missesTarget(pledge)) {
                    addNotice(
                            pledge,
                            NOTICE_REASON_TARGET_LOST,
                            block.getHeight(),
                            pledge.cancelledHeight,
                            pledge.lostHeight,
                            pledge.ownLossHeight);
                }
            }
        }
        changedRounds.clear();
    }

    private void applyNotice(Participation round, Notice notice, long height) {
        round.remainingAmountsKw = Compaction.append(round.remainingAmountsKw, notice.getRemainingKw());
        if (notice.getIntervalRemainingKwCount() > 0) {
            round.remainingIntervalKw =
                    Compaction.append(round.remainingIntervalKw, notice.getIntervalRemainingKwList());
        }
        changedRounds.add(round);
        Set<Integer> lostNumbers = new HashSet<>(notice.getLostNumbersList());
        for (LocalPledge pledge : round.committed) {
            if (round.terms.getStandbyKw() != 0 && round.missesTarget(pledge)) {
                // A later Notice of this block may restore the target.
                pledge.addNotice(NOTICE_REASON_TARGET_LOST, LocalPledge.OPTIONAL_HEIGHT);
            }
            if (lostNumbers.contains(pledge.number)) {
                pledge.lostHeight = height;
                // A block executes its messages first, so this Notice caused the event.
                if (pledge.ownLossHeight == height) {
                    pledge.ownLossHeight = 0;
                    pledge.withheldAtMillis = 0;
                }
                addNotice(pledge, NOTICE_REASON_CONDITION_LOST, height, pledge.cancelledHeight);
            }
        }
    }

    /** Each of {@code supersedingHeights} is that of an event that makes the notice unnecessary, or 0. */
    private void addNotice(LocalPledge pledge, NoticeReason reason, long height, long... supersedingHeights) {
        if (LongStream.of(supersedingHeights).allMatch(other -> other == 0)) {
            pledge.addNotice(reason, height);
        } else if (LongStream.of(supersedingHeights).allMatch(other -> other == 0 || other == height)) {
            pledge.addNotice(reason, LocalPledge.OPTIONAL_HEIGHT);
        }
    }

    private boolean canDeclineUnissued(LocalPledge pledge, BlockContext block) {
        Participation round = participations.get(pledge.roundId);
        if (round == null || round.outcome != null) {
            return pledge.isCommitted() || pledge.disposition == Disposition.DISPOSITION_STANDBY;
        }
        boolean isPending = pledge.status == PLEDGE_STATUS_PENDING || pledge.changePending;
        return round.version.includesVersion2()
                && (isPending ? block.getVersion().includesVersion3() : pledge.status == PLEDGE_STATUS_ACCEPTED)
                && (round.closed || pledge.changeRefused || block.getTimeMillis() >= round.terms.getDeadlineMillis());
    }

    private static boolean isDue(LocalPledge pledge, BlockContext block) {
        return !pledge.deferred || block.delivers(StreamMessage.KindCase.ACTIVATE, pledge);
    }
}
