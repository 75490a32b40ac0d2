# A history checker that streams

## The problem

The checker of 0.5.0 built a model of every round and pledge, and compared the logs at the end. After a series of runs on 60 organizations it filled a 10 GB old generation, so no run of the full size was ever checked.
It also ran inside the load generator, and kept the machines until it ended.

## Evidence in files

A run now writes what its clients were told to files, and one export copies the logs (`Evidence`). Every benchmark checks through these files, so there is one path. The logs of a running federation are no consistent cut.
The export therefore reads each log to its end, waits for all of them, and reads each one's continuation. Whatever precedes a block of the first read was certified before the second began.

## Options

Only the last was built. The others were rejected on paper, so they have no figures.

| Option | Why not |
| --- | --- |
| Release a round once it is settled | No round is ever finished: a decline, a delivery report or a bug can come at any time. The checker would have to trust the rule that it tests |
| Partition the logs by round, and again by resource | Probes, timer work and warnings' backlog span rounds, so each partition needs every block. A resource's checks need its rounds' state. Nearly every model would be split in two |
| Serialize cold rounds, and load them on demand | It bounds the heap in every case, but each field of some twenty model classes would need a codec, and a forgotten field weakens a check silently |
| **Look ahead** | A first pass finds the last block of any log that mentions each round. The second applies the logs in epochs of 64 MiB, runs the unchanged final checks on the rounds that no later block mentions, and drops them |

A late event keeps its round alive by being a mention, so looking ahead assumes nothing about the protocol.

- **Wrong guess: events name their round.** Most events of a pledge have only its name, and a renewed acknowledgement has no event at all. The first pass writes each mention of a name to one of 64 files, and joins them there.
  A round stays until the last mention of any name that it bound. That also catches a name that is bound twice, hours apart, with the check that already existed.
- Clients' observations are partitioned by their round's epoch. Every epoch gets its part of a complete feed, even an empty one, because an empty part can lack an effect.
- A released round's commitments stay in its resource's step function, which is now two arrays. Its declines stay as one amount for each window.
- The reachability checks held every round until its window's end, a day later. Among released rounds whose windows start after the log ends, the earliest is overdue whenever another is, so only that one stays.
- Certificates are verified and blocks are parsed in parallel, ahead of each organization's model. The model itself is serial, so a federation of four skewed organizations cannot use many cores.
- Small histories still take one pass in memory. The simulation and the random tests write no files.

## Figures

The three histories came from block executors in virtual time, under rules version 5, with the benchmarks' workloads. They have few blocks, and no receipts or feeds. Both checkers read the same files, with the parallel collector,
on 3 cores of a machine whose load average was 110 to 280, so only CPU time compares. "Live" is the largest heap after a full collection.

| History | Heap limit | 0.5.0: CPU s; live | Streaming: CPU s; live |
| --- | --- | --- | --- |
| 4 organizations, 10.07 million pledges at 50,000/s | 10 GB | 592; 7.0 GB at the end | |
| | 2 GB, with a profiler | | 616; 0.4 GB |
| | 1 GB, with three planted errors | | 717; 0.29 to 0.41 GB throughout |
| 60 organizations, 50,000 rounds and 2.01 million pledges at one deadline | 10 GB | 272; at most 5.4 GB | 246; 2.3 GB |
| | 3.5 GB | Stopped after 291, in back-to-back full collections | 447; 2.4 GB |
| One round of 1 million pledges, three runs each | 3 GB | 56, 51 and 47; at most 2.1 GB | 76, 64 and 60; at most 2.2 GB |
| 25 pledges in memory, warm, three runs each | | 19, 21 and 16 ms | 18, 16 and 17 ms |

- Streaming alone gained nothing at a common deadline, where everything is live at once: 4.6 GB. Three million participations each had their own terms and eight empty collections. Sharing and omitting those gave 2.3 GB.
- Rows without a count are single runs. The second parse and the index are about a quarter of the CPU time, which the single large round shows. The rest of the profile is flat, and mostly cache misses in hash maps.

**A real series** of 0.5.0 on 60 organizations had 9.6 million pledges, 3.0 million blocks and 2.0 million receipts in 22.5 GB of files. Its check took 9 min 38 s on 8 cores, and 62 minutes of CPU time, with a heap limit of 26 GB.
**It retained 5.2 million pledges at once**, although the largest gate had 2 million. The probable cause is a late mention of many old rounds, such as a home that is logged as unreachable for every unended round; that was not confirmed.
Neither the live heap nor a profile was recorded. The reachability scan has since stopped visiting every retained round each second, which was 4% of the profile at one deadline; its gain on that series is unmeasured.

That check failed with 123 late warnings, and nothing else. The ten that it printed followed a gate of 50,000 rounds with market terms, which took 67 s. One was examined: its warning was about 10 s late.
Nine in ten of the home's blocks were behind a stall, and the others sent one warning for about 55 units of `timer_work`, which is about their whole budget. So the home very probably followed its rules,
and `WarningDelayChecker` underestimated its backlog. It omits the timers of rounds whose warning was accurate at the last scan, and the work of large conditions. Which of them mattered is unknown, so the check is unchanged.

## That no check became weaker

- `checkBothWays` checks a history in memory and in about 200 epochs, and requires the same failed checks and the same counts of rounds and pledges. The checker's planted bugs use it.
- `TROTH_COMPARE_CHECKS=1` makes every check do so. Simulation seeds 1 to 24, `RandomStandbyTest`, `RandomContingencyTest` and one seed of each other random test agreed. It is off by default, because it writes hundreds of files for each check.
- `StreamingCheckerTest` plants bugs that relate a late block to an old round.
- The history of 10 million pledges got three errors in one log: an effect with 1 kW more, an outcome with another total, and a name that is bound again 6.7 million pledges later. All three were reported, in 1 GB of heap.

## What remains

- The heap holds the pledges of every round that a later block mentions. Serializing cold rounds is the fix if that is too much.
- A little still grows with the run: 8 bytes a block, an entry for each round, a bit for each message, and 16 bytes for each step of a resource's commitments. It did not show at 10 million pledges.
- `--replay` keeps each organization's whole state on the heap.
