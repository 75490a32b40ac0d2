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

## How version 3 differs from version 4

A round closes with a vote for each pledge, and owners lock single shared pledges. There are no grants, probes or warnings.

| Mechanism | Rule |
| --- | --- |
| Votes | The home sends `Prepare`. `Votes` answers `READY` (firm, or locked), `BUSY` (queued), `IDLE` (ask again) or `TAKEN` (no longer fits) |
| Decision | The round aborts if the pledges that are not `TAKEN` miss the target. It finalizes `solve(firm + READY)` once the fresh `READY` pledges meet it, and the votes are complete or grace has elapsed. Otherwise it parks after grace, and releases its locks |
| Grace | It doubles with each attempt, up to 10 minutes. It restarts after a leader change or a gap of over 1 s between blocks, without limit |
| Freshness | Each round sends its own `Confirm`. An answer is fresh for twice the round's slowest round trip, from 100 ms to 1 s, doubled with each further `Confirm`; and for at most 2 s, or 1.5 slowest round trips, after its arrival. An organization that owes a `Confirmed` for `grace` is silent |
| Locks | A resource serves rounds by (deadline, round id), and a round's pledges in the order of their acceptance. `Recall` asks a later round to release a lock. A small pledge can exclude a larger one that the target needs |
| Retries | The home asks again for a pledge that only its own round's locks made `TAKEN`, if their pledges cannot hold. If they would be left out of the outcome, it gives up its first attempt to do so |
| Precommit | A round without `cap_kw` or `decide_by` that meets its target, and still queues for locks, sends `Precommit`. Rivals count those locks as taken. The round can then not be cancelled, keeps declined pledges, and finalizes even on stale answers. Past the delivery limit, it does so only once all its effects expire |
| The window's end | Any round opens, but other organizations refuse pledges if its window ends within 5 s of the deadline. In the last 1.5 s before the delivery limit, no decision defers an effect |
| Notices | An owner's own notice has an upper bound as `remaining_kw` |
| Flow control | A full window for announcements refuses the round, and there is no window until the receiver states one |

A block has 4,000 lock changes and queue visits, plus 4 per request, and 4 MiB of `TAKEN` votes. The rest follows in later blocks.
