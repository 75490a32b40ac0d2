# Recovery time

The targets: with 10 million events of history, a restart serves a write within 5 s; a backlog of 600,000 messages drains
within 5 s; a replay runs at 500,000 events/s; a 300-pledge round is exported and verified within 1 s.

All runs used one shared 32-core machine, and "load" is its load average. The cluster had 2 organizations of 3 replicas, with
the history that [the benchmarks' README](../testtools/README.md#recovery-time) creates: 10,566,431 events in org-01, and more as the runs went on.

## Restart

`troth bench recovery replica` and `organization`, seconds from process start to a certified write. "Open rounds" adds
`troth bench steady --open-rounds 50000`, and "traffic" runs `troth bench steady --rate 5560` during the restarts.

| Build | State | Replica | Organization | Load |
| --- | --- | --- | --- | --- |
| a132431 | Idle, an earlier history of 11.9 million events | 3.67, 3.34, 3.24 | 5.41, 4.02, 4.17 | 26-28 |
| b8777a4 | Idle | 3.46, 3.19, 3.70 | 3.67, 3.38, 4.05 | 16-28 |
| Parallel library loading, alternating with the row above | Idle | 2.73, 2.87, 3.24 | 3.04, 3.22, 4.47 | 15-24 |
| The same | Open rounds, traffic | 7.50, 6.78, 5.07 | 6.60, 5.44, 4.90 | 21-23 |
| 7f4b34a, with `MetaspaceSize` | Open rounds, idle | 4.37, 4.62, 4.16 | 4.07, 4.53, 4.35 | 10-11 |
| 7f4b34a | Open rounds, traffic | 4.88, 5.66, 4.00 | 5.14, 5.75, 3.26 | 13-20 |

The last restarts of a row with traffic came near or after the end of that traffic, so the first two runs are the
representative ones. **An idle restart meets the target, and one under traffic with 50,000 open rounds misses it by up to
0.8 s.** The history checker passed both runs with traffic.

A wall-clock profile shows no cost for history itself. Of 3.8 s on the main thread, 2.0 s load live state (1.3 s of it escrow,
mostly commitments for future windows), 0.5 s set up TLS and 0.4 s start the API. Class loading is 0.6 s across these.

Each option below alternated with its baseline, on an idle replica with open rounds:

| Option | With | Without | Load | Decision |
| --- | --- | --- | --- | --- |
| `-Xms2g -XX:NewSize=1g` | 6.07, 5.99, 6.30 | 5.60, 4.87, 5.71 | 14-19 | Slower. I expected a gain; first-touch page faults are an untested explanation |
| `-XX:MetaspaceSize=128m` | 4.16, 3.91, 3.32 | 4.59, 4.49, 3.85 | 10-11 | Default. The GC log showed class loading starting a marking cycle, which shrank the heap from 2 GB to 68 MB just before the state was loaded |
| An AOT cache, on top of that | 2.62, 2.54, 2.47 | 4.36, 4.42, 4.61 | 10-11 | The largest gain, but not a default |

The cache (70 MB) came from one replica started with `-XX:AOTCacheOutput=FILE` and stopped with SIGTERM, and was used with
`-XX:AOTCache=FILE -XX:AOTMode=on`. It needs a training run for each build, and JDK 25.0.3 silently runs a cache's old classes
after the jars change, which in a replica could mean old rules. A default needs the build to create the cache and name it
after a hash of the jars. [start-up.md](start-up.md) describes how it now does.

## Backlog

`troth bench recovery backlog`: 600,000 announcements and outcomes for a paused organization. A stopped one was not
measured; it adds a restart and a cold JVM.

| Build | Drained, s | Acknowledged at the sender, s | Load |
| --- | --- | --- | --- |
| a132431 | 3.96 | 6.03 | 27 |
| 7f4b34a | 3.17, 5.14, 3.19 | 3.24, 5.48, 3.30 | 32, 33, 25 |

One run of three missed by 0.14 s. On an idle VM with 8 cores for both organizations, fc39b51 took 8.2, 5.5 and 5.5 s.

A profile gave the receiver's three replicas 27 s of CPU, which is 3.4 s on 8 cores: 21% in the checkpoint thread (8% in its
sort), 17% in the fold, 17% in the compilers and 10% in the collector. The GC log also showed 2.2 s without a collection between
the drain and its acknowledgement. My explanation, from the code: a checkpoint block's header needs the previous checkpoint's
digest, which is computed behind the write of the one before, so the seal stage waits once a checkpoint takes over 2 s.

