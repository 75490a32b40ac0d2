/*
 * A finalized round with standby, from its outcome on: ContingencyRules at the home, and ContingencyMessages and
 * DeclineTimers at two owners. Pledges 0 and 1 are committed, and 2 and 3 are on standby, in merit order. Pledge 1 needs
 * the whole target. Each pledge has a resource of exactly its size, which a rival round takes as soon as it is free.
 */
#include "configuration.pml"

mtype = {
    NO_BUG, OWNER_TIMER_RELEASES, CALL_KEEPS_CALLABLE, CALL_IGNORES_DECLINE, NOTICE_PRECEDES_CALL, OWNER_INFERS_TOTAL,
    SILENCE_FREES_MAXIMUM, CALL_OUTLIVES_STAND_DOWN, TIMEOUT_NOT_SENT, NO_RELEASE, SILENCE_CALLS_NOTHING,
    ALL_PROPERTIES, NO_DOUBLE_COUNT, SOUND_EFFECT, NO_NEEDLESS_NOTICE, BOUNDED_CALL, COMPLETE_STAND_DOWN,
    COMPLETE_EFFECTS, NO_LEAKED_HOLD, PROMPT_CALL,
    DECLINED, ACKNOWLEDGED, CALL, RELEASE, NOTICE, STAND_DOWN, TIMED_OUT
};

#define CHECK(property, condition) assert((PROPERTY != ALL_PROPERTIES && PROPERTY != property) || (condition))
#define BIT(index) (1 << (index))
#define TARGET_KW 3
#define DEPENDENT BIT(1)
#define SUM_KW(set) (2 * ((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + 2 * (((set) >> 3) & 1))
#define SOLVE(set) (SUM_KW(set) >= TARGET_KW -> (set) : (set) & ~DEPENDENT)
#define OWNED_BY(owner) ((owner) == 0 -> FIRST_OWNER_PLEDGES : 15 & ~FIRST_OWNER_PLEDGES)

chan toHome[2] = [6] of { mtype, byte };
chan toOwner[2] = [8] of { mtype, byte };

/* The home's sets of pledges. */
byte committed = 3, callable = 12, awaited = 3, homeDeclined, homeLost, silent;
bool noticeDue, homeStoodDown, pastLimit, mayCancel = true;
bool endOrdered;

/* The owners' sets of pledges, and their sets of owners. */
byte issued = 3, ownerCommitted = 3, held = 12, consumed = 3, declined, acknowledged, lost, takenByRival;
byte informedOwners, stoodDownOwners, declineCount;

hidden byte live, expected, call, amounts, changed;

inline sendToOwners(kind, pledges) {
    if :: (pledges) & OWNED_BY(0) -> toOwner[0] ! kind, (pledges) & OWNED_BY(0) :: else fi;
    if :: (pledges) & OWNED_BY(1) -> toOwner[1] ! kind, (pledges) & OWNED_BY(1) :: else fi
}

inline addToCall(pledge) {
    amounts = (BUG == SILENCE_FREES_MAXIMUM -> expected : live) | call | BIT(pledge);
    changed = expected | call;
    if
    :: (callable & BIT(pledge)) && SUM_KW(changed) < TARGET_KW && SUM_KW(amounts) <= MAX_KW -> call = call | BIT(pledge)
    :: else
    fi
}

inline sendNotice() {
    live = committed & ~homeDeclined & ~homeLost;
    changed = live & ~SOLVE(live);
    homeLost = homeLost | changed;
    awaited = awaited & ~changed;
    amounts = (live & ~silent) | (pastLimit || homeStoodDown -> 0 : callable);
    CHECK(NO_NEEDLESS_NOTICE, !changed || SUM_KW(amounts) < TARGET_KW || SUM_KW(live | callable) > MAX_KW);
    sendToOwners(NOTICE, changed)
}

inline evaluateRound() {
    if :: BUG == NOTICE_PRECEDES_CALL -> sendNotice() :: else fi;
    live = committed & ~homeDeclined & ~homeLost;
    expected = (BUG == SILENCE_CALLS_NOTHING -> live : live & ~silent);
    call = 0;
    if :: !pastLimit && !homeStoodDown -> addToCall(2); addToCall(3) :: else fi;
    amounts = live | call;
    amounts = SOLVE(amounts);
    if
    :: noticeDue && mayCancel && !homeStoodDown && SUM_KW(amounts) < REQUIRED_KW ->
        homeStoodDown = true;
        endOrdered = true;
        sendToOwners(STAND_DOWN, 15)
    :: else ->
        CHECK(NO_DOUBLE_COUNT, !(committed & call));
        CHECK(BOUNDED_CALL, SUM_KW(amounts) <= MAX_KW);
        committed = committed | call;
        awaited = awaited | call;
        if :: BUG != CALL_KEEPS_CALLABLE -> callable = callable & ~call :: else fi;
        sendToOwners(CALL, call)
    fi;
    if
    :: (pastLimit || homeStoodDown) && BUG != NO_RELEASE -> sendToOwners(RELEASE, callable); callable = 0
    :: else
    fi;
    sendNotice();
    noticeDue = false
}

inline declinePledges(owner, pledges) {
    changed = (pledges) & OWNED_BY(owner) & ~declined;
    declined = declined | changed;
    consumed = consumed | (held & changed);
    held = held & ~changed;
    if :: changed -> toHome[owner] ! DECLINED, changed :: else fi
}

