# Cohorts at the owner

At a common deadline of 50,000 rounds, the busiest organization spent 54% of its time before the effects as an owner, and a typical one was dominated by summaries of rounds in which it had no pledge.
Rules version 6 now does for an outcome only what its effects need, and the rest after the deadline's last outcome. [protocol.md](../docs/protocol.md#closures) has the rules.

**An organization's work before the effects fell by a factor of 1.5 to 1.8, and the owner's block of one large round by about 5. The plan in [closure-format](closure-format.md#next-cohorts) expected 5 to 20.** Most of the work moved, and was not removed.

## Design

| Part | Decision | Reason |
| --- | --- | --- |
| Outcome | One `outcome_applied` for each round has the entry's dispositions in `deferred_holds`, and issues the effects | One event for a whole closure would save about 40 bytes a round. A bundle would disclose other rounds, and a round's state would not be a fold of its own events |
| Holds | Each resource later logs the same `grant_ended`, `resolved` and `effect_issued` as before, with `outcome_time_millis` | Replay, pruning and the history index keep one code path. `OutcomeExpander` gives the checker and `cross-check` the pledges' events at the outcome's height |
| Decisions | A decision first ends the deferred holds in the windows that it can read | A hold only overcounts, so nothing else needs it. Ending all of a resource's holds would undo the gain for any resource with steady traffic |
| Views | A resource's view subtracts the pending releases | A read logs nothing |
| Summaries | Over 32 consecutive ones without an entry stay unparsed in their batch. A checkpoint applies them all | They need no stored state. The event's `received_height` locates the receipt, so released SDKs verify it |
| Entries | `PlainOutcomes` writes the events' bytes without message objects, with the general path's checks | `TestOrganization` disables it in the restarted machine, so every scenario compares the two paths |
| Monitoring | One timer and row for each home and window | Rounds that were decided together are probed together |

An outcome in a steady load ends its holds at once: a block's allowance grows with its inputs. Deferring there would only add a second visit to a cold resource.

Rejected:

- **Applying holds lazily without an event.** Charged memory, pruning and the state digest would depend on the time of reads. [device-fleets](device-fleets.md#postponed-holds-are-unfinished) removed such a conversion.
- **Columns of effects, precomputed before the deadline.** The home's work and the signatures already exceed what they would save.

## Measurements

`tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Dblock-millis=20 -Drules-version=6 -Daligned-rounds=12500 -Dgate=plain -Drecording=FILE`, with `-Drecorded-index` for the organization.
Figures are for the first 300 ms after the deadline, on one thread, and include the home's work. `-Dignore-headers=true` replays one recording on builds that log different events.
The machine had a load average of 10 to 175 on 32 cores, so CPU times of equal runs differ by up to a factor of 2. Allocation and counts are exact.

| Organization | Build | CPU ms | MB allocated | Events |
| --- | --- | --- | --- | --- |
| Busiest | Before | 207 to 286 | 144 | 116,223 |
| | Deferred holds | | 111 | 28,986 |
| | All | 134 to 194 | 84 | 28,902 |
| Thirtieth | Before | 79 | 46 | 25,546 |
| | All | 44 | 14 | 7,487 |

- The busiest's times are of four passes each, with both builds running at once. In a profile of it, the owner's share fell from about 250 to 134 ms with deferred holds. The fold of the following seconds rose from 21.5 to 35.5 µs a round.
- Of the thirtieth's 44 ms, signatures and hashes take about 13, and its work as a home another 13.
- One round of a million pledges (`-Dorganizations=2 -Daligned-rounds=1 -Dgate=fleet -Dround-size=1000000 -Drecorded-index=1`) takes the owner 405 ms and 273 MB, in one cold run. Each hold's end then takes about 1.5 µs.
- The steady load logs the same events and bytes. Its total was 121 to 124 µs a pledge before and 123 to 129 after, in three alternating runs whose builds also differ by other features.

### One large round on replica processes

`troth bench fleet --max-rules-version V --devices 300000 --committed 20000 --quarter-hours 1 --waiting 5000 --heap 1700m --pledge-memory-gib 1`, without warm-up and with a flight recording.
Six replicas and the driver shared 4 cores of that machine. There was one run of each, so the times compare the versions only roughly. A second run of version 5, without the recording, took 4,387 ms. A million pledges were not run.

| ms, of two replicas each | Version 5 | Version 6 |
| --- | --- | --- |
| The home's [background solver](large-rounds.md), until its deciding block | 465 | 628 |
| The home's fold | 94, 180 | 102, 107 |
| The owner's fold, with collections | 2,174, 2,659 | 388, 482 |
| The owner's feed | 792, 973 | 177, 239 |
| Deadline to effect, at the driver | 5,732 | 1,848 |

**T11's 500 ms for a million pledges are out of reach of this design.** The home and the owner each make several passes over the pledges, one after the other, on one thread and partly in the interpreter.

### Readers

A cluster of 4 x 3 processes closed 1,200 market rounds at one deadline, and a home's leader was killed. The history checker and `audit cross-check` passed, two bundles were exported, and one organization was indexed.
The Python SDK of 0.5.0 verified the outcome of a round of 200 pledges, and postponed summaries at a member without a pledge.

## Wrong assumptions

- **Deferring the holds would gain a factor of 5.** It gained 2. The rest is spread over many cache misses: the round, its page, each pledge's resource number, the monitor and `Applied`.
- **Work that waits 0.5 to 1.5 s is out of the way.** On 210 real replicas, the slowest home closed for 7 s, and 15% of its fold ended holds meanwhile. Other organizations' postponed work took its cores too.
  Both kinds now wait while a common deadline lacks 256 outcomes, for at most 6 s. The counts derive from the state, so the leader logs no budget. The cost is that one stopped home delays every bystander's view by those 6 s.
- **A short run of summaries can be applied at once.** It passed its home's waiting burst, which reordered the list of decided rounds. It now waits with that burst.
- **The API's thread was idle.** It parsed every participation event for the round feed. The fold now hands it `RoundChanges`.
- **The simulation would cover this.** Its bursts rarely exceed the allowance. `TestFederation.BURST_LIMITS` defers every hold in the random tests of `core`, and `DeferredHoldRecoveryTest` restarts replicas and transfers state in between.

## Faults on real processes

A test written from outside found no defect in two runs. Each had 15 replicas of 5 organizations on 4 busy cores, in network namespaces with ext4 loop devices, so it says nothing about latency. Its script is not in the repository.
Each run closed five common deadlines of 700 to 1,800 rounds, with 20,406 and 16,854 pledges in all.

| Fault | When |
| --- | --- |
| Power loss of all replicas of an owner, and of a member without pledges | 0.7 s after the deadline |
| The leaders of the home, an owner and that member are killed | 30 ms after it |
| The home is cut off | From 0.5 s before it, for 2.5 s |
| An owner's replica restarts with an empty disk, and another owner is paused | From 1 s before it; the pause for 5 s |

It compared every member's view with the home's and with its feed, and verified each receipt. At each deadline, 300 rounds that held all of one resource aborted, after which a firm pledge of its whole capacity had to be admitted.
That pledge came 5 s or more after the deadline, so it did not test admission beside a deferred hold. No block had an invalid message, and the history checker passed.

## Next

- A resource's history, and the check of a proposed change to its terms, are refused as `OVERLOADED` while it has a deferred hold.
- A pool's debit ends the round's shared holds on that resource at once. With the debit, that is a fifth of a market's entries.
- A large round could write its effects into the feed's chunks straight from its pages, in parallel. It now allocates 250 bytes a pledge, which a replica promotes.
- A market day's outcome takes the general path.
