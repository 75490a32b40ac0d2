# Asking one round trip before the deadline

## Problem

Closing took three one-way trips after the deadline: `Prepare`, the votes and the outcome. Only the last is necessary.

## Design

The home asks each participant one round trip early, and participants never vote unasked: a lock that nobody requested could be taken
for a home that is already unreachable, and no timeout may release it.

A first design sent an early `Prepare` for every pledge, and needed a further rule for firm pledges that arrive after it. With
[fresh confirmation](fresh-confirmation.md) that rule falls away. A firm vote only says that its organization is there, which is what
`Confirm` asks. So the early request is a `Confirm`, firm pledges are `READY` at the deadline without a message, and an organization that
has not answered is simply not fresh. Only shared pledges get an early `Prepare`.

One rule of confirmation had to change. An unreachable organization that the round does not need now owes an answer from before the
deadline, and that blocked any further `Confirm` for a whole grace. The home may now ask the others, if they would be sufficient.

An organization without a sample gets the mean lead of the others. Among 60 organizations, a small pair meets about once in 15 s, so
without that the pairs that are new after a start would set the p99.

## Simulation

8 organizations of 3 replicas, 40 ms apart, with 5 ms blocks and 20 s of the grid workload at 1,112 pledges/s. The driver is that of
[firm-confirmation.md](firm-confirmation.md). Cells are deadline-to-effect p50 / p99 in ms, for one seed unless stated.

| | 0.1.0 | Rules version 2 (7fca8d5) | With early requests |
| --- | --- | --- | --- |
| Healthy, a tenth shared | 94 / 163 | 94 / 157 | 38 / 102 |
| Its closing messages a round | 21.8 | 21.8 | 25.0 |
| Pledges until the deadline | 94 / 155 | | 38 / 106 |
| Its refused pledges; finalized rounds | 224; 501 | | 220; 498 |
| Round trips of 10 to 200 ms | 195 / 364 | | 79 / 147 |
| Partitions of 1 s, 8 seeds: short rounds of 4,003 finalized | 18 | | 12 |
| Contention, deadlines 25 ms apart | 88 / 155 | 88 / 153 | 35 / 108 |
| The same, with another home cut off for 10 s | 88 / 271 | 88 / 153 | 35 / 115 |
| 300 rounds at one deadline, a fifth contended | 202 / 285 | 228 / 315 | 205 / 320 |
| The same, all contended | 207 / 429 | 208 / 558 | 207 / 562 |
| A chain of 96 rounds that each need both neighbors' locks | 2,355 / 3,420 | 3,138 / 3,969 | 3,116 / 4,006 |

A short round is one whose reachable organizations miss the target. There are few, so 12 against 18 shows no increase and not much more; in
two of the seeds the early requests had more. In the last three rows the rounds are the first of their homes, which have no lead yet.

**Fresh confirmation costs contended rounds up to 30% of their p99.** A round that has waited for a lock for longer than the bound asks
again, one round trip for each link of a chain.

## A longer lead

On 60 organizations the deciding block came 10 ms after the deadline on average, and 31 ms in the slowest rounds. I tried a lead that covers seven of
eight recent round trips, up to 1.5 times the shortest. In the simulation it gave 37 / 94, and 10 short rounds against 9 in the four seeds
that finished. That is too little evidence against a risk that grows with the lead, so it is not in the code. The simulated links vary much
less than real ones; measure it on separate machines.

## What is wrong at a common deadline

With 12,500 rounds at one instant, a lead of one round trip is far too short: the requests alone take several hundred milliseconds. The
busiest homes then fall more than 1 s behind, find their answers stale, and ask again, which adds a second wave to the same queue.

Two quick remedies were considered and not built. A larger first bound, or one that discounts the home's own delay, would also accept old answers
after an outage or a pause of the home. Deciding rounds before starting others changes only the order, and the total work stays.

The remedy that I would build is one `Confirm` for each peer and block, for all rounds, with each round logging the shared answer as its cause.
That takes the firm pledges' messages out of the burst (about 50,000 at the busiest home), and lets a home keep its peers fresh while rounds wait
for locks, which removes the cost above. Shared pledges could then be asked with a lead that grows with the number of rounds due, since their
votes would no longer have to be fresh. Also, each `Confirmed` causes an evaluation today, and so uses the block's timer budget, even when the round
still awaits a vote.

## Exact rules of version 4

The home asks each owner one round trip before the deadline, so that it can decide in the deadline's own block.

- It asks at most 1 s early. The lead is 11/8 (9/8 in a round of versions 2 and 3) of the smallest of its
  last 16 round trips to that organization. A home that has measured none asks at the deadline.
- The owner gets a probe, and a request for each claim's total, which follows later pledges, withdrawals and replacements.
- A round that still misses its target probes its whole audience, if that has at most 16 members, and otherwise those with a lead of 150 ms or more. So does a round without pledges. A shared pledge that arrives in the last round trip still needs one for its grant.
- An early report excludes no pledge. If it expected less than was requested, the home asks again after the deadline.
