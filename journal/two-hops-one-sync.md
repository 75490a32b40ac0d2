# Two hops and one sync for a block

## Problem

Two safety fixes doubled a block's sequential steps: a [clock sample](frozen-leader-clocks.md) before each proposal, and a
[second sync](damaged-last-log-record.md) in each commit. With hops and syncs of 1 ms, the floor of a group of 3 rose from 3 to 6 ms.
A deadline's effect takes two blocks, and an acknowledgement three.

## The clock

The sample stops one fault: a leader whose clocks stood still gives a new input an old time. A timer is no input, and an old time on most
messages equals a timely block that a pause follows. So only a command, an offer, a withdrawal, or a slice that was certified after the
leader's estimate always needs a sample. The three remote cases of `ClockFaultTest` fail if slices get none.

That argument missed how likely such a block is. A sample also proves that a majority was running at the block's time. Without it, a leader that had frozen or lost its
majority up to 1 s earlier still logged timers and outcomes, which committed after the outage. In the simulation, a follower's pause beside a dead member began 150 ms before
such a block. A round then finalized after its window, and an effect was issued as timely after its window, with no notice. All 7 cases of `BackdatedBlockTest` failed.

| A block needs no sample if | The outage can begin this long before it | Effect p50 in `LatencyExperiment 6 5,3,3 556 1`, virtual ms |
| --- | --- | --- |
| The last confirmation is under 1 s old | 1 s, or a slice's transit time | 42.7 |
| It is under 50 ms old | 50 ms, or the transit time after a freeze, which stops that age too. One case still failed | Not measured |
| **So is each slice** | 50 ms, plus the lead of the sender's clock | 42.3 |
| Never, as in 0.3.0 | Half a round trip | About 4 more, by the table below |

A busy organization samples for its commands anyway, so only an idle one, or one with a distant peer, pays the round trip. No rule reaches 0: an outage can follow any sample.

**Every block has a sample again.** With the 50 ms rule, an outage that began about 20 ms before a deadline, or just before an outcome arrived, still backdated the block:
four new cases of `BackdatedBlockTest` failed, and pass now. A block thus has two short hops without a sync, and then two with one.

| Option for hiding the sample (reasoning) | Why not |
| --- | --- |
| No sample for an offer that was certified before the estimate | An offer that arrives after the deadline would be accepted |
| Followers check the time when they get the append | The leader has logged the block by then, and Raft will commit it. A follower also cannot tell a frozen leader from a slow link |
| The request rides on the previous append, and the reply on its acknowledgement | It must follow the block's last input. That saves 4 frames, but each input waits a whole block instead of a round trip |
| The followers' acknowledgements or signatures attest the time, and a stale block is void | The verdict must be the same on every replica, so it must be logged, which is the round trip again. Beside a dead member, the leader cannot learn whether that one has executed the block |
| A sample only if a time near the block's changes its result | An outage has no bound, so every margin is too short |
| A request on each arrival | The block still waits for the last one, and the frames grow with the inputs |
| A follower attaches its reading to the commands that it forwards | A majority only in a group of 3, and only if the block has no offer and no command of the leader's own |

## The log

One sync cannot tell a damaged last record from a torn one, unless it writes the record twice: one intact copy is then enough, whether
or not it was acknowledged. Only the last batches need that, since later records prove the earlier ones durable.

| Option | Verdict |
| --- | --- |
| Sync the log and `synced-end` concurrently | The mark can survive a torn write, so a plain power loss would count as a lost disk |
| The copy follows the batch | One write, but a truncation or one damaged extent takes both |
| Mirror the whole segment | Twice the space, for no further detection |
| **Two slots at the head of the segment** | Chosen. A truncation that spares a slot is detected by it, and any other by `synced-end`, which each segment's first batch still writes |

Each batch starts a page. Otherwise a power loss that destroys the page being written takes acknowledged records with it, on every replica at
once: `TornPageTest` fails on the earlier layout. No padding record is needed, because a batch's first record already has its predecessor's end.
A start repairs nothing on disk. It never writes a segment that it finds, so reads simply keep using the copy.

The price is 8 KiB of writes for the smallest block, as before, and 4 KiB of log instead of about 1. Damage to both copies of the last batch looks like a torn write,
as did damage to both the record and `synced-end`.

## Each change by itself

`LatencyExperiment 6 5,3,3 556 1`, one seed, medians in virtual ms:

| Variant | Acknowledgement | Effect | Blocks a pledge | Frames in groups, a block |
| --- | --- | --- | --- | --- |
| Before | 83.4 | 49.6 | 1.61 | 29.8 |
| Fewer samples | 81.4 | 45.4 | 1.69 | 27.2 |
| One sync | 77.9 | 44.7 | 1.75 | 29.5 |
| Both, with later timers and unpaced immediate inputs | 76.0 | 41.6 | 1.87 | 26.7 |

