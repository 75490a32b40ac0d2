# Two copies of an unused cluster directory began two histories

**Found by** the model that made the [first start](second-first-start.md) explicit, as the exception that it had left.

**Symptom.** `cluster start` in each copy of a directory that had never run began a history, with the same keys. Separately, `cluster start` seemed to
hang on a directory that release 0.2.0 had generated and never run.

**Cause.** A cluster on several hosts starts from copies, so the first launch in any cluster directory made its copied `first-start` files valid. The
directory of 0.2.0 has no such file. Its replicas waited for `troth replica bootstrap`, and the command said so only after its timeout of 5 minutes.

| Option (reasoning; the last was built) | Verdict |
| --- | --- |
| Accept no copy | Breaks the documented start on several hosts, which would need a bootstrap for each of 60 organizations |
| Record every first launch in the user's home | Leaves a file for each demo and test, and misses a copy on another machine |
| **Accept no copy on one host; record the first launch on several** | Chosen |

**Fix.** A cluster on one host begins a history only where it was generated. One on several hosts records each host's first launch under
`$XDG_STATE_HOME/troth`, and a later copy for that host loses its `first-start` files. `cluster start` fails after about 10 s if a replica asks for a
bootstrap, and prints the command.

**Cost.** A cluster on one host that was copied, or moved to another file system, before its first start needs a bootstrap for each organization.

**What remained.** On several hosts, another user or a reinstalled host had no record. So the files and the record were
[removed](unused-first-start-permit.md#removing-the-permit).
