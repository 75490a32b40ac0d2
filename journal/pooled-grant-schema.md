# The schema of pooled grants

**Problem.** Under rules version 5 each round has its own grant on each resource. A home that paused 250 ms before a common deadline held four times its caps, and 2,675 of another home's 3,000 rounds expired.
Without a fault, 4,000 resources that were each shared among 30 rounds took 6 to 9 s and 98,000 messages. A model with one grant for each home, deadline and resource, and with exact requests, expired 4 of the
3,000, and took 80 ms between two homes. That model had one window and no energy budget. `grant_pools.proto` fixes the messages before the rules exist, so that closures, cohorts and market days can be built beside them.
Nothing below has been measured or model-checked.

| Question | Options | Choice, and why |
| --- | --- | --- |
| Rounds of one deadline have different windows | A pool for each window; a vector over segments that the owner defines; a step function | A step function. Pools by window compete with each other at the owner, so a home could not order its own rounds. Owner-defined segments change with every pledge, and a crossing message would then be misread. The usual single window costs two boundaries and one value |
| Energy | A second counter; the integral of the power | The integral. Every round uses constant kW over its window, so the two could only disagree. Limits do need energy: each of two windows can fit alone while both exceed one budget |
| Crossing messages | Sequence numbers, as in version 5; cumulative counters | Counters. Version 5 ignores a report that crossed a request, which costs a round trip under contention. Their size grows only with the distinct windows |
| Two rounds commit from one pool | Debit when the holds end; debit when the outcome is applied | When it is applied. Otherwise two successive outcomes can each commit the same 40 MW. The owner derives the amount from the dispositions, so `ClosureEntry` needs no field |
| A bundle must disclose no other round | One Merkle leaf for each round in every pooled message; log what the decision read | Log it (`SelectionLimit`). A pool is a sum over rounds, so it has no part that belongs to one. The price: a bundle alone no longer proves that the owner granted that much. Replaying the home's log does, and the owner's `Applied` shows that it accepted the outcome |
| The end of a pool | Release each by name; one flag | One flag for the deadline, since most pools end with nothing to release |

The fields of `StreamMessage` that will carry them are 29 (`pool_requests`) and 30 (`pool_reports`).

**Open.** Whether a rejected outcome leaves the home's and the owner's `committed` apart for good; how a decline before the outcome consumes a part of a pool; and the order between a pool and a version 5 claim of the same home and deadline.