Knowing the timers after the first one, by itself, took the median effect from 41.6 and 41.7 ms to 41.1 and 42.6 at 25 rounds a second, which is
noise. It matters when deadlines are closer than a block's latency (`DeadlineBlockTest`). A peer whose clock is ahead by more than a slice's transit time
still causes a sample for each of its slices.

## Real processes

Four organizations of 3 with `--heap 2g` and start-up caches, without the replicas' own warm-up, on 32 otherwise idle AMD EPYC vCPUs:
`troth bench steady --grid --rate 5560 --seconds 8`, after 24 s of load in the first series and 20 s in the second. **Each figure is one run.** The history
checker passed all. The second series has other changes too, and logged its slow tasks. Times are p50 / p99 in ms.

| Series | Variant | Effect | Acknowledgement | CPU a pledge, ms | Stolen CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 | Four hops, two syncs | 48 / 187 | 53 / 173 | 3.2 | 23.0, so not comparable |
| | This design | 25 / 83 | 28 / 76 | 3.7 | 2.8 |
| | Also 6 ms between blocks of commands | 18 / 79 | 22 / 64 | 3.6 | 0.2 |
| | That, and the [compiler thresholds](block-overhead.md) | 10 / 65 | 16 / 54 | 2.6 | 0.3 |
| | 6 ms, and ZGC | 12 / 45 | 18 / 46 | 3.2 | 0.8 |
| | 6 ms, and a young generation of 24 MB with refinement | 18 / 62 | 23 / 63 | 3.7 | 0.6 |
| 2 | **The thresholds and [batching](block-pacing.md)** | 15 / 76, 11 / 65 | 19 / 72, 16 / 58 | 3.3, 3.0 | 1.5, 0.7 |
| | Without batching | 12 / 67 | 15 / 56 | 3.3 | 0.3 |
| | With ZGC | 14 / 66 | 18 / 51 | 3.2 | 1.6 |
| | With a scheduler time slice of 0.3 ms for all threads but the compilers | 15 / 80, 10 / 48 | 20 / 86, 16 / 46 | 3.3, 3.0 | 7.7, 0.2 |

Batching took the federation from 1,890 blocks a second to about 1,490, and its event loops from 4.3 cores to 3.7. The total CPU does not show that.
Neither ZGC nor the time slice gained beyond the noise in the second series, so neither was taken. The choice of the worker that ran last, the zeros ahead of the
log's writes and the archive's one task for each record were not timed by themselves.

**The p99 did not improve, and the target of 18 ms is missed.** I had expected the hops and syncs to decide it. But in the quietest runs the p99 of consecutive periods
of 0.8 s alternates, as in 80, 19, 98, 19, 22, 46, 22, 63, 21, 19. That is the checkpoints' period of 2 s, and it remains with ZGC. A checkpoint occupies a thread of
every replica for 100 to 250 ms, and its block takes the fold up to 33 ms. I did not isolate how that delays the other blocks, or run without checkpoints.

## The cost of a sample for every block

`troth bench steady --grid --rate 5560 --ramp 10 --warmup 8 --seconds 8 --no-replay --heap 2g`, without start-up caches or the replicas' warm-up, on 32 AMD EPYC vCPUs.
The runs alternated, in this order, and passed the history checker. Times are p50 / p99 in ms.

| Samples | Effect | Acknowledgement | CPU a pledge, ms | Stolen CPU, s |
| --- | --- | --- | --- | --- |
| The 50 ms rule, 871c95c7 | 35 / 165 | 35 / 170 | 3.8 | 13.6 |
| Every block, 7599e739 | 17 / 126 | 21 / 99 | 3.5 | 4.9 |
| The 50 ms rule | 18 / 94 | 22 / 61 | 3.5 | 6.4 |
| Every block | 12 / 39 | 17 / 38 | 3.2 | 0.5 |
| The 50 ms rule | 11 / 28 | 16 / 32 | 3.1 | 0.1 |
| Every block | 11 / 32 | 16 / 32 | 3.1 | 0.3 |

The tail follows the stolen CPU, and these runs cannot tell the rules apart. On a network, each closing block pays one more round trip inside its group; that was not measured.

## Frames and system calls

A profile of three organizations at 3,000 pledges/s, without the compilers: socket calls and `epoll` take 9% for all connections together, syncs and writes 4%, and
signatures about 19%. A group of 3 has 16 frames a block, 4 of them for the sample. Two more could go, and neither change was built:

| Change (reasoning) | Why not |
| --- | --- |
| A follower's acknowledgement waits for its signature | About 1% of the CPU, and the leader would execute after the followers instead of beside them |
| The leader's report of its sync travels with the append | The leader's sync would precede the followers' |

One 6 s `perf` profile of one organization at 300 pledges/s, a minute after its start on 4 shared cores, is flat too. The group's event loop has 27%, the compilers 24%,
`sendto`, `recvfrom` and `epoll` 7%, syncs and writes 4%, and the signature library 4%. So I estimate a frame at 1% of the CPU.
