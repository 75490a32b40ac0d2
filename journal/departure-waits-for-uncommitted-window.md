# An organization could not leave before a window in which it had no commitment

A model that tested dispatch found it. A member withdrew its only pledge, the round finalized without it, and `organization leave` waited for the window's end, 90 days ahead.

**Cause.** `DeliveryEnd` counted each finalized round that had ever accepted a pledge of the organization.

**Fix.** With `COMMITTED_DELIVERY_END`, a participant's window counts when a pledge is committed, by the outcome or by a standby call. Retained standby needs no entry, because an
unfinished pledge prevents the departure by itself. Counting it at the outcome would have kept the wait after its release. A home still waits for each round that it finalized.

**Tests.** `DepartureTest`. **Cost.** None but the rules version.

## A window that version 4 had recorded

The state has only the latest end, so the wait for one that version 4 had recorded outlasted the upgrade. The examination of rounds from before version 4 also counted any accepted pledge.

**Fix.** The activation of version 5 marks the decided rounds as unexamined, and keeps the old end only as their upper bound. Each `leave` command examines up to 2,000 rounds, newest first, and reads the pledges only of a round whose window would prolong the wait.
It stops once the bound has passed or a commitment has reached it, so an organization that leaves after its old windows examines nothing.

**Tests.** Both tests of `OldDepartureTest` fail without it.

**Cost** (argued). One field of the machine's row. An organization that leaves before an uncommitted old window has ended repeats the command once for every 2,000 decided rounds, and each page of pledges counts as a round.
