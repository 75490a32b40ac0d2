# A withdrawal was answered with an older copy of its pledge

**Found by** a model that tested the clients. With no fault, a withdrawal got 200 with `ACCEPTED` and no `change_pending`:
18 and 27 of 80 that raced the acceptance, and 3 of 2,881 that followed it at another replica. Near a deadline, 2 of 128
such pledges were then committed.

**Cause.** `PledgeDispatcher` gave each copy in a block's `answeredPledges` to every call that waited under that name. A
copy can precede the call's command in the same block. It can also come from an earlier block, because commands' results
overtake blocks on their way to the API executor.

**Fix.** A withdrawal takes no answer until the dispatcher reaches the block that holds its result. In that block it takes
none from another home, whose messages execute before the commands, and only the last one from its own organization.

**Attempts that failed.**
- Ignoring an `ACCEPTED` copy without a refusal was rejected on paper: an earlier withdrawal's refusal would still end the call.
- The first version assumed that an organization's messages to itself execute at the end of a block, and its tests passed.
  `Dispatcher` delivers them after each command, so a local pledge and its withdrawal in one block would still have failed.
- An event sequence in each copy would not depend on that order. It was not built, because it changes the core's views.

**Test.** `WithdrawalAnswerTest`. All 8 cases fail with the condition in `advanceWaitingCalls` removed.

**Cost.** A second pass over the answers of a block in which this replica has a withdrawal. It was not measured.
