# The early requests of one block had no bound

**Found by** a model that reviewed the journal, by reading. A test showed all of an owner's resources in one message.

**Cause.** A block's messages to one receiver cannot be split, and [a batch above 120 MiB blocks its stream](oversized-vote-batch.md). A request has at most about 166 bytes.
The first report blamed one round with 750,000 resources, but a round has at most 600,000 shared pledges, which is 100 MB. The fault needs several rounds. After the deadline, the block's work limit
counts a round's pledges, so a large one ends the block. An open round counted only its owners, so one block asked for every round of a deadline.

**Fix.** From rules version 5, each early request beyond a round's first 10 counts as a unit of timer work. A block then has at most its work limit in requests, and one more round's.
Splitting one round's requests was not needed, and would have changed what an audit derives from the round's events.

**Cost.** The early requests of a deadline take a block for about every 20,000. Rounds with up to 10 shared resources are not affected.

**Not covered.** The rounds that yield their grants in one block are evaluated without a work limit. I did not construct a large batch from that.

**Test.** `EarlyRequestSizeTest`, with a work limit of 200 and six rounds of 200 resources. The full size has not run.
