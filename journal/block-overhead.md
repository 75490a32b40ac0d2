# A small block's overhead on separate machines

**Problem.** At 60 organizations a block took 10 ms, and cost each replica over 3 ms of CPU ([closing-trace.md](closing-trace.md)). Earlier
profiles came from one overloaded machine, with loopback and a file system that has no journal. These come from virtual machines.

**Result.** Blocks became about 2 ms faster. **CPU stays far from 8 ms a pledge.** The pacer follows the block latency, so it spends part
of each saving on more blocks.

## Method

These figures were measured for commit bf289fd, which was never released. [two-hops-one-sync.md](two-hops-one-sync.md) has those of the port.

Four federations ran at once on the same 12 virtual machines of 8 cores, so that four variants met the same noise. Each had three organizations
(3, 4 and 5 replicas) 40 ms apart, and took `steady --grid --feeds --rate 330 --round-size 6 --open-rounds 20000 --ramp 25 --seconds 41`. That gives an
organization about as many blocks as in T1. **Each row is one run.** The same variant cost 23.6 to 24.5 ms in three trials, so 1 ms is noise. Only trial 1 was checked.

## Profile

Nine organizations at 840 pledges/s, 82e59ab, four minutes after the start. It is flat: no Java method had over 0.4%.

| Threads | Share | Across threads | Share |
| --- | --- | --- | --- |
| The group's event loop | 32% | System calls | 20% |
| Prepare, fold, seal and publish | 32% | Verifying signatures | 10% |
| Compilers | 12% | The actors | 6% |
| Peers | 11% | Interface dispatch | 3% |

- The fold took about 0.2 ms for a block of one or two pledges, which is ten times its cost in a loop.
- Of 12,400 compiled methods, 2,900 were optimized. 5,600 were in the first compiler's code with limited profiling.
- `fdatasync` on journaling ext4 took 1.7 to 3.2 ms after an append (p99 5 to 8), and 0.8 to 1.5 ms after an overwrite (p99 2 to 3.5).
  A light replica needs minutes before it reuses a segment. [block-latency.md](block-latency.md) had rejected zero filling on a file system without a journal.

## Options

Times are p50 / p99 in ms. A block is `wait` + `commit` + `execute` + `certify` at the leaders. Compare rows within a trial.

| Trial | Variant | Block | Blocks a pledge | Acknowledgement | Effect | CPU a pledge, ms | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 12.6 | 1.34 | 82 / 112 | 45 / 64 | 22.8 | |
| | Zeros ahead of the log's writes, and the timers below | 9.1 | 1.62 | 73 / 99 | 40 / 58 | 24.3 | **Kept** |
| | Also without `TCP_QUICKACK` | 10.9 | 1.44 | 77 / 103 | 42 / 65 | 23.6 | Reverted: 78860a1 |
| | Also a fifth of the thresholds for optimizing | 8.9 | 1.65 | 72 / 99 | 40 / 57 | 22.5 | **Kept** |
| 2 | Base | 9.5 | 1.58 | 73 / 98 | 39 / 57 | 24.5 | |
| | No profiles from the start-up cache | 9.5 | 1.57 | 72 / 121 | 39 / 95 | 24.4 | No |
| | Compilers at nice 10 | 9.8 | 1.55 | 74 / 122 | 40 / 100 | 24.4 | No |
| | Only the first compiler | 10.7 | 1.47 | 76 / 103 | 41 / 60 | 25.5 | No |
| 3 | Base | 9.6 | 1.58 | 73 / 100 | 40 / 58 | 24.5 | |
| | `ProfileDelayFactor`s of 1, not 100 and 250 | 9.2 | 1.61 | 72 / 107 | 41 / 73 | 23.9 | |
| | Those and the thresholds | 8.6 | 1.66 | 71 / 95 | 38 / 55 | 21.8 | **Kept** |
| | Pledges wait 2.5 block latencies, not 1 | 12.9 | 1.03 | 80 / 118 | 40 / 58 | 20.4 | No |
| 4 | A later base, with the warm-up | 8.3 | 1.67 | 69 / 95 | 37 / 53 | 19.0 | |
| | The compiler options, and 2 collector threads | 8.0 | 1.70 | 67 / 92 | 36 / 56 | 17.5 | Not the threads: median pause 11 ms against 7 |
| | The compiler options, and short tasks on the worker that ran last | 7.8 | 1.73 | 68 / 92 | 36 / 53 | 16.4 | **Kept** |
| | Also every stage on the two event loops | 7.3 | 1.79 | 64 / 87 | 34 / 50 | 16.6 | No |

- **Timers.** The proposer knew only the first timer, so a deadline waited while an earlier timer's block was in flight. It now knows six. The mean
  time to the deciding block was 1.7 ms before, and 0.7 to 1.3 after, together with the zeros.
- **TCP acknowledgements.** I expected one for each frame, because a connection carries frames one way. A replica sent 1.52 segments for each data segment
  before, and 1.51 after.
- **Fewer blocks are a poor trade.** 35% fewer saved 17% of the CPU, and added 18 ms to the acknowledgement's p99. Extrapolated to no blocks at all, that is 13 ms.
- **Every stage on the event loops** bounds what any scheduling can gain: 3 to 5 ms of latency, and no CPU. A long fold would then stop heartbeats.
- A fifth trial tried spinning for 150 µs before a worker parks (24.5 ms against 21.2) and a young generation of 32 MB (23.8). The warm-up was still running, so it shows little.

At a high rate the compiler options and the choice of worker cost nothing. One organization at 20,000 pledges/s, with both variants at once on an overloaded machine,
took 130, 147 and 191 µs a pledge without them, and 115, 136 and 160 with them. Neither run of the first pair was valid.

## Much of the cost is the idle processor's

Mean CPU of 12 running replicas without their compilers, in consecutive periods of 14 s:

| Unrestricted | Pinned to 2 cores | Pinned to 1 core | An idle-priority busy loop on each core | Unrestricted again |
| --- | --- | --- | --- | --- |
| 545 ms/s | 477 | 435 | 348 | 501 |

The busy loops keep the virtual processors from halting, and the same work then costs a third less. Our reading is that a halted processor loses its caches to the
host's other guests. The loops raised the acknowledgement's median by 20 ms, so this is a diagnosis and no advice.
