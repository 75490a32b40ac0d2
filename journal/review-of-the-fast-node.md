# Review of the fast node

`node`, `client` and the archive were rewritten for speed after d65143e. A model that wrote none of it read the result,
looking mainly at what the simulation does not run: preempted threads, RocksDB and the name index, sockets, processes and
the JVM's cache. It was also the second reader of the changed tests.

## Faults found

Each has a test that fails without its fix.

| Fault | Consequence | Fix |
| --- | --- | --- |
| `PledgeDispatcher` attached its callback after the command had been forwarded, since c82646a on the event loop | If that thread was descheduled for a block's latency, the result was handled after the block with the answer or the announcement. The call timed out as `PENDING`, or as `UNKNOWN_ROUND` for a known round. | The caller passes the future, with its callback attached |
| A merge of index files trusted every page that a lookup had once verified | Later damage got a new checksum, and the page's names stayed absent after a restart | A merge verifies each page |
| JDK 25 stores machine code for the recording processor in its cache | A copied installation can crash with `SIGILL` (JDK-8388703). This is known from others' reports and was not reproduced; the test only checks the option. | `-XX:-AOTAdapterCaching` |
| `ClusterReplica.kill` returned while the last thread was still freeing memory | The data directory could still be locked at the next launch | It waits for a zombie with one thread |
| The SDK opened its selector before it parsed the URLs | Two file descriptors leaked for each refused URL | The URLs are parsed first |

The fix in fb61da9, for a launch directly after a kill, now has tests too. Writing them revealed the fourth fault.

## Checked without a finding

| Part | How |
| --- | --- |
| The name index after a crash | 32 kills with `SIGKILL` during writes and merges, up to 6.2 million keys. After each restart, every 37th key was present and sampled unwritten keys were absent. New tests cover a merged file beside its input, and a file ahead of the database. |
| Hash flooding | Reasoning: the seed and the multiplier are secret, and no two input words are multiplied with each other. |
| The lagging archive | Reasoning: the Raft log learns a height only after the archive's sync, and a checkpoint is queued behind one. A new test tears a record of several blocks. |
| Two defaults that the simulation lacks: no minimum block interval, and one thread for Raft and the proposer | 150 seeds passed with both patched in. The patch is not kept, because it changes the timing of every seed. |
| The worker pool, the proposer's wake-ups, deferred verification, the signature cache, the SDK's pacing, CA rotation | Reading. The event loop's executor got the test that the pool had. |

## Limits that remain

- A lookup verifies an index page once in a process. Damage after that can hide a name until the next merge or start.
  By reasoning, that replica then computes another header than the majority and halts, so no client gets the wrong answer.
- A replica that another program kills counts as stopped as soon as its command line is empty, slightly before its lock
  is free. A start in that moment fails with an error that says so.

## Changed tests

No limit, timing, workload or seed of an existing fault test changed, except for the wait in the first row.

| Test | Change | Verdict |
| --- | --- | --- |
| `ApiScenarioTest`, stalled stream (b67c0af) | Waits up to 100 ms of simulated time for the results | As strict. The old barrier was a read on other executors, which orders nothing. The assertions are unchanged. |
| `ApiScenarioTest`, restart | No longer reads the status and metrics of a recovering replica | Follows the product, which now refuses them. A new test asserts that. |
| `BlockArchiveTest` | Altered a batch's salt instead of removing the batch | Lost a case, now restored |
| `ThreadExecutorTest` | Moved into `WorkerPoolTest` | Same assertions |
| `RocksStateStoreTest` | Moved | Same |
| `TlsNetworkTest`, `InboxTest`, `ScenarioTest` | More cases | Stricter |
| `EffectFeedTest` | Larger blocks, for chunks of 64 instead of 32 | As strict |
| `MerkleTreeTest`, `receipts.py` | Arity 4 | As strict; both still compute the root independently |
| `ReceiptCheckerTest`, `TestOrganization`, `SliceForgeries` | New formats | Same cases |
| `AuditCommandTest` | Counts of a larger fixture | Still exact |
| `ConsoleTest` | A round's deadline scales with the machine | Same assertions; it is not a fault test |
| `CommandTest`, `ManualTest`, `BenchCommandTest`, `OpenAdrTest`, `ResourceSheetTest` | Only new tests | Stricter |
| `PackedKeysTest`, in this review | Its wait for merges moved into a method | Same bound and timeout |