inline receiveFromHome(owner) {
    toOwner[owner] ? kind, pledges;
    if
    :: kind == CALL ->
        ownerCommitted = ownerCommitted | pledges;
        consumed = consumed | pledges;
        held = held & ~pledges;
        if :: (stoodDownOwners & BIT(owner)) && BUG != CALL_OUTLIVES_STAND_DOWN -> declinePledges(owner, pledges) :: else fi;
        changed = (BUG == CALL_IGNORES_DECLINE -> pledges : pledges & ~declined);
        CHECK(SOUND_EFFECT, !(changed & (issued | declined)));
        issued = issued | changed
    :: kind == RELEASE -> held = held & ~pledges
    :: kind == NOTICE -> lost = lost | pledges
    :: kind == STAND_DOWN -> informedOwners = informedOwners | BIT(owner)
    :: kind == TIMED_OUT -> declinePledges(owner, pledges)
    fi;
    kind = 0;
    pledges = 0
}

inline receiveFromOwner(owner) {
    toHome[owner] ? kind, pledges;
    awaited = awaited & ~pledges;
    silent = silent & ~pledges;
    if
    :: kind == DECLINED ->
        noticeDue = (pledges & committed & ~homeDeclined) != 0;
        homeDeclined = homeDeclined | pledges;
        callable = callable & ~pledges
    :: else
    fi;
    kind = 0;
    pledges = 0;
    evaluateRound()
}

inline declineByAgent(pledge) {
    declineCount++;
    if
    :: BUG == OWNER_INFERS_TOTAL && pledge == 0 -> lost = lost | DEPENDENT
    :: else
    fi;
    declinePledges((FIRST_OWNER_PLEDGES & BIT(pledge) -> 0 : 1), BIT(pledge))
}

inline acknowledgeEffect(pledge) {
    acknowledged = acknowledged | BIT(pledge);
    toHome[(FIRST_OWNER_PLEDGES & BIT(pledge) -> 0 : 1)] ! ACKNOWLEDGED, BIT(pledge)
}

#define CAN_DECLINE(pledge) (declineCount < MAX_DECLINE_COUNT && ((ownerCommitted | held) & ~declined & BIT(pledge)))
#define CAN_ACKNOWLEDGE(pledge) (issued & ~declined & ~acknowledged & BIT(pledge))
#define AGENT_STEPS(pledge) \
    :: d_step { CAN_DECLINE(pledge) -> declineByAgent(pledge) } \
    :: d_step { CAN_ACKNOWLEDGE(pledge) -> acknowledgeEffect(pledge) }
#define OWNER_STEPS(owner) \
    :: d_step { len(toOwner[owner]) > 0 -> receiveFromHome(owner) } \
    :: d_step { len(toHome[owner]) > 0 -> receiveFromOwner(owner) } \
    :: d_step { informedOwners & ~stoodDownOwners & BIT(owner) -> \
        stoodDownOwners = stoodDownOwners | BIT(owner); declinePledges(owner, ownerCommitted) }
#define IS_QUIESCENT \
    (len(toOwner[0]) + len(toOwner[1]) + len(toHome[0]) + len(toHome[1]) == 0 && informedOwners == stoodDownOwners)

init {
    mtype kind;
    byte pledges;
    do
    AGENT_STEPS(0)
    AGENT_STEPS(1)
    AGENT_STEPS(2)
    AGENT_STEPS(3)
    OWNER_STEPS(0)
    OWNER_STEPS(1)
    :: d_step { 15 & ~(held | consumed | takenByRival) -> takenByRival = 15 & ~(held | consumed) | takenByRival }
    :: d_step { BUG == OWNER_TIMER_RELEASES && held -> held = 0 }
    :: d_step { awaited && (callable || HAS_ACKNOWLEDGE_WITHIN) ->
        if
        :: HAS_ACKNOWLEDGE_WITHIN && mayCancel ->
            homeDeclined = homeDeclined | awaited;
            noticeDue = true;
            if :: BUG != TIMEOUT_NOT_SENT -> sendToOwners(TIMED_OUT, awaited) :: else fi
        :: else -> silent = silent | awaited
        fi;
        awaited = 0;
        evaluateRound() }
    /* An operator's order can name a later time, so calls continue until the limit. */
    :: d_step { !endOrdered && !pastLimit -> endOrdered = true; sendToOwners(STAND_DOWN, 15) }
    :: d_step { mayCancel && (REQUIRED_KW > 0 || HAS_ACKNOWLEDGE_WITHIN) -> mayCancel = false }
    :: d_step { !pastLimit -> pastLimit = true; mayCancel = false; evaluateRound() }
    :: d_step { IS_QUIESCENT ->
        live = issued & ~declined & ~lost;
        expected = live & ~silent;
        CHECK(NO_DOUBLE_COUNT, !(takenByRival & committed));
        CHECK(COMPLETE_STAND_DOWN, !endOrdered || !live);
        CHECK(COMPLETE_EFFECTS, live == (committed & ~homeDeclined & ~homeLost) && live == SOLVE(live));
        CHECK(NO_LEAKED_HOLD, !pastLimit || !held);
        CHECK(PROMPT_CALL, !callable || pastLimit || SUM_KW(expected) >= TARGET_KW || SUM_KW(live | callable) > MAX_KW) };
        break
    od
}
