# Pinning rules version 4

**Problem.** Version 5 changes the selection, warnings and tokens, beside code that version 4 must keep. Release 0.4.0 pinned five checksums of small random workloads, in which no round had more than a dozen priced pledges and nobody was retired.

**What is pinned.** `ReleasedVersion4Test` has nine further checksums, which the unchanged main code of 013f8edf computed before any rule changed:

| Workload | Reaches |
| --- | --- |
| 300 closing histories | Contended grants, slow links and older rounds on one resource |
| 300 retirements | Retirements around the decision, also with postponed rounds |
| 150 rounds of 4 to 40 priced pledges, 8 of 300, and 600 at one deadline | Caps, `max_kw`, standby calls, late acknowledgements beside delayed timers, and declines behind a cut |
| 900 tokens over 120 days | Expiries, revocations, and tokens that an expiring admin creates |
| Deletions and an admission | Deletions after a decline, and the version of a round that opens after an admission |

**Check.** Each of version 5's 16 features was switched on alone in version 4. Those checksums noticed 10, although the guess had been nearly all. They missed what needs an older member, a key change during a retirement,
an over-subscribed claim, a parked round's empty grant or an operator's withdrawal. Four scripted histories, whose checksums the same released code computed afterward, now notice five more.
`FORMER_AGENTS` changes only the feed's rows, outside the state machine, so only the count of version 4's features notices it.

**A test that depended on a trace.** `ScenarioTest` ran seed 980, in which an activation had once overtaken a new member. Adding a version changed the seed's draws, and it no longer added a replica at all.
`ActivationRaceTest` replaces it. It bisects the time of the key set change to the last millisecond at which that precedes the activation, and fails if the guard in `BlockProposer` is removed.

The simulation starts every sixth seed at version 4, and upgrades it. Those are the seeds with remainder 1, so the seeds that have failed before keep their initial version or the newest.
