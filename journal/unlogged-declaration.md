# A disk declaration took effect and was never logged

## Found

A model that tested the operator's procedures restarted two replicas beside a dead one, and declared both disks. Only the second
declaration was in the log.

## Cause

The first one took effect while there was no leader. Its record was submitted once, and dropped after 3 s.

## Fix

The replica stores the record in `declarations/pending` before the declaration takes effect, and submits it until a certified block has it,
also after a restart. The command's error now says that the declaration has taken effect.

That error is retryable, so the first of two commands retried for 30 s, and prolonged the outage by that. I first let the replica answer with success. The simulation
rejected that: a replica that has not caught up must give no result. Instead the SDK does not retry this error, and the command exits with 0, also at a replica of 0.3.0.
Exit status 75 would fail a single declaration whose election takes over 3 s.

## Tests

`DiskDeclarationTest.logsADeclarationThatTookEffectWithoutALeaderBeforeARestart`.

## Cost

A declaration is logged twice if the replica crashes, or the submission times out, just as its block is certified.
