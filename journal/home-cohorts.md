# The home's side of a common deadline

**Problem.** With 50,000 rounds at one deadline, half of the homes had decided everything after 0.2 s, and the busiest, with 10,500 rounds, after 3 to 10 s ([the baseline](full-size-baseline.md)).
Its own deciding costs about 0.3 CPU s.

**Result.** A home that is late no longer solves its rounds again, up to a slowdown of 8 in the benchmark below. At 16 it now decides every round, but still does extra work; at 32 it still collapses.
The changes to `Applied` cut the first 300 ms of a market gate by about 40%. **A decision is not a few microseconds:** a market round takes about 30 in the fold, where it took about 39.
The last changes here have not run on 60 organizations' real replicas.

## Why the last rounds were late

[The trace of real replicas](gate-on-replicas.md) shows the sequence. The leader proposed three blocks of 3,000 rounds within 40 ms, and its pipeline was then full for 1.6 s.
Blocks behind a stall took 4 MB of other homes' outcomes meanwhile, and evaluate no round. The last rounds thus got their first evaluation at a block time of 0.7 to 1.7 s.

| Loop | Change in rules version 6 |
| --- | --- |
| A block that is proposed after the first have executed has a later time. Any probe since then is unanswered, so every peer is late | The leader knows the number of rounds before the deadline, and proposes all their blocks together, beyond the pipeline's depth (`ClosingPacer`). They have at least 1,000 rounds each, and there are at most 8 |
| Other homes' outcomes get ahead of the remaining rounds | Those blocks take no slice above 4 KiB, and monitoring and warnings get a tenth of their work |
| A round with a stale owner starts an attempt, solves, and awaits each such owner. Each answer solves it again | It waits without an event or a solver, and then takes its prepared decision (`AnswerWait`). While three peers are stale, the deadline's timers are suspended as one range; with fewer, a round awaits one owner at a time |
| It finalizes on the fresh owners and defers effects, which need an urgent `Applied`, an activation and probes | The same wait. It lasts 1 ms for each 10 rounds, from 200 ms to 1 s, and restarts while most peers are stale |
| The answers arrive in a block behind a stall, and are stale again before the next ordinary block | That block decides the suspended rounds, with a work limit for all of them |
| Peers become overdue, so readiness alternates, grace elapses, and rounds park and release their grants | While most peers are stale, rounds in an attempt wait too |
| A store that is 2 s behind cut a block to 20 rounds | That no longer applies to a common deadline. `SlowStoreTest`: 20,000 rounds settle within 250 ms of simulated time, where version 5 leaves over 5,000 after 3 s |

No test of freshness changed. A round that waited counts as ready since the deadline's first block, as one behind a backlog did, and it still needs an answer to a probe of the last `rtt` + 1 s.

**The price:** an owner that fails just before a common deadline delays its rounds' other effects by that wait, unless it is overdue: 200 ms at a home with up to 2,000 rounds, and 1 s with 10,000. Three such owners delay all of the deadline's rounds.
A home that is cut off from three or more peers, and from most, parks about 5 s later. A block that decides all rounds after a wait exceeds the aim of 20 ms.

## Measurements

