# A replica whose heap was too small ran out of memory without naming a size

**Found by** a model that reviewed the journal, and shown by one that ran stress tests: an empty replica of 192 MiB in a group of 1,536 MiB exited with `OutOfMemoryError` at 3 of 3 starts.
The review also read that a home whose heap shrinks accepts an earlier window of offers beyond its new budget.

**Cause.** Each decision used only the local heap. The [record of the required heap](device-fleets.md#a-restart-with-a-smaller-heap) protected only a replica that had held the state,
the budget was that of whichever replica led, and neither counted the offers that a home has promised to accept.

**Fix.** Each member reports its heap and its *demand*: the charges, and the windows that its peers may still fill.

- A block's `max_charged_bytes` follows the largest heap that a majority of the running members have, and every replica's API obeys it. So a member with a small heap limits nobody while the group can spare it, and is not outgrown while the group needs it.
- A replica whose heap is below what the demand needs halts with 70 and names the size. An empty one hears the others within 100 ms, before it downloads anything. Status 70 ends systemd's restarts, which would burden the sources.
- The record for a restart covers the demand, so a heap that cannot hold the offers in flight is refused.
- From rules version 5, a home keeps all of an earlier window free until its owner has acknowledged the reduction. Version 4 reserved at most four times the new one.

| Rejected | Why |
| --- | --- |
| Halt whenever the charges exceed the own budget | Charges are upper estimates, and pass the budget by what was in flight. Equal replicas would all halt in one block. So a replica halts only if another member holds the state in a larger heap |
| Compare with the leader's heap | Two followers with 100 MiB less would both halt under overload. The majority's heap prevents that, and a 16th is tolerated |
| The smallest heap as the budget | One misconfigured replica would refuse the whole organization's pledges |
| The leader's own heap while its followers are silent | A pause of 300 ms would announce a window that two small followers cannot hold, and halt both. Their last reports count instead |

A change of the budget causes a block. Otherwise an idle home would go on refusing after its larger member had returned, since a refused command makes none.

**Cost.** An idle replica of an organization with peers needs up to 384 MiB if its group, or its own last process, had 1.3 GiB or more. After a reduction, an unreachable owner
keeps up to 256 MiB, divided by the number of peers, of the new budget, and a home with a smaller budget than that refuses pledges until the owner answers. A report has about 12 more bytes.
Members of release 0.4.0 report no heap, so beside a majority of them the earlier behavior remains.

**Not covered.** An empty replica that executes the history, because no transfer is possible, meets earlier peaks of the state. It halts with a size only if a block ends above its heap before it runs out of memory.

**Tests.** `SmallHeapTest.haltsOnlyTheReplicaWhoseHeapIsTooSmallAndNamesTheSize` and `limitsTheStateToTheHeapOfTheRunningMajority`, `GroupHeapTest`, and
`FlowControllerTest.keepsMemoryFreeForTheWindowOfAnEarlierBudget`. On processes, the replica of 192 MiB halted at 3 of 3 starts without an `OutOfMemoryError`. Two stampede cases of `FlowControllerTest`
reduced an unlimited budget in the block that opened their round, which now pauses the owners for a round trip. They set it a block earlier, and keep their limits.

## The halt stopped a healthy majority

A model that reviewed the fix found that a replica which the majority needs halted as soon as the demand exceeded its heap, although the demand includes windows that may never fill.
A leader of 0.4.0 with 2 GiB had announced a window of 256 MiB to an owner that then went down. When it was upgraded and reported its heap, both followers of 256 MiB halted with one pledge in their state.

Such a replica now halts only if the demand exceeds its heap beyond the largest window, and beyond what it holds already. `GroupHeapTest.continuesInASmallMajorityBesideALargeMember` shows both cases.
The cost is that it can run out of memory if those windows do fill, as in 0.4.0. A replica that the majority can spare halts as before.

## A larger new member halted a needed voter

A model that tested the operator's tools found it on real processes. With heaps of 1,500, 256 and 256 MiB, it replaced a dead small replica by one of 1,500 MiB. The other small replica halted
before the new one voted, and the organization had no leader. Growing that group to 5 by two large hosts halted 2 of 4 voters, with no fault at all.

`GroupHeap` took the majority from the key set, which a new member joins before it votes or holds any state. It now takes the smaller of two heaps: that of a majority of the key set, and that of a
majority of the voters. Each counts members that have caught up, and others only if too few have. `GroupHeapTest` has both cases.

The cost: while a large member catches up, the group's windows follow the small member's heap.

## An empty replica ignored the members that had joined later

A model that tested the operator's procedures replaced two of three replicas, erased the third, and started it with 128 or 96 MiB beside a state that needs 768 MiB. At 5 of 5 starts it
downloaded the state and exited with `OutOfMemoryError`, without a size. A replica without a chain state took its members from the initial key set, so it ignored the reports of both others.

It now takes them from the latest key set that the heartbeats carry, if that is newer. It may not know the voters, so it counts only the heaps of running members with a complete copy.
A replica that has a chain state decides as before. On processes, 5 of 5 starts named the size and downloaded nothing.
`GroupHeapTest.haltsAnEmptyReplicaAfterReplacementsOnlyIfACompleteMajorityIsLarger` has the halt and three cases without one. It does not cover the choice of the key set in `Replica`.

The cost (argued): a large member that has a complete copy counts even in the moment before it votes.
