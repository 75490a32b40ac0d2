# Reinstalled replicas repeated the first start

## Found

Seed 831 of the simulation certified block 1 twice. The response then was to narrow the fault and to add an exception to the manual.
A model that ran stress tests later showed it on real processes. An organization grew from three members to five. Two members and the retired
one were installed again from their original files, while the others were paused. A finalized round got a second outcome, with a receipt.

## Cause

Three empty members of epoch 0 are a first start to any protocol. The missing fact, that the organization has never run, is known only
to its operator.

## Options (reasoning; the last two were built)

| Option | Result |
| --- | --- |
| A field in `node.json`, or an option of `troth node` | Stays in the configuration, and comes back with it |
| A file in each replica's directory | A copy of that directory has it. So does a replica that died before the first entry, which is seed 831 |
| **A signed request to one running replica** | Lives in memory only, so no file repeats it |
| **One file in the organization's directory, bound to its own inode** | Keeps `organization init` followed by `troth node` working on one machine |

## Fix

`troth replica bootstrap` authorizes one process, whose answers pass that on to one process of each other replica. The limit matters: a process
that was cut off since the first start would otherwise authorize replicas that are installed much later. Once a majority has recorded the first
start, the ordinary rule for kept disks completes it.

The file `first-start` does the same for replicas that run where they were generated. The first replica whose handshake ends deletes it.
The first `cluster start` in a cluster directory also accepted a copy, which was [a bug of its own](copied-cluster-directory.md). The file was
later [removed](unused-first-start-permit.md#removing-the-permit).

A disk declaration on empty replicas could also begin a history. It is now refused until a replica with a log has answered.

## Tests

`FirstStartTest` and `FirstStartCommandTest`. `StaleGroup` erases the host directories in every run again.
Seeds 500 to 899 pass with both profiles, 831 among them. Without the rule, 5 of the 6 cases of `FirstStartTest` fail.

## Cost

One more command in a new deployment. An existing organization needs nothing.
