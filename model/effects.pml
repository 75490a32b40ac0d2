/* The escrow actor's effects, declines and notices. */

#define MISSES_TARGET(round, organization) (remainingKw[STREAM(round, organization)] < targetKw[round])

inline noticeTargetLost(pledges) {
    CHECK(COMPLETE_NOTICES, (targetLost & (pledges)) == 0);
    targetLost = targetLost | (pledges)
}

/* Effects.addDueEffect, for those of `pledges` that are not declined. */
inline addDueEffects(round, organization, pledges) {
    changed = (pledges) & ~(BUG == DECLINED_EFFECT_ISSUED -> 0 : declined);
    if
    :: (changed & windowEnded) != 0 && BUG != EXPIRED_EFFECT_ISSUED ->
        expired = expired | changed;
        for (current : 0 .. PLEDGE_COUNT - 1) {
            if
            :: HAS(changed, current) && BUG != EXPIRY_NOT_REPORTED ->
                sendMessage(toHome[STREAM(round, organization)], EFFECT_EXPIRED, BIT(current), 0, 0)
            :: else
            fi
        }
    :: else ->
        /* LostConditions.findLost. */
        set = (BUG == OWN_DECLINE_IGNORED -> 0 : declined & pledgesOfOrganization[organization]);
        set = changed & ~declined & ~solve[MEMBERS(round) & ~set];
        conditionLost = conditionLost | set;
        changed = changed & ~set;
        checkIssuedEffects(round, organization, changed);
        effectIssued = effectIssued | changed;
        set = (MISSES_TARGET(round, organization) && BUG != NO_TARGET_LOST_ON_ACTIVATE -> changed : 0);
        noticeTargetLost(set)
    fi
}

/* HomeMessages.decideActivate. */
inline receiveActivate(round, organization) {
    CHECK_MESSAGE(IS_SUBSET(first, activatable & ~(BUG == ACTIVATE_AFTER_DECLINE_REJECTED -> declined : 0)));
    activatable = activatable & ~first;
    addDueEffects(round, organization, first);
    sendMessage(toHome[STREAM(round, organization)], ACTIVATED, first, 0, 0)
}

/* HomeMessages.decideNotice and Effects.addLosses. */
inline receiveNotice(round, organization) {
    CHECK_MESSAGE(second <= remainingKw[STREAM(round, organization)] && IS_SUBSET(first, committed & ~namedByNotice));
    namedByNotice = namedByNotice | first;
    conditionLost = conditionLost | first;
    activatable = activatable & ~first;
    changed = PLEDGES_OF(round, organization) & effectIssued & ~declined & ~conditionLost;
    set = (second < targetKw[round] && !MISSES_TARGET(round, organization) -> changed : 0);
    noticeTargetLost(set);
    remainingKw[STREAM(round, organization)] = second
}

/* Responses.decideResponse. The participant's clock may be ahead, so a decline can precede the home's deadline. */
#define MAY_DECLINE(pledge) \
    HAS(declinable & ~declined & ~expired & (committed | (((accepted & ~withdrawn) | pending) & ~resolved)), pledge)

/* OwnPledge.consumeHold and EscrowMessages.sendReport, for an accepted pledge. */
inline applyDecline(pledge) {
    declined = declined | BIT(pledge);
    consumedByDecline = consumedByDecline | (HAS(firm & ~committed, pledge) || IS_LOCKED(pledge) -> BIT(pledge) : 0);
    endHold(pledge);
    sendMessage(toHome[STREAM(roundOf[pledge], ownerOf[pledge])], EFFECT_DECLINED, BIT(pledge), 0, 0);
    requestLockPass(ownerOf[pledge])
}

/* A pending pledge is reported once it has a number. The pledge that it replaces is declined with it. */
inline declinePledge(pledge) {
    current = (HAS(pending, pledge) -> replaces[pledge] : pledge);
    if
    :: current == pledge || (current != NONE && !HAS(declined | resolved, current)) -> applyDecline(current)
    :: else
    fi;
    declined = declined | BIT(pledge)
}
