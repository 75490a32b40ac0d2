# A round stood down although its standby restored the target

**Found by** a model that checked histories. Target, `max_kw` and `required_kw` were 800 MW. Plants of 400, 360 and 40 MW were committed, and the last required a total of 800 MW. The 360 MW plant tripped, with 400 MW on standby, and the round stood down.
Without `required_kw`, the healthy plant got a final `TARGET_LOST`, and the home called the standby right after it.

**Cause.** The call would have restored the 40 MW plant's condition, for 840 MW, so the search rejected it. Only the notice removed that plant, and the stand-down precedes the notice.

**Why the checks missed it.** `StandbyOracle` had the same definition of a valid call, so the two agreed. The history checker judged a stand-down by that oracle, and judged a notice of a shortfall only without `max_kw`.
The random rounds of `StandbySelectionTest` also drew `max_kw` independently of the committed total, so it was seldom tight.

**Fix** (`STANDBY_SEARCH`, blocks of rules version 5). If no call restores the target beside all effects, a second search may leave out any effect whose condition is false before the call.
It wins only with a larger total. The call's event lists those effects in `displaced_numbers`, the selection omits them at once, and the next notice names them as lost. Effects that still fit are kept, the cheapest first.

**Rejected.** Sending the notice first and calling afterwards. It cancels every false condition, also where the target needs some of those plants, and its `remaining_kw` would still cause `TARGET_LOST`.
With 360 MW on standby and two such plants of 40 MW, that order reaches 760 MW of 800.

**Tests.** `StandbyDisplacementTest`. The oracle now lists every subset of the false conditions, and agreed with the search on 150,000 small rounds, half of them with a tight `max_kw`.
The history checker rejects a stand-down or a notice of a shortfall for which the oracle has a call, and the displacement of an effect that holds. The planted bug is `call-displaces-no-effect`.

**Cost** (argued). A second bisection, only if the first misses the target under `max_kw` while a condition is false. A displaced plant gets `CONDITION_LOST` in a round whose `remaining_kw` meets its condition, as it could before with a later call.

## A call displaced an effect that fitted

**Found by** a model that tested this fix, in 1 of 1,600 declines that it compared with an exhaustive search of its own on two organizations of three replicas.
A call left 50 kW of `max_kw`. A plant of 50 kW would have held, and a cheaper one of 30 kW required it. Both got `CONDITION_LOST`. The target was met.

**Cause.** The cheaper effect was kept first, because its false condition added nothing to the total. It then returned with the other, and the two exceeded `max_kw`.
The oracle and the history checker compare the called amounts and whether any effect is displaced, but not which.

**Fix.** A first pass keeps only effects whose conditions are then true. The earlier pass follows, for effects that need each other. `StandbyDisplacementTest.keepsAnEffectThatFitsOnlyWithoutItsDependent` fails without it.
The passes are greedy, so they do not guarantee the largest set of kept effects. **Cost** (argued): at most one more stage of steps, only in a call that displaces.
