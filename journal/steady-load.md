# The cost of a steady load

**Problem.** At 60 organizations and 556 pledges/s, release 0.5.0 spent 55 ms of CPU a pledge against a limit of 5, and an outcome waited 13 ms for its block.
Its 210 replicas overloaded one 32-core machine. The aim there is an effect's p99 of 150 ms.

**Result. That aim is missed: the p99 is 2.0 to 2.5 s.** Idle CPU fell by a third, not by half. A block has as many frames as before. At 5,560/s the changes gain no CPU.

## Sixty organizations on one machine

32 vCPUs and 128 GiB that ran nothing else. **Each column is one run.** 0.5.0 had `--heap 256m --min-block-interval 40ms`, `-Xmn48m` and only the first compiler,
without huge pages or pre-touching. The others had the defaults.

```sh
./troth cluster start --dir D --organizations 60 --replicas 5,3,3,3
./troth bench steady --dir D --grid --acknowledge --rate 556 --open-rounds 50000 --ramp 60 --seconds 30 --no-replay --seed 71
```

| | 0.5.0 | Version 5 | Version 6 |
| --- | --- | --- | --- |
| Ready after, s | 114 | 54 | 56 |
| Idle: cores without the compiler | 13.9 | 9.4 | 8.9 |
| Idle: context switches a second | 74,800 | 33,500 | 33,200 |
| Opening 50,000 rounds, s | 305 | 111 | 116 |
| Timely pledges acknowledged | No report within 9 minutes | 57% | 83% |
| Effect p50 / p99, ms | | 368 / 2,501 | 826 / 2,048 |
| Acknowledgement p50 / p99, ms | | 1,775 / 2,754 | 1,050 / 2,593 |
| CPU a pledge, ms | All cores were busy | 56 | 53 |
| Memory in use, GiB | 69 | 79 | 72 |
| History checker | Not run | Passed | Passed |

No run is `valid`. The idle figures are samples of 4 s, 10 s after the start. On another day, 0.5.0 had a p99 of 4,280 ms and 57% with the same options, so the hosts differ by more than a little.

**What stands in the way.** The machine is still saturated, at 29 to 31 cores.

- **Idle work takes 9 cores:** 4 on the groups' event loops, 3.2 on the peers' and 1.3 on the timers. The federation sends 36,000 frames a second when idle, and sending and receiving one costs
  about 200 µs, because each process wakes with cold caches. The profile is flat. Only fewer frames would help, and most of them detect failures.
- **The other 21 cores** go to blocks and slices. In a sample of version 5, the groups' event loops took 10 cores in all.
- **The optimizing compiler does not fit.** With it and the default thresholds, the compilers took 9.7 cores after the start, and the run had not been measured after 8 minutes.
- Not explained: in the sample of version 6 the API's threads took 2 cores, the first compiler 2.2, and few blocks ran. The API's code is cold when the pledges begin, which may be why acknowledgements take seconds.

## Blocks and slices

`troth bench census`, with one change added in each row. Counts are per second over the federation, and times are p50 / p99 in virtual ms. At 556/s there are 6 s and only 82 rounds,
so the effect's p99 is the slowest round. At 5,560/s there are 2 s and 275 rounds.

| 556 pledges/s | Blocks | Slices | Acknowledgement | Effect | Verdict |
| --- | --- | --- | --- | --- | --- |
| The pacing of 0.5.0 | 2,193 | 4,519 | 77 / 108 | 51 / 125 | |
| A delayed slice waits 250 ms for another input | 2,051 | 4,453 | 76 / 108 | 50 / 126 | **Kept** |
| Outcomes skip the rate limiter | 2,089 | 4,456 | 76 / 110 | 37 / 109 | **Kept** |
| Version 6: an outcome causes a probe at most every 4 s | 1,914 | 3,602 | 75 / 107 | 37 / 118 | **Kept** |
| *Instead of version 6:* senders batch for 750 ms, not 500 | 2,074 | 4,320 | 76 / 108 | 38 / 106 | Too little |
| *Instead:* 25 ms between ordinary blocks | 1,931 | 4,437 | 89 / 125 | 36 / 117 | Misses the acknowledgement's 120 |
| *Instead:* probes skip the limiter too | 2,176 | 4,442 | 76 / 110 | 36 / 94 | See below |
| *Instead:* so do their answers | 2,311 | 4,486 | 75 / 110 | 36 / 119 | No |

| 5,560 pledges/s | Blocks | Slices | Acknowledgement | Effect | Verdict |
| --- | --- | --- | --- | --- | --- |
| The pacing of 0.5.0 | 3,482 | 19,073 | 87 / 115 | 53 / 82 | |
| Delayed slices wait, and outcomes skip the limiter | 4,689 | 19,761 | 81 / 111 | 40 / 88 | **Kept** |
| Probes skip it too | 6,553 | 20,172 | 78 / 107 | 42 / 77 | 40% more blocks |

**Outcomes that never wait cost 35% more blocks at 5,560/s,** for 13 ms of the median and nothing of the p99. The limiter's debt is capped, so the other inputs still get a block 20 ms after each outcome's.
Letting outcomes add debt beyond that cap is the next thing to try. A longer ordinary interval was not measured at this rate: that run lacked heap. Outcomes also still obey `min_block_interval`, and
the pacer's bound at full load, which is 6 ms after a burst of 16.

