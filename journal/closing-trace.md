# Where a round's closing time goes

**Problem.** Deadline-to-effect was one number, taken at the load generator. When it was high, nothing said whether the home, a
link, a participant or the load generator itself had been slow, and an [earlier run](sixty-organizations.md#where-it-breaks) was never explained.

## How it is traced

| Option | Verdict |
| --- | --- |
| A special build with timestamps, as [before](sixty-organizations.md#where-a-blocks-time-goes) | It cannot trace a release, and an operator cannot use it |
| Trace identifiers in messages | Messages are certified, so this would change the rules |
| Join the driver's timings with the times in the certified blocks | Chosen. The checker reads every block anyway, a run pays nothing, and it works on 0.1.0's logs |
| Histograms of each block's stages in every replica | Also chosen, because block times do not show what happens inside a block |

[the benchmarks' README](../testtools/README.md#the-trace) defines the stages. The first version counted the `Prepare` that a home sends to itself,
which made early requests look late. The runs during the work still count it in `last_request` and `last_answer`.

## Set-up

60 organizations of 3, 4 and 5 replicas on 84 virtual machines, 24 of 8 cores and 60 of 6, and a driver of 8 cores. Heaps were 2.5 GB,
and 5 GB on the 12 machines of the busiest organizations. Seven sites were 40 ms apart, so 13% of the pairs of organizations had no
added delay, and the three busiest shared a site. The driver had no added delay. Traffic went through user-space tunnels, with a round trip of 2 ms
inside a site. Clocks followed the driver's within 0.8 ms (p99). Processors differ by up to a factor of 2.

| | `troth bench ... --dir D --grid --no-replay` |
| --- | --- |
| T1 | `steady --feeds --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15` |
| T2 | `aligned --rate 5560 --open-rounds 37500 --aligned-rounds 12500 --preload-rate 11000 --ramp 12 --warmup 4 --seconds 10` |
| Peak | `steady --feeds --rate 556 --warmup 6 --seconds 15 --seed 7`, after T1 on the same replicas |

The driver ran with `-XX:+UseParallelGC -Xms26g -Xmx26g -Xmn19g -XX:SurvivorRatio=12 -XX:+AlwaysPreTouch -XX:MetaspaceSize=256m`.
Times are p50 / p99 / maximum in milliseconds. *Stolen* is the share of its time that the worst replica machine lost to its host.
CPU is that of the 240 replica processes, without the tunnels.

## Release 0.1.0 against d79b43c

Each command had `--runs 3`, and T1 and T2 each followed a start on empty disks. The machines were the same, but the builds did not
alternate: all of the release's runs came first, driven by the load generator of d2a41be. These are all the runs.

| Workload | Build | Acknowledgement | Deadline-to-effect | Skew p99 | Deadline-to-feed | CPU a pledge, ms | Stolen, % | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T1 | Target | p99 90 | p99 80, maximum 250 | | | 8 | | |
| | 5c5cb1b | 93 / 160 / 239 | 155 / 225 / 282 | 95 | 171 / 258 / 334 | 21.7 | 25 | Valid |
| | | 84 / 124 / 171 | 134 / 182 / 208 | 70 | 144 / 199 / 271 | 21.5 | 27 | Valid |
| | | 82 / 126 / 263 | 134 / 201 / 252 | 97 | 144 / 233 / 331 | 20.5 | 28 | Valid |
| | d79b43c | 82 / 136 / 211 | 67 / 112 / 164 | 81 | 80 / 138 / 184 | 24.0 | 22 | Valid |
| | | 81 / 120 / 240 | 60 / 105 / 202 | 80 | 70 / 122 / 226 | 23.4 | 20 | Valid |
| | | 77 / 112 / 199 | 55 / 100 / 135 | 70 | 63 / 124 / 175 | 21.8 | 23 | Valid |
| Peak | 5c5cb1b | 73 / 117 / 162 | 120 / 190 / 193 | 75 | 124 / 190 / 194 | 67 | 24 | Not checked |
| | | 71 / 118 / 206 | 116 / 175 / 185 | 89 | 122 / 181 / 188 | 67 | 41 | Not checked |
| | | 73 / 109 / 139 | 119 / 159 / 174 | 69 | 125 / 174 / 174 | 65 | 28 | Not checked |
| | d79b43c | 71 / 96 / 138 | 47 / 71 / 81 | 56 | 49 / 80 / 84 | 67 | 14 | Valid |
| | | 71 / 94 / 108 | 47 / 67 / 100 | 48 | 49 / 71 / 100 | 66 | 12 | Valid |
| | | 72 / 101 / 145 | 49 / 77 / 100 | 55 | 52 / 79 / 100 | 64 | 24 | Valid |
| T2 | Target | p99 200 | p99 300, maximum 500 | | | | | |
| | 5c5cb1b | 88 / 828 / 1,383 | 1,256 / 1,603 / 1,721 | 889 | | 29 | 14 | Correct; **99.89%** in time |
| | | 82 / 547 / 843 | 828 / 1,209 / 1,235 | 529 | | 24 | 15 | Valid |
| | | 84 / 456 / 778 | 693 / 991 / 1,068 | 404 | | 23 | 35 | Valid |
| | d79b43c | 84 / 1,313 / 2,048 | 1,704 / 2,490 / 2,649 | 1,299 | | 35 | 18 | Correct; **99.53%** in time |
| | | 80 / 835 / 1,406 | 1,219 / 1,888 / 1,960 | 984 | | 28 | 17 | Correct; **99.87%** in time |
| | | 76 / 585 / 973 | 815 / 1,171 / 1,309 | 589 | | 25 | 20 | Valid |

A T1 run has 2,085 rounds, and a Peak run only 209, so its p99 is its third slowest round.

### T1

The p99 halved, and still misses its target. Acknowledgement gained little, and a pledge costs 6 to 11% more CPU. Mean milliseconds, in each of the three runs:

| Stage | Floor | 5c5cb1b | Its slowest 1% | d79b43c | Its slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Deadline to the home's deciding block | 0 | 71, 62, 62 | 126, 109, 103 | 6.6, 6.0, 4.9 | 30, 18, 23 |
| That block to the last participant's block | 24 | 45, 39, 40 | 66, 52, 60 | 35, 34, 33 | 50, 45, 41 |
| That block to the driver | 4 | 31, 22, 25 | 46, 31, 56 | 27, 22, 20 | 44, 68, 49 |
| Then to the last effect's feed | | 11, 5, 6 | 24, 4, 22 | 11, 9, 7 | 16, 11, 16 |

- **Early requests gave about 60 ms of the mean,** and the home's shorter block and the participant's shorter wait about 7.
- **The largest stage of the tail is now the last one,** from a participant's proposal to the driver. In each run one organization, a different one
  each time, was last in 8 to 12 of the 21 slowest rounds. The last participant's block was proposed after 84, 79 and 78 ms (p99).
- **A block still takes 10 ms at a leader:** `wait` 2.6, `commit` 5.0, `execute` 0.55 and `certify` 2.3 (means over the second and third runs).
  Under 0.1% of any stage took over 32 ms, on leaders or followers. So a good part of the last stage's tail lies after the
  certificate, in the API, the tunnels or the driver, which lost 2 to 5 s to its host in a run. That part has no timer yet.

### T2

**d79b43c is slower than the release in every run,** by 55%, 56% and 18% at the p99. Milliseconds, in each of the three runs:

| Stage | 5c5cb1b | d79b43c |
| --- | --- | --- |
| Deciding block, p50 | 478, 312, 282 | 387, 289, 235 |
| Deciding block, p99 | 1,058, 831, 655 | 2,159, 1,620, 881 |
| Last request, p99 | 297, 238, 214 | 1,697, 1,207, 162 |
| Deciding block to the last participant's block, p50 | 329, 172, 169 | 362, 301, 261 |
| That block to the driver, p50 | 417, 294, 236 | 809, 584, 304 |
| Deadline to the last participant's block, p99, which the driver cannot delay | 1,562, 1,195, 966 | 2,429, 1,834, 1,146 |
| Collections during the run | 514, 519, 519 | 811, 804, 794 |

- **The tail is the busiest home's second wave of requests.** It was the home of 116 to 121 of the 125 slowest rounds. An answer's age is the
  home's block time minus its request's time, and the first bound is at most 1 s. So a home that is over a second behind finds the
  answers stale and asks again. Changing that changes the rules, and was not tried.
- **Early requests barely help a burst.** The median round is decided 23 to 91 ms sooner, and the later stages lose more than that.
- **Closing costs more.** CPU rose by 10 to 21%, and collections by 55%. These runs were not profiled.
- Nothing was changed for T2 by itself. The candidates are that bound, a lead that grows with the number of rounds that are due, and sending
  bystanders' outcomes after the participants'.

## Runs during the work

c0f5927 has [early requests](early-requests.md#exact-rules-of-version-4), and d7f4ea8 also has [early commits](early-commit.md). These are all
the runs, in order, on an earlier set of machines. Except in the last two, the driver had `-Xmn12g` and did not touch its heap at start.

| Build | Run | Acknowledgement | Deadline-to-effect | Deadline-to-feed | CPU a pledge, ms | Stolen, % | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c0f5927 | T1, first | 93 / 226 / 605 | 92 / 389 / 579 | 106 / 393 / 582 | 23 | 42 | Valid |
| | T1, second | 84 / 128 / 185 | 72 / 112 / 141 | 79 / 128 / 158 | 23 | 23 | Valid |
| | Peak, with a 4 s warm-up | 76 / 325 / 451 | 59 / 270 / 343 | 61 / 437 / 557 | 72 | 19 | Not checked |
| | T2 with `--feeds`, after those, with 50,000 open rounds | 87 / 897 / 1,437 | 1,141 / 1,726 / 2,111 | 2,963 / 3,967 / 4,022 | 29 | 20 | Correct; **99.75%** in time |
| d7f4ea8 | T2, after a start | 105 / 1,397 / 2,069 | 1,608 / 3,070 / 3,201 | | 38 | 34 | Correct; **99.44%** in time |
| | T1 after it, with a 15 s ramp and seed 5 | 87 / 215 / 401 | 88 / 268 / 382 | 113 / 372 / 475 | 22 | 49 | Not checked |
| | T1, second | 82 / 211 / 415 | 82 / 293 / 368 | 104 / 405 / 468 | 21 | 47 | Not checked |

**The two builds' T1 runs cannot be compared.** Several machines lost twice as much time to their hosts in the last two runs as in the best one.

### Steady load

Mean milliseconds in the second run of c0f5927. The floor is one one-way trip and two blocks of 4 ms.

| Stage | Floor | All rounds | Slowest 1% |
| --- | --- | --- | --- |
| Deadline to the home's deciding block | 0 | 9.6 | 31 |
| That block to the last participant's block | 24 | 40 | 52 |
| That block to the driver | 4 | 25 | 40 |
| Then to the last effect's feed | | 5.2 | 4.9 |

A typical block took 13 ms to reach the driver, and the slowest of a round's participants twice that. Two organizations were last in
12 of the 21 slowest rounds. Collections had a median pause of 6 ms and a p99 of 15. In the first run's slowest rounds, the feed returned
the effects up to 413 ms before the outcome stream reported them, so some of that tail was spent after certification.

The leaders' histograms in the last run of d7f4ea8:

| Stage | Mean, ms | Over 8 ms, % | Over 32 ms, % |
| --- | --- | --- | --- |
| `wait` | 2.5 | 4.3 | 0.02 |
| `commit` | 5.0 | 8.5 | 0.24 |
| `execute` | 0.5 | 0.13 | 0.00 |
| `certify` | 2.2 | 1.7 | 0.05 |
| `slice_transit`, with 20 ms of network for most pairs | 29.5 | 96 | 28 |

No stage of a block explains that run's p99 of 293 ms. Its five slowest pledges all went through the busiest organization, one of
whose machines lost 30% of its time. Our reading is that the clients of a starved replica set that tail. We also suspected the driver, which lost 3 s,
but later runs lost more and had no such tail.

### Aligned deadlines

| Stage, ms | c0f5927, p50 / p99 | d7f4ea8 after a start, p50 / p99 | Its slowest 1%, mean |
| --- | --- | --- | --- |
| First request | -72 / -35 | -91 / -59 | -128 |
| Last request | 9 / 942 | 9 / 2,265 | 2,301 |
| Last answer | 133 / 1,355 | 203 / 2,694 | 2,666 |
| Deciding block | 288 / 942 | 467 / 2,807 | 2,861 |
| From there to the last participant's block | 258 / 760 | 377 / 1,367 | 193 |
| From there to the driver | 642 / 778 | 711 / 919 | 41 |

- **One round trip of lead is too little for a burst.** Participants needed hundreds of milliseconds to answer all the requests.
- **The busiest homes' execution is the limit.** On the busiest organization's replicas, 14% of the blocks took over 128 ms from
  entering the pipeline to being sealed. Committing took 9 ms.
- **A home that falls behind asks again,** which adds waves of answers to the same queue. The slowest rounds' last request left 2.3 s after the deadline.
- **The driver is part of the median.** It receives 750,000 outcomes at once, and the time from a participant's block to the driver is
  far larger in the burst than after it. The trace's `last_block` was added for this, because the driver cannot delay it.

## The stages of `troth_stage_seconds`

`troth_stage_seconds` is a histogram by `stage`. The stages from `wait` to `certify` are consecutive.

| `stage` | On | From | To |
| --- | --- | --- | --- |
| `wait` | The leader | The arrival of a block's oldest command or slice, except slices that nothing waits for | The block's proposal |
| `commit` | The leader | The proposal | The committed block enters the pipeline |
| `execute` | All | That | The block is sealed |
| `certify` | All | That | A majority's signatures are verified |
| `slice_transit` | The leader | A peer proposes a block with closing messages, by the peer's clock | Its verified slice is queued here. This includes the peer's `commit`, `execute` and `certify` |
