# A disk declaration took effect and was never logged

## Found

A model that tested the operator's procedures restarted two replicas beside a dead one, and declared both disks. Only the second
declaration was in the log.

## Cause

The first one took effect while there was no leader. Its record was submitted once, and dropped after 3 s.

## Fix

The replica stores the record in `declarations/pending` before the declaration takes effect, and submits it until a certified block has it,
also after a restart. The command's error now says that the declaration has taken effect.

## Tests

`DiskDeclarationTest.logsADeclarationThatTookEffectWithoutALeaderBeforeARestart`.

## Cost

A declaration is logged twice if the replica crashes, or the submission times out, just as its block is certified.
