# CI ran neither the operations page nor the promise check

A model that read the tests found that both ran only by hand, so a change could break a documented procedure, or a promise as clients see it, and still pass.

They had been left out for their time, and the manual's examples raced deadlines of 15 and 30 s.

- `ManualTest` now runs by default, with block time [frozen](tests-that-race-deadlines.md) from each `troth open` to its `troth watch`.
- `DemoTest` runs the demo's scenarios on nine processes, and freezes block time from each scenario's heading until its pledges are accepted. The demo had also waited only
  one pledging period, at least 5 s, for a deferred or called effect; it now waits for the clients' timeout of 2 minutes. The command `troth demo` stays optional, because it starts its own cluster with real deadlines.
- `PromiseCheckTest` records 25 s of the promise check's workload on nine processes, with kills, pauses of whole organizations and erased disks, and runs every check.
  It does not plant errors: a short run lacks the rare events that some of them alter.
- `ReleasedDataTest` and `ReleasedBackupTest` already open what each release stored. The live upgrade check needs a build of the old release, and stays outside.

On a busy machine the two classes took 462 and 95 s, beside a suite of 23 minutes. So test classes now run in one JVM for each 8 cores.

A model that read `ManualTest` found one more race, which had not failed yet. `troth replica status` exits with 1 if a replica is not ready at that
instant, as during an election. The test now adds `--wait` to it.
