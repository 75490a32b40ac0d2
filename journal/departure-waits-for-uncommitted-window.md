# An organization could not leave before a window in which it had no commitment

A model that tested dispatch found it. A member withdrew its only pledge, the round finalized without it, and `organization leave` waited for the window's end, 90 days ahead.

**Cause.** `DeliveryEnd` counted each finalized round that had ever accepted a pledge of the organization.

**Fix.** With `COMMITTED_DELIVERY_END`, a participant's window counts when a pledge is committed, by the outcome or by a standby call. Retained standby needs no entry, because an
unfinished pledge prevents the departure by itself. Counting it at the outcome would have kept the wait after its release. A home still waits for each round that it finalized.

**Still open.** The state has only the latest end, so one that earlier rules recorded stays. Recomputing it would read the pledges of every past round, at 2,000 rounds a command.

**Tests.** `DepartureTest`, and `OldDepartureKnownIssueTest` for the open part.

**Cost.** None but the rules version.
