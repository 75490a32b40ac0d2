# Where the time goes

**This is not the full size.** It has the exchange's 4,000 agents, 50,000 open rounds and 556 pledges/s, but 20 organizations of 3 replicas, and not 60. They shared one 32-vCPU Intel Xeon virtual machine
with the driver, without any network delay. Their 1 GB heaps took 78 of its 125 GB, so 60 do not fit. Each column is one run at commit 926f46b9, without the replicas' warm-up. The history checker passed after both.

| | Steady peak, 20 s | 12,500 further rounds at one deadline, beside that load |
| --- | --- | --- |
| Deadline to effect, typical / p99 | 49 / 94 ms | 2.5 / 9.2 s; the last after 9.5 s |
| Its limit | About 1 ms: two blocks | About 0.4 s: 13 core-seconds on 32 cores |
| Acknowledgement, typical / p99 | 49 / 90 ms; limit about 2 ms: three blocks | 86 ms / 3.2 s |
| CPU a pledge | 33 ms; limit 3.3 ms | |
| Pledges refused as late | 0 of 11,125 | **268 of 11,356**, so the run is not `valid` |
| Phase 1, the decision: typical / p99 round | 14 / 43 ms | 0 / 2.7 s |
| Phase 2, the outcome's transit | 26 / 54 ms | 0.4 / 1.3 s |
| Phase 3, the last participant's block, until the driver has its report | 10 / 35 ms | 2.5 / 6.6 s |
| Organizations that have issued 90% of their effects: half / 90% / last | | 2.1 / 2.6 / 5.6 s. The long tail is 3.0 s |
| Organizations that have every outcome of that deadline: half / 90% / last | | 8.9 / 9.0 / 9.0 s. All wait for the same rounds |
| Cores that compute: JIT compilers | 8.4 | 11.7 |
| The fold | 1.4 | 3.2 |
| Other stages, storage and garbage collection | 2.3 | 4.9 |
| Cores that send: the network's and the API's threads | 6.7 | 5.6 |
| Samples of a replica with a thread that waits for a disk | 7.5% | 15% |
| Threads that wait for a core, on average | 21, beside 19 that run | 157, beside 25 that run |
| Cores that the host took | 3.6 | About 3 |
| A block's mean `wait` / `commit` / `execute` / `certify`, ms | 8.7 / 3.8 / 1.1 / 1.0 | 20 / 21 / 47 / 8.5 |
| The last ones | The three slowest rounds were two to three times slower in every phase | The busiest organization, which had 11% of the effects. It was the last participant of all of the slowest 1% of the rounds |

## What it shows

- **The steady load mostly waits for the next block.** A block takes 6 ms from its proposal to its certificate, but an input first waits 8.7 ms for the [interval between blocks](sixty-organizations-version-4.md#steady-load-change-by-change), at each hop.
  That interval saves CPU, of which the fold needs only 7%. The compilers take 45%, two minutes after the start, and the network's threads 36%.
- **The common deadline waits for cores.** Six threads waited for each one that ran, and the compilers took 46% of the CPU. Its last effect came after 24 times the limit.
- **The last organization had more work and no more CPU.** It had five times the effects of the smallest, and 1.45 cores against 1.14: Linux shares the machine equally among the replicas.
  In 9.5 s, each of its folds ran for 0.6 s and waited 3.2 s for a core. Its backlog delayed its other pledges, which were the slowest ones, and probably the steady rounds for which all organizations then waited. [A later run](overload-makes-pledges-late.md#fixed-pledges-that-waited-at-the-home-during-a-common-deadline) traced the late pledges.

The compilers' share and the equal sharing belong to this set-up: cold replicas on one machine. So the table does not say what limits warm replicas on machines of their own, and no change was made because of it.
The next run should have the warm-up, and one machine for each busy replica.

## Method

```sh
./troth cluster start --dir D --organizations 20 --heap 1g --jvm-option=-Dtroth.warmup=false
export TROTH_JAVA_OPTIONS='-XX:+UseParallelGC -Xmx16g -Xms8g'
bench() { tools/phase-profile/record_run.py D "$1.jsonl" ./troth bench "$@" --dir D --grid --no-replay --rate 556; }
bench steady --acknowledge --open-rounds 50000 --ramp 40 --warmup 20 --seconds 20
bench aligned --aligned-rounds 12500 --round-size 12 --preload-rate 4000 --warmup 4 --seconds 20 --seed 3
tools/phase-profile/summarize_run.py steady.jsonl START END    # the times of "0% measured" and "100% measured"
tools/phase-profile/summarize_run.py aligned.jsonl DEADLINE    # deadline_millis of the report's trace, in seconds
```

The phases of rounds come from the benchmark's trace. The recorder reads each thread's `schedstat` and state, and the metrics of one replica of each organization.
The second column's CPU rows end when 90% of the organizations had every outcome. The recorder starved then too, and read each replica only twice in those 9 s, so they are rough.
A first steady run shared the machine with a test suite and was repeated on a new cluster; it had 56 / 114 ms. The second column followed that first run, with the test suite paused from 5 s before the measurement.

**The limits are estimates** from the [unit costs](one-machine-earlier-builds.md#roofline). A block is 1.7 ms of work on three replicas, so about 0.6 ms long. The steady load had 1.9 blocks a pledge, and a pledge costs 37 µs beside them.
The common deadline has 150,000 pledges at 37 µs, and 12,500 outcomes at each of 60 replicas, for which I assumed 10 µs.
