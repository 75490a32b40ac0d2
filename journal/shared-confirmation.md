# Taking work out of a common deadline

## Problem

With 12,500 rounds at one deadline among 60 organizations, rules version 2 took 1.2 to 2.5 s at the p99, more than release 0.1.0
([closing-trace.md](closing-trace.md)). The busiest home has 2,670 of the rounds. It sent about 50,000 `Confirm` messages, evaluated a round
for each answer, fell behind, and asked again.

## Measurement

A throwaway driver ran the `aligned` grid workload through 60 block executors. Each organization's virtual time advanced by the measured time of
its prepare, fold and seal stages, with 4 blocks in flight, 512 KiB of slices in each, 7 ms for consensus and 20 ms for a hop. It leaves out storage,
the API and collections. A second program replayed the busiest organization's blocks nine times; its column has the last six passes. Each row is **one run**, on 8
cores of a machine with a load average of 50 to 80, so differences under about 15% are noise.

| Step | Deadline-to-effect p50 / p99, ms | Busiest fold after the deadline, ms | Replayed, ms |
| --- | --- | --- | --- |
| Start, under a profiler | 597 / 1,081 | 1,063 | |
| Shared `Confirm`; `Prepare` and compilation up to 1 s early (e4569e5), under a profiler | 476 / 652 | 710 | |
| The same without the profiler and without checkpoints, as are the next rows | 395 / 582 | 595 | 452 to 641 |
| Postponed `Applied`, prefetching across outcomes, outcomes written without objects (c9dcccf) | 288 / 516 | 511 | 289 to 414 |
| Decisions on the fold's second thread, beside other homes' outcomes (163cc6f), in elapsed time | 297 / 337 | 365 | |

The first row had 5,560 other pledges a second and the rest 1,000, which flatters the first step. On 60 organizations on separate machines, one run with
everything but the last row gave 759 / 950 ms. Its deciding block came after 42 / 448 ms, where it had been 235 to 387 / 881 to 2,159. Most of what
remains there lies after the decision.

The floor for the busiest organization is 2,670 decisions, 157,000 outgoing messages, 12,500 incoming outcomes and about 40,000 effects. Warm, a decision costs
45 µs and an effect 5 µs, mostly in cache misses. That is 120 ms on one thread and 200 ms on the other.

## Sharing `Confirm`

[fresh-confirmation.md](fresh-confirmation.md) rejected this because a bundle would need other rounds' messages. But a `Confirmed` that names no round discloses
nothing. The round logs where each answer was delivered, at about 15 bytes for each, and the exporter proves it from that block.

| Question | Choice | Why |
| --- | --- | --- |
| May a round skip its early request if the peer is fresh? | No | At a busy home, decisions would rest on answers up to twice as old |
| May a round join a `Confirm` in transit? | Only with its first request | Later requests double the bound. After a pause, a backlog of old answers would double it once for each |
| A larger first bound? | No | It cannot tell a backlog from an outage |
| Use the streams' cumulative acknowledgements? | No | They need no message, but a bundle could not show when the acknowledged one was sent |

The home must ask itself early too. Otherwise its own vote puts each round at the back of the timer queue for a second evaluation.

**The price of the longer lead** is that a burst's locks are taken up to 1 s early. A firm pledge must fit beside them, a round with a slightly
earlier deadline needs a recall, and a home that is cut off in that second keeps them. A single round, such as a stampede's, has no margin.

## Other steps

- **`Applied`** was a fifth of the busiest fold, and its 4 MB filled the slice budget ahead of other homes' outcomes. Marking it as not urgent did nothing, because it
  shares a stream with urgent outcomes. So it now waits in the sender's state. A burst's rounds settle 750 ms later.
- **The window cache** had 16 slots, and a resource here has up to 100 windows. The tree walks were 8% of the fold, and are under 3% now that it grows.
- **Writing outcomes without objects** gained almost nothing: 213 samples against 222.
- **Bystanders' outcomes** cost the home 2% of its fold, so they are still sent with the others.
- **Not built:** computing the dispositions before the deadline (8% of the fold), a usage cache that grows (5%), and applying the home's own outcomes beside its next decisions.

## The lead

On separate machines the slowest participant's answer came 20 to 35 ms after the deadline. The lead now covers 14 of the last 16 round trips, and that of a
nearby organization is raised toward the mean. With the first of those changes, the mean time to the deciding block was 2 ms, against 5 to 7; the proposer changed as well.

A longer lead is a risk. In the partition simulation of [early-requests.md](early-requests.md), 10 seeds of about 500 finalized rounds gave 15 short ones with the first change, 15 with both,
and 19 with release 0.1.0. The first 6 seeds alone gave 12 against 9, so a small difference would not show.

## A mass of rounds

One subject opened 524,288 empty rounds with one deadline, while a probe cleared a round every second on the same two organizations. Three things failed in turn:

1. Timers fired in order of their due time, so the probe waited for the whole mass. A block with a backlog now also serves the later due times in turn.
2. The subject filled the home's limit, and 48 of 48 probes could not open. It now gets 15/16.
3. The probe's announcement queued behind the outcomes, and 15 of 26 probes were lost. Above 10,000 rounds, the home now limits its rate.

At 30,000 rounds a second, 3 of 26 probes were still lost, and the slowest took 2.5 s. At 15,000 none of 26 was lost and the slowest took 130 ms; in that run the
opening lasted 14 s past the deadline, and the slowest probe until then took 558 ms. A second run gave 105 and 634 ms. The machine was loaded.

One round's evaluation, and a participant's application of one outcome, are still never split.
