# An empty append could decrease a follower's commit index

A model that reviewed the [repair for narrow links](catch-up-over-narrow-link.md) found this by reading the code and MicroRaft's bytecode.
It was not observed in a run.

`CatchUpWindow` replaces repeated entries with an empty append, which carried the leader's commit index. If that is above its own, a MicroRaft
follower takes the minimum of it and the append's last index. After a lost acknowledgement, a probe ends before entries that the follower has
already committed, so its commit index would decrease. Only an assertion guards against that, and replicas run without assertions.

The empty append now carries no commit index beyond its own end, which costs nothing. Two cases of `CatchUpWindowTest` fail without the fix.
