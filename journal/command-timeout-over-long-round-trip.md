# A command timed out over a long round trip

`SlowGroupLinkTest` showed it, in one full test run. At a round trip of 1 s, a write to a healthy majority got 503.
The test passed again a few commits later, presumably because unrelated changes had moved the simulated schedule.

A command needs three to four round trips, and `CommandRouter` allowed a fixed 3 s. It now allows eight of the longest measured
round trip, if that is more. `CommandRouterTest.aCommandsTimeoutGrowsWithTheRoundTrip` shows it. The cost: with one member more than
375 ms away, a write without a quorum fails later than 3 s.