The sender marks a slice as deferrable, because only it knows whether an `Applied` or an acknowledgement is urgent. A client that waits for an announcement ends the deferral. Sender and receiver together
delay a message for at most 1 s, the earlier bound of the sender alone. Below 16 organizations nothing is deferred, because the wait would be under 60 ms.

That wait first applied to every size, and its 5 ms changed the schedules of two tests. One then offloaded a further segment. The other exposed [a halt that has another cause](#a-lost-hosts-certificate).

## Threads

Running every stage on the event loop had been [rejected](block-overhead.md), because a long fold would stop heartbeats, and no prediction excludes a stalled store. `InliningEventLoop` bounds the delay instead.
Short tasks run on the loop's thread for 1.5 ms, and a second thread takes the loop over after 3 ms. Its timer is a `timerfd`, because arming one of the JDK's would wake the thread whose wake-up is to be saved.
An executor stays off the loops for 100 ms after a long task, and for 5 s after a sync, so a busy replica keeps its parallel stages. The executors were not merged: their threads start on demand.

Four federations of 3 × 3 replicas ran at once on 6 cores, at 20 pledges/s, with only the first compiler. The machine was overloaded, so no run is valid, and CPU times differ by 10% from noise. Per second:

| | Idle: CPU, ms | Switches | System calls | Loaded: CPU, ms | Switches | System calls |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 499 | 3,232 | 7,411 | 834 | 4,096 | 11,621 |
| Periodic tasks share ticks | 436 | 2,850 | 6,219 | 657 | 3,454 | 11,563 |
| Short tasks run on the event loops | 400 | 1,693 | 4,607 | 762 | 2,616 | 10,559 |
| With huge pages | 365 | 1,672 | 4,569 | 714 | 2,682 | 11,323 |

Inlining halves an idle replica's context switches, but **these runs show no gain in CPU under load from it.** Its effect at the highest rates was not measured.
I had turned huge pages off for small replicas without measuring, and turned them on again.

Frames were not combined. A block's 16 frames in a group of 3 are separated by a sync, a round trip or the fold, so sharing a record would delay the commit.

## Four organizations on one machine

0.5.0 and `9e2d9fc1` under version 6 alternated three times on 32 idle vCPUs. Times are in ms, in the order of the runs. The first run of 0.5.0 waited 104 s for the host's CPUs, and the others at most 14 s.

```sh
TROTH_RULES_VERSION=6 ./troth cluster start --dir D --organizations 4 --heap 6g     # each bench has --dir D --no-replay
./troth bench aligned --grid --rate 5560 --aligned-rounds 5000 --preload-rate 20000 --ramp 8 --warmup 2 --seconds 8 --seed 61
./troth bench steady --grid --rate 5560 --ramp 3 --warmup 4 --seconds 10 --seed 62
```

| Workload | Measure | 0.5.0 | Version 6 |
| --- | --- | --- | --- |
| 5,000 rounds at one deadline | Effect p99 | 441, 349, 357 | 294, 320, 339 |
| | The trace's `last_block` p99 | 221, 184, 204 | 178, 193, 207 |
| | Acknowledgement p99 | 251, 217, 242 | 190, 185, 222 |
| | CPU a pledge | 2.93, 2.78, 2.73 | 2.59, 2.65, 2.65 |
| 5,560/s | Effect p99 | 31, 18, 17 | 19, 17, 21 |
| | Acknowledgement p99 | 37, 28, 27 | 26, 26, 28 |
| | CPU a pledge | 2.25, 2.21, 1.96 | 1.91, 1.80, 2.04 |

All twelve reports are `valid`, passed the history checker, and acknowledged at least 99.997% of the timely pledges. **Neither workload is clearly slower.** The lower effect p99 at the common deadline may come from
the driver, which now reads `WatchOutcomes`: `last_block` does not depend on the driver, and did not change. The comparison includes every change since 0.5.0, so it does not isolate inlining.

**90,000/s is still unmeasured.** It followed as a third benchmark, and a timeout of 195 s for the whole sequence ended it in all six runs. The first two had taken 160 to 186 s.

**These changes have no checked fault run under load.** Two runs of `run_scenario.py --fault-seconds 240 --gap-seconds 16`, under versions 5 and 6, ended with an error before any checker ran, because the machine lacked `nft`.
The script does not test for it at the start, and reports the error only when the period of faults has ended.

## A crowded host

From five replicas a core, `troth cluster start` adds `crowded-host.options`: only the first compiler, 80 ms between blocks that close no round, and a batching interval of 1 s. Without the last two, and on a
host that took 5 cores away, 17% of the timely pledges were acknowledged, the p99 was 4,365 ms, and opening the rounds took 223 s. The serial collector was no better. These settings were not measured separately.

The start-up cache is now also trained with 12 s of single pledges. What that gains was not measured.

## A lost host's certificate

After two site recoveries the whole group restarts beside a host that was lost between them. In 3 of 60 seeds of `SiteRecoveryTest.electsNoHostThatWasLostBetweenTwoRecoveries`, a recovered replica halts with
"This replica has diverged". The header that it calls certified has the abandoned history's time. Probably `CertificateFetcher` got that certificate from the lost host while the replica executed its log again.
This is not fixed, and `LostHostKnownIssueTest` reproduces it under rules version 5.
