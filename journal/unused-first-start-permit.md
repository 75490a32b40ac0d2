# An unused permit began a second history

**Found by** a model that tested deployments on real processes.

**Symptom.** Three replicas were copied out of the generated directory and bootstrapped. Later all were installed again, and one was started inside the
generated directory. They began a second history with no `bootstrap`, and a confirmed resource got 404.

**Cause.** Only a replica that runs beside `first-start` deletes it, so a deployment to other hosts leaves it valid. The one replica that read it passed
its authorization to the others, as it does after a `bootstrap`.

| Option (reasoning; the last was built) | Verdict |
| --- | --- |
| Delete the file in `bootstrap` | That command runs on another machine |
| Let the file expire | Keeps the fault until then, and breaks a cluster that is first started later |
| Create no file for replicas with different host names | Names do not show which replicas share a directory |
| **The file authorizes only the process that reads it** | Chosen |

**Fix.** A history begins without `bootstrap` only if a majority of the replicas read a valid permit. Replicas on separate hosts cannot, unless they
mount the generated directory.

**Test.** `FirstStartTest.permitsBeginAHistoryOnlyAtAMajority`.

**Cost.** A deployment that runs one replica where the keys were generated needs the same `bootstrap` as any other.

## Removing the permit

Two cases remained: a majority that was started inside the generated directory, and an [unused copy](copied-cluster-directory.md) that another user started. No file can
know that its copy has run, so no file authorizes a first start any more. The permit and the record of first launches are gone.

`cluster start` passes a system property to the processes that it launches, if it has just generated their keys or has `--bootstrap`. A majority still needs it.

**Tests.** `FirstStartCommandTest` runs real processes. Its unused original and its unused copy for several hosts both begin a history without the fix. A third case starts
unused files with the contents that release 0.2.0 generates.

**Cost.** A script that runs `cluster init` or `organization init` and then `cluster start` needs `--bootstrap` once. Without it, `start` fails after about 10 s and says so.
Replicas that are started with `troth node` always need `troth replica bootstrap`.
