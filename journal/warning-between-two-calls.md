# Every organization rejected an honest home's warning

**Found by** a model that tested the core.

**How it showed.** A decline in a round with `max_kw` needed two standby calls, and the owner of the second was paused for 0.9 s. All three organizations, the home included, logged
`InvalidMessage: assured_kw=20000 is not from 0 to 14000`. A `Warning` lists only changes, so the rejected ones were never sent again. One plant at risk had no warning 23 s later, and in a variant two assured plants got false ones.

**Cause.** A receiver checks `assured_kw` against the `remaining_kw` of the last `Notice`. The home withholds that notice until its last call, but warns meanwhile, and counted the first call once it was acknowledged.

**Fix.** The two sides now agree on the bound.

- While a notice is due, the home states at most the `remaining_kw` that it last announced, which it stores as `ContingencyRow.announced_kw`. The update after the notice has the full figure. Receivers of release 0.4.0 accept that.
  If a block of version 4 sent the last announcement, the home has no such record, and leaves out the called pledges instead.
- In a block of version 5, a receiver accepts what it would accept of a `Notice`, because a home of release 0.4.0 can send the larger figure. Its views and feed were already limited to `remaining_kw`.

A home and a receiver that both run rules version 4 keep the fault, because their logs must replay.

**Rejected.** Leaving out every called pledge needs no state, but gives a false `TARGET_AT_RISK` in a round that an earlier call has restored. Sending the notice early would make its losses final before the call that prevents them.

**Why the tests missed it.** The checker does report an `InvalidMessage` from an honest sender, but no workload reached one. `ContingencyWorkload` draws its acknowledgements and pauses independently of the declines, and its conditions seldom name standby.
The fault needs two calls for one decline, with an acknowledgement and a late answer between them. `RandomStandbyTest` has agents that acknowledge at once, conditions on standby, and a pause at each decline.

**Tests.** `StandbyWaitTest.reportsNoMoreAssuredKwThanTheLastNoticeBetweenTwoCalls`, `InvalidWarningTest` and `RandomStandbyTest`.

**Cost.** Up to 10 bytes in the row of a round with standby. Between two calls, a warning can understate `assured_kw`.
