# The fixed cost of a block

**Problem.** An acknowledgement takes three blocks, and a deadline's effect four. A block with one input cost each replica
nearly 3 ms of CPU, against about 0.5 ms of signatures, frames and syncs. Counting showed where: on each replica, a block took
33 context switches and 69 system calls, 42 of them `futex`.

All figures come from real processes on 6 cores of a 32-vCPU virtual machine whose load average was 25 to 100. Times are
therefore inflated and noisy; counts are not. CPU leaves out the JIT compilers. To time one change by itself, a build switched it
on and off every 4 s within one run.

## Result

Two organizations of 3, `troth bench steady --rate 278 --warmup 25 --seconds 8`, three runs each, alternating. The second
column also has the other changes of the same hour, to the fold, the archive and the JVM's options, and the
[new pacer](block-pacing.md).

| | d65143e | After |
| --- | --- | --- |
| Context switches a block and replica | 33.2, 33.6, 32.5 | 13.4, 12.9, 12.6 |
| System calls | 70, 69, 67 | 28, 28, 28 |
| CPU, ms | 3.9, 3.7, 4.4 | 2.4, 1.7, 2.3 |
| Blocks a second | 148, 148, 136 | 190, 213, 203 |
| Acknowledgement p50, ms | 22, 22, 28 | 15, 10, 11 |
| Its p99 | 81, 73, 98 | 50, 33, 40 |
| CPU a pledge, with the compilers, ms | 15.3, 14.9, 16.6 | 13.5, 11.4, 13.6 |

That is still far from the floor, and the pacer spends most of the saved CPU on more blocks.

## One block's timeline

Median milliseconds after the proposal, in one organization of 3 at 300 pledges/s, from alternating intervals of one run:

| | Leader | Follower | Leader, Raft on the event loop | Follower, likewise |
| --- | --- | --- | --- | --- |
| Written | 0.1 | 0.7 | 0.1 | 0.5 |
| Synced | 1.0 | 1.5 | 1.0 | 1.1 |
| Known to be committed | 1.8 | 2.6 | 1.4 | 1.8 |
| Executed and signed | 2.2 | 3.2 | 1.9 | 2.5 |
| Certified | 3.2 | 3.5 | 2.9 | 3.0 |

I expected execution or the sync to dominate. It was the four network hops (append, acknowledgement, commit, signature), even on
loopback: each woke the sender's event loop, the receiver's, and the receiving stage. The leader's sync already overlapped
replication, and the transport already used epoll and BoringSSL.

## Changes, each by itself

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| A short stage runs on its predecessor's thread (`WorkerPool`) | 23 to 25 switches, 2.47 to 2.62 ms | 14 to 15, 2.17 to 2.35 ms | Kept |
| The same at 14,000 pledges/s | 267 to 299 µs a pledge | 280 to 298 µs | No gain, so its threshold fell from 1 to 0.5 ms |
| Raft and the proposer run on the group's event loop | 15 to 17 switches, 1.64 to 1.85 ms | 10 to 12, 1.46 to 1.63 ms | Kept |
| Early and late signatures, and inputs that must wait anyway, wake no thread | | Not timed alone | Kept |
| Followers verify peers' certificates while the block awaits its commit | | Not timed; needs a wide federation | Kept |
| No acknowledgement of a commit notice: 12 frames, not 14 | 14.5 to 15.9 switches, 2.10 to 2.23 ms | 14.0 to 14.9, 2.17 to 2.35 ms | Not taken |
| Filling log segments with zeros ahead of the writes | Sync p50 603, 591, 625 µs | 569, 537, 600 µs | Not taken |

- **The pool** removed 40% of the switches but only 12% of the CPU, and did not lower the median latency. I had blamed the
  wake-ups for most of the cost. The profile stayed flat, and even a signature check took twice its unit cost. My untested
  explanation is cold caches, and code that runs too rarely to be fully compiled.
- **The event loop** has a price: while a replica syncs, it reads and writes nothing inside its organization. A replica whose
  disk stalls now looks like a paused one. The simulation keeps the executors separate, and covers this only as network delay.
- **The commit notice** gained no measurable CPU. It also changed the timing so that the one seed of `RecoveryTest`'s planted
  fencing bug no longer showed its violation (96 of 100 seeds did), and a fault test must pass unchanged.
- **Zero filling** was timed with bare `pwrite` and `fdatasync`. This file system has no journal;
  [raft-log-store.md](raft-log-store.md) measured a larger gap earlier.

The pool does not merge stages, because any of them can meet one very long task. With a worker for each executor and none bound
to one, a long fold delays only the fold. That is also why the fold never runs on the event loop, where it would stop heartbeats.

## Rejected by reasoning

- **Followers that infer the commit.** In a group of 3, a follower that holds an entry which the leader has synced could skip
  two hops; with broadcast acknowledgements, larger groups could skip one. But two followers could then certify and answer a block
  that the leader has not committed, and a read, which asks for the leader's commit height, would miss it. The fence of
  [replica-recovery.md](replica-recovery.md) would need a new argument too. It is the largest gain left, about 1 ms a hop
  between machines. [early-commit.md](early-commit.md) later built it.
- **Not verifying a sibling's signature.** One invalid signature fails a whole certificate, so a single faulty signing would put a
  certificate into the archive that no peer or auditor accepts. Only the signatures that a majority needs are verified, as before.
- **Preparing before the commit.** Prepare advances the stream cursors, so a truncated entry would need a rollback. Filling the
  signature cache takes the expensive part, and has no state to undo.
- **Answering the agent from the home's certificate**, before the block that records the answer. That would save a third of the
  blocks on the path. But a later read must not show the pledge as pending, and after a leader change the new leader cannot know
  what the old one answered. If the home is then cut off, every read of a pending pledge must either wait for it or risk going
  back in time. Answering once the slice is committed avoids that, but saves only execution and one hop, and repeats the fold's
  checks of the answer outside the fold.
