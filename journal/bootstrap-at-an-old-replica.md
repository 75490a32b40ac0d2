# An old replica applied `bootstrap` as a disk declaration

## Found

A model that tested the fix of the [first start](second-first-start.md) beside release 0.2.0. One replica of three was down, and another
was erased. `troth replica bootstrap` for the erased one exited with 0 and ended its recovery wait, which can lose acknowledged data.
A current replica refuses the command, because the organization has a history.

## Cause

`bootstrap` is a field of the disk declaration, which earlier releases ignore. The command also set the untimed signature, so to them the
request was a valid `declare-disk-intact`. An upgrade installs the command before the replicas, so the two releases do meet.

## Fix

A `bootstrap` request has only the timed signature. An older replica refuses it for the missing one.

The same model followed the deployment guide with one directory for each host. Its `bootstrap` step read `north/admin.token` on a replica's
host, which does not have that file. The guide now separates the commands of the two machines.

## Tests

`SigningKeyTest`, whose `bootstrap` case fails without the fix.

## Cost

The older replica's error names the signature, not its release.
