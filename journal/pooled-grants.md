# Pooled grants

**Problem.** Under rules version 5, each round has its own grant on each resource. A paused home held four times its caps, and 4,000 resources that were each shared among 30 rounds took 6 to 9 s.
[pooled-grant-schema](pooled-grant-schema.md) specified one grant for each home, deadline and resource. This entry covers its implementation; [protocol.md](../docs/protocol.md#pooled-grants) has the rules.

## Departures from the schema

| Topic | Specified | Built, and why |
| --- | --- | --- |
| A decline before the outcome | A release consumes the declined kW first, even if they were granted for another round | They stay usable by the pool's live pledges, and the home states what it forfeits. The specified rule aborted rounds that version 5 finalizes (`PartialGrantDeclineTest`) |
| Evidence in a bundle | The logged limits, and the owner's bound in `Applied` | Only the limits. A bundle still verifies alone, but **a false limit is the home's word until `replay` reads its whole log**. Version 5's bundle has the owner's certified report |
| `complete` | Keeps what the pledges of unapplied rounds could commit | Keeps `requested`, which is less, and needs no visit of the rounds |
| Limits | Whole profiles | Only the intervals that the pledges could exceed, so an uncontended report has none |
| The lead | 1 s at a common deadline | 3 s from 4,096 rounds on. The cost is that grants hold capacity, and refuse lower limits, for 2 s longer |

The model has the specified rules for declines and `complete`, so only tests cover those two.

## The priority wait

`tools/contention-benchmark` runs the real folds in virtual time, with 20 ms links and 5 ms blocks, and charges no CPU time. Its oracle decides the rounds one at a time, and shares no code with the product.
Times are from the deadline to the certified decision, in ms. In the skewed markets, popular resources and homes get most rounds, with four windows and some budgets. In the chain, each round needs two resources, and shares one with either neighbor.

| Wait | Skewed, 8 homes, 570 rounds: p99 of 3 seeds | Skewed, 60 homes, 2,350 rounds: p99 of 2 seeds | Chain of 20: last; statuses unlike the oracle's | Chain of 399: last; finalized, of the oracle's 200 |
| --- | --- | --- | --- | --- |
| 1 | 125 | 130 | 329; 70% | 479; 184 |
| 120 | 185 to 187 | 190, 191 | 310; 60% | 572; 190 |
| **250** | 302 to 312 | 325 | 436; 60% | 696; 181 |
| 500 | 387 to 420 | 574, 575 | 760; 40% | 929; 190 |
| 30,000 | 387 to 420 | 1,485, 1,525 | 1,067; 0 | 19,276; 200 |

Every skewed run had the oracle's selections, even with 1 ms, because the conflicts were resolved before the deadline. No run had an avoidable abort or exceeded a capacity.
So these markets do not favor 250 over 120. The wait matters when the earlier home is late, or a pledge arrives in the last round trips, which the benchmark does not vary. The default is the longest of the five that meets T5's 500 ms with 60 homes.
A long chain needs a wait of about 50 ms a round for exact priority.

Version 5 in the 8-home market had a p99 of 3,345 and 3,349 ms, and 8% of its statuses differed from the oracle's.

## T5

4,000 resources, each shared among 30 of 3,000 rounds.

| Homes | p99 without contention | With | Most messages to one peer | Fold CPU ms of the busiest organization before and after the deadline: without; with |
| --- | --- | --- | --- | --- |
| 2 | 5 | 92 to 98 | 3,085, of which 3,000 are outcomes | 374 and 108; 890 and 688 |
| 60 | 5, 6 | 316, 320 | 197 | 15 and 3; 150 and 66 |

The CPU times are each process's last seed, at a load average of 150 on 32 cores. **The latencies omit them, and with 2 homes they exceed T5's 300 ms**, so real replicas probably miss it.
With `-Dcpu-time=true`, a skewed market of 8 homes and 2,400 rounds had a p99 of 638 to 910 ms under that load.
In the contended fold, the home's division of its pools and the owner's collection of claims took about a third, mostly in cache misses. Solving took 6%.
The division restarts from a pool's first round after each change, and could resume from the changed one.

## Real replicas

The two scripts that showed the problem ran once each, on 4 cores at a load average of 160 to 230, without the warm-up, and with more time for their pledges.

| Script | Result |
| --- | --- |
| A home pauses 250 ms before the deadline; 8,000 resources | All 300 rounds of the other home finalize, as in the control |
| 4,000 contended resources | The last outcome takes 3.4 s and 18 CPU seconds, and the control 0.7 s and 5.6. **The ratio of 4.8 misses the script's 3.** The first, cold pass took 11 s, and its control 22 s |

A paused home that also owns an eighth of the resources still makes rounds expire. In the benchmark's skewed market, 58 of 279 and 52 of 287 did, against 120 and 116 under version 5.

## An uncontended gate

The executor's benchmark with 12,500 plain rounds, for the busiest of 60 organizations, in the last 1.1 s before the deadline. Times are µs for each round of the federation, in warm passes, and vary by 40%.

| Build | Fold | Bytes allocated | Events | Messages sent |
| --- | --- | --- | --- | --- |
| Version 5 | 7.6, 8.5 | 4,120 | 17,926 | 11,367 |
| Pools | 6.6, 6.8, 8.5 | 2,973 | 6,840 | 770 |
| Pools, with the lead of 3 s | 1.7 | 495 | 597 | 524 |

The last row has moved the work, not removed it. Rounds are still decided in the deadline's block. A run of 50,000 rounds was not finished.

## Wrong guesses

- **"Solving again is the CPU risk."** Cached plans made it negligible. The cost is the first visit of each cold round and resource, which pooling does not remove.
- **"A round's pledges change only when one is added or removed."** A decline that followed a withdrawal changed a claim's declined kW, which only a restarted replica read. It then sent another request. The random tests' comparison with a restarted machine found it.
- **"The rules are all in `core`."** The replica's `InputPriority` lists message kinds too, and gave pool messages the priority of an offer.

## Limits

- No checker compares a round's `available_kw` with the owners' reports, so an understated one passes after the priority wait. Only `ContentionTest`'s oracle and the scenario tests would notice.
- `ClosingOracle` checks neither the waits of a round with pools, nor its grants against the owner's log. `LivenessOracle` and the history checker cover a part of both.
- A round whose `decide_by` is within a rival's priority wait can expire where version 5 aborts it as `TARGET_NOT_MET` (`GrantPriorityTest.awaitsNoRequestThatCouldExpireARoundTransitively`).
- A decision that crosses a decline can still commit the marked kW to another round of the pool. No kW counts twice, and [guarantees.md](../docs/guarantees.md) promises no more.
- `audit cross-check` does not count the declined or abandoned kW that a pool consumes. The history checker does.
- A participant's bundle has no pool messages, so it cannot prove a grant.
- A divisible pledge is requested whole.
- A home of rules version 3 or earlier gets no probe, which it would reject (seed 29139), so it never becomes overdue. While it is down with a lock, a pool that needs those kW waits, as rounds of versions 3 to 5 do (all still closing after 695 s of simulated time).
