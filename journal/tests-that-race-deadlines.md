# Tests raced their rounds' deadlines

CI showed it: `OpenAdrTest` had to place 1,009 pledges on a cold cluster within 10 s, and once did not. A model that read the tests
found about 15 more of the kind.

## Cause

A test on real processes needs a near deadline to end soon, and the deadline is fixed before the pledges are sent.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Longer deadlines, or deadlines scaled by a rehearsal | The console's tests did the latter. Load that rises afterwards still wins |
| Stop the replicas' wall clocks | The group clock extrapolates with the monotonic clock, so every leader would look like an outlier and resign |
| Distant deadlines, then step the clocks | The same resignations, and the browser and the agents would be an hour behind |
| A setting in the replica | A way to stop block time does not belong in the product |
| Limit the time that the proposer reads, with a Java agent of the tests | Chosen |

`BlockTimeFreeze` creates a file, and while it exists no block is later than its modification time. Elections, samples and timeouts
run on the real clocks. A shell or Python test needs only `touch` and `rm`. `advanceTo` lets a deadline pass while a short window stays open.

`HttpTestClient.assertOk` also repeats a request that the API calls retryable, as a client must. Before, any election failed it.
`GrpcApiTest`'s channels have gRPC's own retry policy for the same reason. Two commands of `CommandTest` end only at their timeout, and
must have had an answer by then. They are repeated with a doubled timeout until they have.

On two shared cores, one of the 20,000 pledges of `GrpcApiTest`'s stream was not certified within 3 s. The test now sends such pledges again in a new stream.
In another such run the replica's lease on the tokens ended the stream, which the test now repeats. One stream must still pass every assertion, but a model
that reviewed this noted that the test would miss a stream that only sometimes starves that lease.
Each stream must still give each pledge exactly one result, and any other error fails.

## What still depends on speed

The stampede benchmark's test needs its deadline to pass in mid-load, so it cannot be frozen. It requires only that its rounds open
in time and that one of 3,000 pledges is timely.

## Test and cost

`CommandTest.acceptsAPledgeAfterTheRealDeadlineOnlyWhileBlockTimeIsFrozen` pledges a second after the real deadline, so it fails if
the agent stops matching the proposer. No assertion changed, and the product did not change.