A replica cannot skip or merge checkpoints, because the log marks them and each digest chains to the previous one. The leader
chooses the blocks, however, so `CheckpointPacer` can extend the interval from 2 s to at most 6 s. Two rules were tried. Each run below used
a new cluster with `--heap 2g` on 8 cores that other work also used. The builds of a series alternated.

| Series | Checkpoints are postponed | Drained, s | Acknowledged, s |
| --- | --- | --- | --- |
| Load 33-84 | Never | 7.57, 6.01, 5.30 | 7.97, 7.52, 5.31 |
| | Until the previous one is stored (b644c27) | 5.90, 5.33, 4.82 | 7.55, 5.88, 5.81 |
| Load 78-115 | Never | 5.81, 5.71, 5.40 | 5.84, 7.70, 5.83 |
| | Until the previous one is stored | 5.86, 4.84, 5.11, 7.35, 4.33 | 5.88, 5.42, 5.81, 8.12, 5.33 |
| | Also while blocks are mostly full of messages (1c19b4e) | 4.98, 4.33, 6.67, 6.99, 4.55 | 5.61, 5.26, 7.79, 7.40, 5.70 |

- The first rule was faster in five of six pairs, by a median of 0.6 s.
- The second was faster in three of five pairs, so **its gain is not shown**, and it was reverted. It avoids storing rounds as
  live just before they end, but mostly moves that checkpoint's work to after the drain.
- A faster sort was not tried. The keys share their first 8 bytes, so a cached prefix would not help.

## An empty disk

`troth bench recovery empty_disk` took 38.7, 40.4 and 38.8 s (7f4b34a, load 25-36, beside a replay). The replica re-executes
every block, so this time is linear in history, at about the speed of a replay. No checkpoint is transferred.

## Replay

`troth audit replay --archive`. The variants in a group ran at the same time, once each, so only differences within a group count.

| Group | Variant | Events/s |
| --- | --- | --- |
| Load 27 | a39286c, profiled, on the earlier history | 188,000 |
| Load 50 | b8777a4: all stages share a pool of 8 threads | 190,000 |
| | One thread for each serial stage (kept) | 202,000 |
| | The same, huge pages and `MaxTenuringThreshold=1` (kept), profiled | 215,000 |
| | The same, huge pages and the parallel collector | 216,000 |
| Load 31 | Parallel collector, 4 GB young generation | 267,000 |
| | G1, 16 blocks in flight instead of 64 | 267,000 |
| | G1, 256 blocks in flight | 264,000 |
| | ZGC | 190,000 |
| Load 23-37 | 7f4b34a, three runs in turn | 335,000, 333,000, 355,000 |

**The target is missed.** In the profiled run of 49 s, the fold thread used 25 s of CPU and the collector 33 s; G1's pauses in
the next group totalled 5 to 8 s. I guessed that the window of 64 blocks stalled the fold at checkpoints, and the window made
no difference. At that fold cost the ceiling is 415,000 events/s, so the remainder is in the fold and its allocation.

The earlier history could not be replayed by b8777a4, which reported other roots at height 1,396. The limit on timer work per
block had changed in between, which is the likely cause, and `RULES_VERSION` had not. After a release, such a change needs a
new version.

## Export and verification

The round had 262 pledges, the closest to 300 in a sample of 801, and its bundle has 308 KB (7f4b34a, load 2).

| Command | Seconds |
| --- | --- |
| `troth audit export ROUND --dir D --output FILE` | 4.30, 4.02, 3.96 |
| `troth audit verify FILE --federation FILE` | 2.06, 2.36, 2.01 |
| `curl` of `GET /v1/rounds/ROUND/bundle` | 0.62, 0.34, 0.39 |

**The two commands miss the target of 1 s.** The server exports the same bundle in about 0.4 s, so the rest is probably the
start of two cold JVMs. [start-up.md](start-up.md) has the profiles, and the changes that followed.

## Gridlock

`troth bench gridlock --dir D --no-replay` on 3 organizations, one of them paused for 8 s (7f4b34a, load 5-6). Every run was
valid, so no round aborted avoidably. There was no run without the pause to compare the untouched rounds with.

| Rounds | Measure | Three runs, ms | Target |
| --- | --- | --- | --- |
| Can finalize without the blocked capacity; all 240 did | Deadline to outcome, maximum | 3,017, 3,033, 3,013 | `grace` + 1 s = 4,000 |
| The same | Deadline to effect, maximum, which includes the paused organization | 8,237, 8,007, 7,961 | |
| Untouched | Deadline to effect, p99 | 87, 55, 57 | Unchanged |
| Contended, without the paused organization | Deadline to effect, p99 | 117, 93, 47 | |
| Need the paused organization | Deadline to effect, maximum | 8,289, 8,204, 8,200 | |
