# The opener did not learn that a member could not pledge

**Found by** a model that reviewed the journal. A member's window for announcements was full, so the home deferred its announcement. Its agents got `UNKNOWN_ROUND`, and the opener saw an ordinary open round.

**Cause.** The home stored which members lack the announcement, but no view showed it.

**Fix.** The home's view has `unannounced_organizations`, in the answer to the opener and until the announcement is sent. The `troth` command prints it, and the console shows it under "Cannot pledge yet". No event or row changed.

The member still cannot pledge meanwhile. Both ways to change that were [built in earlier versions](peer-flow-control.md#rules-version-4-defer-the-announcement): refusing the round let one stopped member stop every home,
and announcing beyond the window exhausted the member's heap.

The member cannot tell a deferred announcement from a round that does not exist, because the home sends it nothing. Its retryable `UNKNOWN_ROUND` named three possible causes, but not this one. It now does, and names the field.

**Tests.** `FullMemberTest` and `ConsoleAudienceTest`. **Cost.** None that is measurable: one more loop over a bit set for each view.
