# A cut log could be declared intact without a warning

## Found

A model that ran stress tests damaged the last record of a follower's log, and in another run an earlier record followed by two restarts.
Each time the replica advised `declare-disk-intact` with no word of corruption, and after the declaration an acknowledged pledge was gone.
A model that read the manual's caveats noted that a replica with an unwritable `membership_directory` ran without that guard.

## Cause

Corruption is proved by a later record that was written after the damaged one had been synced. The last record had none. And the finding lived
in memory, so a second start saw a valid log.

## Fix

- Each sync is followed by an empty, unsynced record, the sync mark. A start searches the rest of the file for one byte by byte, so a damaged
  length field no longer hides it. Older releases skip the record.
- The finding is stored in `raft/loss`. Such a replica refuses the declaration unless it has `--accept-data-loss`, which is logged.
- An unwritable `membership_directory` stops the replica.

A power loss can take the sync mark. That case needed [a second sync](damaged-last-log-record.md).

## Tests

`WriteAheadLogTest.reportsCorruptionOfAnySyncedByte`, `LogLossTest.cutLogRefusesAPlainDeclarationAcrossRestarts` and
`ReplicaFilesTest.refusesAnUnusableMembershipDirectory`.

## Cost

One small `write` after each sync, not measured. A host with the systemd unit of release 0.1.0 must install the current one before it upgrades.
