# A cap made a round expire

**Found by** a model that tested clearing.

**Symptom.** The home's own pledge met the target, but the capped round waited for a paused organization until
`decide_by`.

**Cause.** A capped round waited a whole grace period for firm votes, whatever its expiry.

**Fix.** Its waits end 2 s before the expiry, or halfway there, which leaves time to confirm the organizations that did
answer.

**Tests.** `EarlyRequestTest.finalizesACappedRoundInMeritOrderBeforeDecideBy`.

**Other attempts.** Finalizing on the fresh organizations alone was rejected without a run: every peer is stale by then,
so the home's own pledges would win.

**Cost.** A vote that arrives in that last interval may be left out.
