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
