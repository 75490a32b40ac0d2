# An erased disk counted as kept before it had an entry

## Found

A model that tested durability erased a follower's disk, and killed the group just after that follower's handshake. It then erased the
leader's disk. The third replica lagged. The group should have waited for an operator. It became ready, and a finalized round was `ABORTED`.

## Cause

The membership record is written when the handshake ends, and its presence was the test for a kept disk. At that moment the replica
knows the voters, but still lacks every entry that it once acknowledged.

## Fix

`raft/loss` ([unnoticed-log-damage.md](unnoticed-log-damage.md)) stays until the log has reached the minimum position.

That alone would count every new member as a loss, which [stale-groups.md](stale-groups.md) had already met as a needless wait. So the
file also keeps the minimum position of the handshake. That position covers whatever the replica forgot, as its log would have. The replica
counts as kept if some answering log reaches it, and as lost otherwise. Release 0.2.0 sees only `disk_kept=false`, and waits.

## Tests

`LogLossTest.erasedDiskCountsAsLostUntilItIsRefilled`, and `interruptedRefillDoesNotCountWhileAnotherLogHasItsEntries` for the other side.

## Cost

A few more syncs in a recovery from an empty disk.
