# An answer depended on whether a due timer had fired

**Found by** a model that tested dispatch on real processes, and one that followed its leads.

**How it showed.** With `acknowledge_within` 3 s, an owner paused, and an acknowledgement 12 s after the issue got 200. The plant was told to deliver in a round that
had stood down. Separately, an owner that was down from before a scheduled stand-down until the window's end kept the effect `ACKNOWLEDGED` and assured for good, although its plant had stopped on time.

**Cause.** A block executes its commands before its timers, and `Responses` did not look at the timers. And `DeclineTimers` skipped every timer in a block after the window,
because "the plants have delivered by then". That is false for a stand-down whose time the agents had as a warning.

**Fix** (`CHECKED_DEADLINES`, blocks of rules version 5). Before it decides a response, the owner applies that one pledge's due timers, with the predicates that the timers use.
Firing all timers first would not do, because their work is bounded. A repeated timely acknowledgement still succeeds. A stand-down is tested by its due time, not by the block's.

My first version built the notice before it knew that a timer was due, and failed for a decline that precedes the outcome. `RandomContingencyTest` found that.

**Tests.** `StandDownTest.refusesALateAcknowledgementInTheFirstBlockAfterAPause`, `refusesAnAcknowledgementInTheFirstBlockAfterAStandDown` and
`appliesAStandDownAfterAPauseThatOutlastsTheWindow`. The history checker now rejects a late acknowledgement, and no longer excuses a skipped stand-down.

**Cost** (argued). One comparison for each response while no timer is due. An acknowledgement that waits out a failover of its own organization past the deadline is now always refused.

## An outage until after the window

**Found by** a model that tested dispatch on real processes. An owner was paused from before the end of `acknowledge_within` until after the window. It then accepted an acknowledgement, and the dependents got no notice.

**Cause.** The fix above still tested an acknowledgement timer by the block's time. The home cancels nothing for silence from 30 s before the start, so nothing recorded the missed deadline.

**Fix** (same feature). Both timers are tested by their due time. The history checker no longer excuses such an outage, and rejects the acknowledgement.

**Test.** `StandDownTest.declinesAnUnacknowledgedEffectAfterAPauseThatOutlastsTheWindow`, which fails without the fix, with and without the late acknowledgement.

**Cost** (argued). A plant that delivered without an accepted acknowledgement is recorded as declined, as it already was if its owner returned inside the window. The notices come after the window, so they only correct the record.
