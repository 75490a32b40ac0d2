# Pinning rules version 3

**Problem.** The compatibility tests passed with all 29 features of version 3 switched off. Version 4 rewrites code beside them, so a
change of version 3's output would have gone unnoticed until a released log failed to replay.

**What is pinned.** The unchanged main code of 843f1749 wrote all of these:

| Test | Holds |
| --- | --- |
| `ReleasedOutputTest` | 16 checksums of 150 seeds: three workloads, starting at each version, two of them also with faulty peers, one with `behind_stall` |
| `ReleasedLimitsTest` | 7 checksums: a timer backlog under both block flags, the limits of rounds, retired rows and votes, two refusals, a budget of version 1 |
| `FixturesTest` | The archives and bundles `rules-3`, `rules-3-closing` and `rules-2-to-3` |
| `ReleasedDataTest` | Six replicas' Raft logs, archives and RocksDB |
| `ReleasedBackupTest` | A backup from real processes, across a key rotation and with a decline |
| `WireSchemaTest` | The fields of blocks and messages |

**Check.** Each feature was switched off alone, and up to 1,350 runs of the workloads without faulty peers were compared.

The guess that the checksums would notice nearly every feature was wrong. They notice 20, including every closing rule, the rarest after 413 runs
(`LOST_ACTIVATIONS`) and 363 (`CAP_SUBSET_SEARCH`). They miss what needs an overload, a second subject, a token or a budget of version 1: `PERMISSION_BEFORE_STATE`,
`RECENT_TIMERS`, `ROUND_BUDGET_RESERVE`, `STALL_BLOCKS`, `THROTTLED_TIMERS`, `RETIRED_ROW_BUDGET`, `BOUNDED_VOTE_BYTES`, `AUTHENTICATED_ADMISSIONS`
and `DISCARDED_ENERGY_OVERDRAWS`.

Counting each version's features (`keepsTheFeaturesOfTheRelease`) catches a feature that moves, but not a changed limit inside one.
`ReleasedLimitsTest` therefore has seven workloads that reach those nine at their real limits. Switching each feature off alone fails its
workload. The first workload for `PERMISSION_BEFORE_STATE` passed without the feature: it turns `NOT_FOUND` into `PERMISSION_DENIED`, and
neither is logged, so that checksum also covers the commands' error codes.

Larger random workloads were not tried: the limits are at 52,000 rounds, 60,000 votes and 32 MiB of rows, and one run takes seconds.
