# A common deadline on real replicas

## The question

At 50,000 rounds, the busiest organization's executor needs 1.3 s on one thread, but its replicas take 3 to 10 s ([the baseline](full-size-baseline.md)).
What do they wait for? One machine cannot say, because 210 replicas on 32 cores all wait for a core. So the layout is the baseline's, with a flight recording of each block's stages.

## The answer

**They wait for cores.** One gate of 50,000 plain rounds was traced on 16 replicas, under rules version 6 before cohorts (commit 8fc2b966). Its effect's p99 was 8.4 s.
It is no valid run: the driver's host took over half of its time, so only 1.6 of the 2 million pledges had arrived, and the history was not checked.

| The busiest home's first three blocks | Replica 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Fold of each, ms | 591, 339, 342 | 1,349, 1,662, 1,099 | 173, 243, 284 | 566, 421, 594 | 1,518, 1,149, 1,533 |
| Cores of its workers in the first 0.5 s | 0.54 | 0.55 | 0.71 | 0.40 | 0.49 |
| Its threads that waited for a core | 3.0 | 2.5 | 0.9 | 1.9 | 2.0 |
| Idle cores of its machine | 0.5 | 0.3 | 1.5 | 0.6 | 0.2 |

- **A replica gets about 0.8 cores,** of which its network threads take 0.2. A typical organization needs as much as the busiest, because it applies 50,000 summaries and makes 130 blocks a second.
  So work that is only moved a few blocks later still delays the slowest home. It must wait until the whole gate is over.
- **The third-fastest replica counts,** and it took four to six times the executor's benchmark. A gate in 250 ms therefore leaves the busiest organization about 40 ms there.
- **Being late creates work.** Behind those three blocks, the remaining rounds' freshness expired. From 1.5 to 6 s, 29% of the home's samples still evaluated rounds, which waited, probed and were solved again.
- **Young collections paused these replicas for 30 to 540 ms,** about once in 2 s.

Two guesses were wrong. The throttle for a lagging state store never acted: every block had its full work budget. And the code was not cold: 1% of the samples were interpreted, and a replica had at most 33 deoptimizations a second.

## Method

```sh
jcmd PID JFR.start settings=profile jdk.ExecutionSample#period=5ms
jfr print --events dev.troth.BlockStage FILE    # each block's prepare, fold, seal, publish and checkpoint
```

## A second trace, with the first cohorts

Commit 8a627386 had deferred holds, postponed summaries and closing blocks that are proposed together. Its hosts were quiet, and all 2 million pledges arrived. It was the first gate since the start, and its history was not checked.
The typical effect took 2.9 s, and the p99 7.5 s.

| Cores of the 224, from the deadline | -10 to -5 s | -1 to 0 | 0 to 1 | 2 to 4 |
| --- | --- | --- | --- | --- |
| The replicas' workers | 4 | 36 | 60 | 31 |
| Their network threads, with small blocks | 20 | 44 | 48 | 47 |
| Their compilers | 5 | 21 | 52 | 28 |
| Idle | 167 | 85 | 20 | 76 |

The busiest home's fold was saturated from 1 s before the deadline. Early requests and grants took 950 ms of it, so the last probes were late, and the closing blocks found stale owners.
Other homes' entries then kept its lag above the freshness limit, while it evaluated its rounds again (32% of its samples) and ended holds (15%).

### The compilers

They take a quarter of all cores at the first gate. The executor's benchmark was run after the warm-up, with a replica's options: the busiest organization, 12,500 plain rounds, two processes for each row.

| C2 | Compilers from 1.1 s before to 2.9 s after the first gate, ms | First 300 ms of the first gate, µs a round | Of the second |
| --- | --- | --- | --- |
| **Default** | 483, 574 | 17.6, 16.9 | 14.9, 15.3 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 170, 190 | 19.7, 18.0 | 20.5, 18.4 |

Compiling every branch in advance avoids most recompilation, but the code is slower even at the first gate. It is not used. The warm-up covers the executor to within 15%, and that explains about half of a replica's compile time.
A lower priority for C2's threads was not tried. It would free at most a fifth of the cores, at one gate, and a starved compiler can delay a safepoint.