The machine had a load average of 100 to 220 on 32 cores, so equal runs differ by up to 40%. Counts and allocation are exact. "Without" is the same build with one `Feature` disabled; it has the [owner's cohorts](cohorts.md) and pooled grants.

`tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Daligned-rounds=12500 -Dslowdowns=N`, one run each. It has no blocks behind a stall, and its busiest home has only 2,620 rounds, so it shows neither the pacing nor the decisions behind a stall.

| Slowdown | Build | Rounds decided after 12 s | Effect's p99, ms | Readiness changes | Parks |
| --- | --- | --- | --- | --- | --- |
| 8 | Before, commit 8fc2b966 | 12,500 | 2,183 | 197 | 0 |
| | With the wait and the owner's cohorts, before pooled grants | 12,500 | 1,061 | 82 | 0 |
| 16 | Before | 10,035 | | 17,352 | 2,209 |
| | Without `ANSWER_WAIT` | 10,036 | | 18,765 | 1,685 |
| | With it | 12,500 | 10,968 | 7,066 | 830 |
| 32 | Without | 6,114 | | 12,054 | 6,128 |
| | With | 5,909 | | 10,716 | 7,344 |

At 16 and 32 the home's work before the deadline takes over 2 s, so it is far behind when the deadline comes. That is the likely cause of the remaining loop, and it was not traced.

The busiest organization's CPU ms for 4,000 market rounds (`-Dblock-millis=20 -Daligned-rounds=4000 -Dgate=market`). Each figure is the median of a process's warm passes, and the four builds ran side by side.

| Build | First 300 ms | MB allocated | KiB of events | Until 2.9 s |
| --- | --- | --- | --- | --- |
| All changes | 78, 72, 85 | 32.6 | 1,209 | 240, 218, 272 |
| Without `HASHED_APPLIED`, which includes postponing with standby | 134, 118, 149 | 56.1 | 1,943 | 260, 246, 272 |
| Without `CITED_FRESHNESS` | 71, 72, 71 | 34.4 | 1,547 | 226, 236, 219 |
| Without `SHARED_MONITORING_ROWS` | 73, 73, 79 | 32.9 | 1,209 | 233, 218, 231 |

- **Cited freshness and shared rows save no measurable time.** The first saves 22% of the gate's event bytes and 5% of its allocation. The second stores one row for up to 80 rounds.
- Reading `Applied` in place halved its share of the fold, from 16 to 8% of all samples with 12,500 market rounds, before it was postponed.
- Blocks of 4,096 or more leaves are hashed on several threads. The benchmark counts only the calling thread, so these figures omit a part of sealing. It saves no CPU, and its latency was not measured.
- **The steady load:** with 8 organizations at 5,560 pledges/s and blocks of 5 ms, a pledge took 107 to 155 µs before, and 103 to 163 with the pacing, `Applied` and the shared rows. Allocation rose by 0.5%.
  The build with all of version 6 took 114 to 161, and allocated 2% more than before. The cost of the statements of members without pledges was not measured apart.

## `Applied`

| Option | Result |
| --- | --- |
| Keep the lists, and read them in place | The home still reads each pledge, which was 6 of the 14% of samples that `Applied` took in the fold |
| A hash of the entry's bytes | The owner would certify what it received, and no longer what it logged |
| **A hash of each pledge's number and committed kW** | The owner computes it from its pledges, and the home with its prepared decision. The home compares 64 bytes, and stores 32 for each owner until all have answered |

A message grew by 24 bytes. One with unissued effects is parsed as before. A reader restores the lists from the round's earlier events (`AppliedLists`).

An owner now also postpones `Applied` in a round with standby, unless a standby pledge is its own: no call reads it. Once it has postponed one, it postpones the rest of that deadline, because a gate's outcomes arrive in many small blocks.
The delay is 1.6 s, or up to 6 s from the deadline while 256 of its outcomes are missing. A round with a deferred effect is never postponed.

## Freshness once for a block

Each `decided` had 25 bytes for each of 21 owners, which were serialized once and hashed three times. An event of another actor has no leaf, so a bundle could not prove it.
A **message of the home to itself** has a receipt already, and `decided` cites its sequence number and a bit set. A bundle still proves only its own owners' probe answers, but shows the other peers' round trips.
Rounds of other deadlines keep their copy, which is smaller than a statement about all peers.

## A member without pledges

All members get one summary, so an owner's bundle without its pledges looked like that of a member that had none, and both needed `--allow-unsettled`.

| Option | Why not |
| --- | --- |
| Accept a summary alone | An owner could then hide its commitments |
| An empty entry from the home | 400,000 more leaves at the busiest home |
| One bit set for each member and block, or leaves for the gaps between its entries | Any member has the shared batch, and could tell in which other rounds this one pledged. Hashed names need a verifiable random function to prevent that |
| **The member sends itself an `Applied` with the home's id** | One leaf and about 30 archived bytes for each such round, spread over the members, and after the gate with their postponed summaries. The member certifies it, where the home did in version 5 |

## Wrong guesses

- **"The store's throttle is the tail."** It can be, as the test shows, but it never acted in the traced gate.
- **"Smaller blocks alone help."** With 1,600 rounds a block, the usual pipeline and a wait only for fully granted rounds, the p99 at a slowdown of 8 rose from 2.2 to 4.6 s. The rounds of the second block, and those whose early reports were late, took the slow path.
- **"A wait of a few microseconds for each round is free."** The first version had only that. On real replicas (commit 8a627386) the home was 200 to 600 ms behind before the deadline, so its last probes left with the first closing block,
  which took 298 ms, mostly for rounds that only waited. Each wait also probed fresh owners after 500 ms, which made them late. The typical effect fell from 7.8 to 2.9 s, but the p99 stayed at 7.5 s. The suspension and the decisions behind a stall followed from that trace.
- **"Prefetching makes a decision cheap."** It has no dominant cache miss, and the profile stayed flat.

## Faults on real processes

Two federations of 15 replicas closed five common deadlines each, of 700 to 1,800 rounds with caps, standby, conditions, declines and a member without pledges. The faults were those in [the test of cohorts](cohorts.md#faults-on-real-processes),
which include a home that is cut off for 2.5 s from just before the deadline. The history checker passed both. The first also passed `cross-check`, `replay`, the history index and 16 bundles, which were given `--allow-unsettled` only for rounds with standby or deferrals; it preceded the suspension.

## Next

- **Deciding is a third of the busiest organization's first 300 ms,** and flat: applying the decision to the round, 21 entries, checking the prepared decision, and two events. A few microseconds need the round's state to follow its decision after the gate, as an owner's holds do.
- Each entry is a leaf that depends on the block's seed and the log's hash. One without either could be hashed before the deadline.
- A backup's `ListBlocks` still carries every copy of a shared batch. Only a repair between replicas omits them.
