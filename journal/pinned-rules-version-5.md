# Pinning rules version 5

**Problem.** Release 0.5.0 adds rules version 5 and several stored files. No test would have noticed a later change that makes their logs replay differently, or the files unreadable.
[Version 4's checksums](pinned-rules-version-4.md) had been extended only when version 5 began, so this time they precede the release.

**What is pinned.**

| Test | Holds |
| --- | --- |
| `ReleasedVersion5Test` | 35 checksums: version 4's workloads under version 5, random upgrades from 4 to 5, and scripted histories for the features that those miss |
| `FixturesTest` | The archives and bundles `rules-5`, `rules-5-closing`, `rules-5-contingency`, `rules-5-forwarding` and `rules-4-to-5` |
| `HistoryIndexTest` | A history index with blocks of version 5 |
| `ReleasedDataTest` | Six replicas' data directories, with former agents and an acknowledgement that has `valid_for` |
| `ReleasedBackupTest`, `KeyBackupTest` | A backup from real processes, and a key backup with `peer_contacts` |
| `ReleasedScheduleTest`, `KeyHistoryStoreTest`, `test_released_formats.py` | A runner's schedule with every phase and kind of line, and a stored key history |
| `ReleasedDistributionTest` | The OpenADR adapter's state file with every field |
| `WireSchemaTest`, `RequestFieldsTest` | The fields of version 5's blocks and messages. A new request field now needs a later `since_rules` |

Offloaded segments have the format of 0.4.0. The empty marker files of an archive have no fixture.

**Check.** Each of the 33 features that version 5 had then was disabled alone, in a copy of `Rules.has`. A checksum of `ReleasedVersion5Test` changed for 32.
`FORMER_AGENTS` is outside the state machine. Without it `ReleasedDataTest` fails, because the agent that an archived block removes can no longer read its effect.
That shows one difference for each feature, and not one for each branch that reads it.

**Cost.** The random workloads have 24 seeds each, and not 150. The irregular workload has 3: with 40 it took two minutes on a busy machine, seven times as long as the contended one.
