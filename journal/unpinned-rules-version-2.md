# Nothing pinned rules version 2

**Found by** a model that reviewed release 0.2.0 for what a third rules version would break.

**Symptom.** With every version 2 round's salt changed, no core or audit test failed. Such a change makes released logs
unreplayable, and splits a group that runs two releases.

**Cause.** The checksums and fixtures came from release 0.1.0. The writer for a version 2 fixture existed, but its output
was never committed.

**Fix.** Before any rule changed, the main code of 82e59ab computed ten checksums of 150 seeds each (`ReleasedOutputTest`:
three workloads, version 2 and upgrades from 1 to 2, with and without faulty peers), wrote the fixtures `rules-2`,
`rules-2-closing` and `rules-1-to-2` (`FixturesTest`), and listed the input schema (`WireSchemaTest`).

**Check.** With the salt changed again, 8 of the 10 checksums and all 3 fixtures fail.

**A first attempt** at the upgrade fixture let the home activate version 2 too early, so it had no version 1 round whose
effect expires in a version 2 block. The home now upgrades after that round.

**Version 3.** The random suites start from each version, and activate each later one at its own height or never. In the
simulation, every sixth seed starts at version 2, and a replica may skip a release. `troth cluster start --rules-version 2`
now sets `max_rules_version` in a cluster of release 0.2.0, which had written no limit because 2 was its newest version.

**Cost.** About 730 KB of fixtures, and 13 s of tests on a busy 32-core machine.

## How version 2 differs from version 3

Retries and `condition_inputs` need version 3
only at the home and at the owner concerned.

| Version 2 | Differences |
| --- | --- |
| Round | The decline of a pledge with a pending change is sent only once the home has refused the change or has closed the round |
| Block at the home | It has no retry, no reassignment and no `condition_inputs`, asks for `IDLE` pledges in any order, fires timers only in order, and reserves no rounds for other subjects. It keeps no margin before the window's end, ends no wait early, and keeps the locks outside `possible`. An answer has no lifetime, and silence counts from the `Confirm` alone. After the decision, it sends no `Confirm` while one is awaited. A reason can count `UNCONFIRMED` pledges, and the cap rule searches no subsets |
| Block at a participant | A pledge is admitted however soon its window ends. An early request can be `TAKEN`. A decline gets `UNAVAILABLE` while something is pending. An effect is issued even if it requires the organization's own declined pledge. An error can show the state of another agent's pledge, and a condition can name a pledge whose replacement was withdrawn |
| Resource | Every stale put of the ceiling succeeds without a change. A put tests only the budgets that a held or unended window overlaps, with declined energy that was pruned. Lock requests compete throughout a budget period, and are granted even if version 1 discarded some of its energy |
