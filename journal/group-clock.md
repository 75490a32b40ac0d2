# Block time from a majority of clocks

## Problem

Deadlines are judged by block time, which never decreases. One leader whose clock steps forward by hours would close every
round, and could not be undone.

## Options (reasoning; only the last was built)

| Option | Weakness |
| --- | --- |
| Followers reject a block whose time is far from theirs | Raft has no way to reject a proposal, and a wrong follower would reject good ones. |
| The median of the members' clocks | With 2 of 3 running it is undefined, so one dead replica and one wrong clock stop time. |
| Each replica ignores steps of its own clock | It cannot follow a correction, and a restart accepts a wrong clock. |
| Among the clocks that a majority bounds, take the nearest to the previous result | Chosen. With all members it is the median. With a bare majority, the monotonic clock shows which one stepped. |

A replica that has just started has no previous result, and takes another member's. If nobody has one and the clocks
disagree, there is no time and no block: a wrong guess could not be taken back.

A sample is an interval, because the other clock was read somewhere within the round trip. The estimate is the point of
that interval nearest to the replica's own time, so a delayed reply does not appear as skew, as it would with the midpoint.

## Evidence and limits

`GroupClockTest` steps one clock by 5 hours either way in groups of 3, 4 and 5, with up to a minority dead. Every
replica's result stays within 25 ms of the true time. With only a bare majority running, a clock that drifts in steps of
under 1 s is still followed by its own replica, because nothing says which clock is right.

## Samples of different ages

A review found a hole. A sample stays usable for 10 s, so the last sample of a replica whose clock was wrong, and which was
then corrected and switched off, formed a majority with a second clock that stepped 5 s later. Only one clock was wrong at
any instant, and `ignoresTwoClocksThatAreWrongOneAfterTheOther` showed the group's time 5 hours off.

A shorter lifetime for samples would only narrow that interval (reasoning). The result now steps by more than 1 s only on
the replies to a single request. A real step of the majority is followed at the next request, within 1 s.

## Steps in opposite directions

The promise check's fault injector stepped two of three clocks by mistake, one by +1 h and one by -3 h, and block time jumped
by 1 h although the median was right. With two of the three samples in, both were candidates, and the nearer one won. Two wrong
clocks are outside the fault model, but the manual says that the time steps only when a majority shows the step.

The time now stays on the monotonic clock while there are candidates on both sides of it.
`ignoresTwoClocksThatStepInOppositeDirections` fails without that.

## Behavior in release 0.4.0

Each replica keeps an estimate of the time, which advances by its boot clock (`CLOCK_BOOTTIME`, which counts a suspension). It samples the
members' wall clocks every second, and the leader every 250 ms. The estimate moves only if a majority of the clocks in one round of samples are
ahead of it, or behind it. So a wall clock that steps or drifts neither moves nor stops block time, even with only 2 of 3 replicas running, and
neither do clocks that are wrong one after the other. A replica more than 1 s from the estimate is an outlier.

A boot clock can jump or stand still too. A leader can also have lost its majority unnoticed.
It therefore samples the clocks once more for each block, after it has taken the inputs. It proposes the block when a majority agrees with its time to within 1 s, which
adds one round trip.

| Event | Reaction |
| --- | --- |
| A sample takes over 2 s plus 4 of the link's round trips | It is discarded |
| A request takes over 1 s to reach a member whose reply confirms the block | The block's time is that member's reading less 1 s, which is later than the arrival of its inputs |
| A wall clock has just moved ahead, and the first replies cannot tell a step from a pause | The leader waits up to 2 s for the other connected members |
| For about 4 s, no confirmation has taken under 2 s | The replica is no successor, until its samples have been prompt for 3 s. A leader hands over after 8 s, if a successor exists |

Where the running clocks cannot decide, the group proposes nothing until another replica starts or the wrong wall clock is corrected.
With 2 of 3 running, that is so if one of them starts while the two wall clocks disagree, or if the wall and boot clocks of one
jump or stand still together for over 1 s.
