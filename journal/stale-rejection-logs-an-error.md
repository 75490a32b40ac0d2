# A healthy leader logged an error

A model that fixed overload handling saw `PartialBodyTest` fail once on a busy machine, because a replica had logged MicroRaft's error
`Cannot decrement next index: 0 below match index: 0`.

**Cause.** By MicroRaft's source, that needs a rejection of the append that starts at index 1. Every log matches there, so only an old term is rejected. The
rejection carries the follower's current term, and a leader that was elected again takes it for an answer in that term. This is reasoning; the run was not repeated.

**Fix.** Such a rejection keeps its term, and moves no index.

**Test.** `AppendPipelineTest`, which fails without the fix. It covers the filter, not the double election.

**Cost.** None.
