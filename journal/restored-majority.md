# Replicas halted when a backup was ahead of the surviving log

## Found

A model that tested the operator's procedures restored two replicas of three from a backup that was newer than the third one's log, and
declared their disks as advised. The survivor committed other blocks at certified heights, and replicas halted.

## Cause

The declaration compared log positions and ignored archives.

## Fix

Refusing the declaration would have been safe, but leaves an organization down whose every block exists. So the replica with the highest
archive turns it into a Raft snapshot without a tail. Its term is above every term that is known, that of the last archived block included,
and its index is above every log. That replica wins the election, and the others install the snapshot and fetch the blocks as any lagging replica does.

A replica with a lower archive refuses, and names the one to declare first. The step needs the answers of all voters, or `--accept-data-loss`.
It is refused if no replica has a log: a backup alone cannot show how far the organization had come.

## Tests

`DiskDeclarationTest.continuesFromArchivesThatAreAheadOfTheSurvivingLog` and `continuesFromTheArchiveOfACorruptLogOnlyIfDataLossIsAccepted`.
On real processes the organization now serves again, and no replica halts.
