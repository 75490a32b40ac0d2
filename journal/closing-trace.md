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

[testing.md](../docs/testing.md#the-trace) defines the stages. The first version counted the `Prepare` that a home sends to itself,
which made early requests look late. The runs below still count it in `last_request` and `last_answer`.

## Set-up

60 organizations of 3, 4 and 5 replicas on 84 virtual machines, 24 of 8 cores and 60 of 6, and a driver of 8 cores. Heaps were 2.5 GB,
and 5 GB on the 12 machines of the busiest organizations. Seven sites were 40 ms apart, so 13% of the pairs of organizations had no
added delay, and the three busiest shared a site. The driver had no added delay. Traffic went through user-space tunnels, with a round trip of 2 ms
inside a site. Clocks followed the driver's within 0.8 ms (p99). Processors differ by up to a factor of 2.

| | `troth bench ... --dir D --grid --no-replay` |
| --- | --- |
| T1 | `steady --feeds --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15` |
| T2 | `aligned --rate 5560 --open-rounds 37500 --aligned-rounds 12500 --preload-rate 11000 --ramp 12 --warmup 4 --seconds 10` |
| Peak | `steady --feeds --rate 556 --seconds 15`, after T1 on the same replicas |

## Runs during the work

c0f5927 has [early requests](../docs/protocol.md#early-requests), and d7f4ea8 also has [early commits](early-commit.md). These are all
the runs, in order. Times are p50 / p99 / maximum in milliseconds. *Stolen* is the share of its time that the worst replica machine lost to its host.

| Build | Run | Acknowledgement | Deadline-to-effect | Deadline-to-feed | CPU a pledge, ms | Stolen, % | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c0f5927 | T1, first | 93 / 226 / 605 | 92 / 389 / 579 | 106 / 393 / 582 | 23 | 42 | Valid |
| | T1, second | 84 / 128 / 185 | 72 / 112 / 141 | 79 / 128 / 158 | 23 | 23 | Valid |
| | Peak, from a new driver | 76 / 325 / 451 | 59 / 270 / 343 | 61 / 437 / 557 | 72 | 19 | Not checked |
| | T2 with `--feeds`, after those, with 50,000 open rounds | 87 / 897 / 1,437 | 1,141 / 1,726 / 2,111 | 2,963 / 3,967 / 4,022 | 29 | 20 | Correct; **99.75%** in time |
| d7f4ea8 | T2, after a start | 105 / 1,397 / 2,069 | 1,608 / 3,070 / 3,201 | | 38 | 34 | Correct; **99.44%** in time |
| | T1 after it, with a 15 s ramp | 87 / 215 / 401 | 88 / 268 / 382 | 113 / 372 / 475 | 22 | 49 | Not checked |
| | T1, second | 82 / 211 / 415 | 82 / 293 / 368 | 104 / 405 / 468 | 21 | 47 | Not checked |

**The two builds' T1 runs cannot be compared.** The driver's machine lost 3 to 4 s to its host in the last two runs, and 0.3 s in the best one.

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
whose machines lost 30% of its time. Our reading is that clients of a starved replica, and the starved driver, set that tail.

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
