# The history checker

## The problem

A benchmark or a simulation counts only if its run was correct. That needs a judge that does not share the core's
mistakes, that works when the replicas are on other machines, and that keeps up with millions of pledges.

## Options

These were weighed by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| A linearizability search over the client history | It is exponential in the worst case, and clients never see the locks and votes, where the hard bugs are. |
| Replay alone | It proves that the replicas ran the code, not that the code is right. It is kept as one check of sixteen. |
| Reading each replica's store | It is the core's own summary, and needs access to the disks. |
| **An independent model, folded from the logged events** | Chosen. The logs come through `ListBlocks`, so one checker serves the simulation, one host and many. |

Every fact that Troth reports is permanent: an accepted pledge stays accepted, and an outcome never changes. So the
history needs no order and no timestamps, and each answer is compared with the final logs on its own, in parallel. The
price is that a stale read passes.

## Details that mattered

- **Escrow is checked after every event**, not at the end. A lock that overlaps another for one block is a double count
  waiting to happen, even if one of the two rounds later aborts.
- **"No avoidable abort" has two halves.** The home must be right given its TAKEN votes, and each TAKEN vote must be
  right given the resource's log. With the first half alone, a resource that always votes TAKEN would pass.
- **Cause is checked inside one block.** A released lock or a deferred effect must be in the block that delivered the
  home's message. That catches a release on a timeout without comparing clocks.
- **Terms are compared by a 64-bit hash**, and a round drops its offers at its decision, so memory is two small objects
  for each pledge.

## A wrong guess

The first model freed a commitment when its agent declined the effect. The rule is narrower: a declined commitment
stays consumed for other rounds, and only stops preventing a lower capacity. The lenient model would have missed a
double count after a decline, and would have called a correct TAKEN vote wrong.

## Testing the checker

Handwritten logs would only encode the same reading of the rules a second time. The tests run three real block
executors in one thread instead, and then edit one event or one client answer: 32 planted bugs, each expected to fail a
named check with a named message.

## Cost

All on a shared 32-core host whose load average was 30 to 200, so these are upper bounds.

| Run | Pledges | Blocks | Check |
| --- | --- | --- | --- |
| 4 organizations, stampede, with replay | 15,018 | 2,316 | 6.6 s, with the sampled reads |
| 12 organizations, 5 minutes, with replay | 172,713 | 247,751 | 111 s, with the sampled reads |
| 4 organizations, mostly 20,000 pledges/s, no replay | 769,018 | 39,476 | 13.1 s |

The second run has more blocks than pledges, and each block costs signature checks, twice with the replay.

The aim was 5 million pledges in well under a minute. That size has not been run, and the third row extrapolates to 85 s.
Each organization's log is read on one thread, and the busiest holds half of the events. In one profile, protobuf parsing
and hash maps led. Parsing events on other threads is the obvious next step; it has not been tried.

## Rules version 4

The home now searches among a resource's pledges. Repeating that search would copy its defects, so the checker tests what the search promises.

| Promise | Check |
| --- | --- |
| The home never counts more than the owner granted | Both sides are rebuilt separately, and each event is compared with the stream |
| The selection has no valid superset; a missed target has no witness | A branch on "keep or drop" of one pledge of an exceeding claim, in number order, with no prices and no subset-sum bound |
| A report is true | The next larger usable amount must not fit in the checker's own step function |

The search stops after 2 million visited pledges. It reports only a set that it has found, so the limit can hide a defect and never invent one. `search_limited`
exempts a decision only if some claim really exceeds its limit, and the selection must still contain everything that holds without such claims.

Two parts do repeat the product's arithmetic: round trips with the running clock, and the contents of a warning. Both are definitions, with no weaker statement
that would catch an inflated round trip. Freshness is derived from the probes in the streams, and compared with what each event logs. An event can precede an
answer of its own block, so the state before each such answer is accepted too.

The simulation ended a run when no block had appeared for 1.5 s. Owners now probe a home until the window starts, so it waits for 1.5 s without an event.

## Logs that grow during the check

Beside other traffic, a benchmark reported `no_double_count`, `no_leaked_hold` and `effects_match_outcome`. Each log was read to its end on its own thread, so a short
log ended seconds before a long one. The home's log then had an offer that the owner's lacked, which reads as "counts a pledge that has no escrow".
`ConsistentCutTest` gets exactly that message by cutting one log of a correct run. On real processes at 300 pledges/s beside other rounds, 0.3.0 reported
5 violations of those three kinds, and both `no_double_count` had that message. The same run with the fix reported none. The original report came from an overloaded run whose
details were not kept, so its cause is inferred.

| Option | Result |
| --- | --- |
| Check only the benchmark's rounds | Misses a double count between its rounds and the others |
| Cut every log at one time | Block times differ by clock skew, so a message can still precede its sending |
| Cut back to a consistent height | Needs a second pass, and can drop what clients have observed |
| Extend each log until it has sent what the others have received | Chosen. Each added block precedes one that was read, so it ends, and it gets every check |

A log that cannot be extended is now a `durability` violation, which nothing checked before. The effect feed had the same defect: "read to its end" was taken for "complete". It
now states the height that was certified before its first page.
