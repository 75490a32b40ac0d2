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
