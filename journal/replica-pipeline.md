# The replica's pipeline

**Problem.** One block must be replicated, verified, executed, hashed, signed, certified, archived and checkpointed. At
180,000 pledges/s with Zipf-skewed organizations, the busiest one sees 48% of the pledges as participant and 48% as home.
That leaves its fold thread about 11 µs for one pledge on each side. The unit costs measured beforehand showed that
three things cannot be on that thread: an Ed25519 verification (31-47 µs), a RocksDB get (11-18 µs on a hit) and a
RocksDB put with a random key (2.6 µs, and 6.8 µs with compaction). The choices below come from that arithmetic; the
measurements that tested them are in the entries on performance.

## Stages with separate state

The executor is three deterministic stages, not one. Prepare owns the stream cursors and the peers' keys, the fold owns
the actors, and seal owns the header chain and the outgoing stream heads. No stage reads another's state, so they overlap
without locks, and replay runs the same three in a row. A fourth, which encodes events and messages, was later split
from the fold ([fold-cost.md](fold-cost.md)).

The cost is that a rule that two stages need must be derivable by both from the block alone. Admitting an organization
is the one case: prepare must trust the new keys, but runs ahead of the fold that would check the command. That command
is therefore authorized at admission, and both stages apply the same trivial rule.

The stages no longer have one fixed thread each; see [block-latency.md](block-latency.md).

## Idempotency without a read on the fold thread

A pledge name is an idempotency key at any age, so each new pledge needs a lookup in a store that lags the fold. Prepare
does the lookups in one batch, and notes which checkpoint the store held. The fold keeps every name newer than that
checkpoint in memory. Eviction then never changes an answer, so it need not be deterministic.

## Checkpoints: options considered

| Option | Estimate | Verdict |
| --- | --- | --- |
| One row per live pledge, written each block | 5 store operations a pledge x 3 µs x 3 replicas = 45 µs of a 75 µs budget | Too expensive |
| Rebuild open rounds from the archive at start | No state writes, but a restart reads every block since the oldest open round began | Unbounded restart |
| Serialize changed rounds on the fold thread every 2 s | 700,000 pledges x 150 ns = a 100 ms pause | Breaks p99 |
| Capture references to immutable state, encode elsewhere | A few ms per checkpoint | Chosen |

The leader marks checkpoint blocks in the log, so that all replicas digest the same state without the interval being a
rule. A checkpoint's digest appears in the next checkpoint's header, so signing never waits for encoding.

## Forwarding exactly once

The first plan was to forward a command again after a leader change only if it was idempotent. That fails in a subtle
way: with two copies in flight, the first can be refused as `UNKNOWN_ROUND`, which binds nothing, and the second can then
take effect after the client was told "no". Turning such refusals into "unknown" would have worked, as a special case.

Fencing is simpler and exact. A batch is forwarded for one term and enters only a block of that term. When a later term's
block is certified without the batch having appeared, it can never execute. So every kind of command is forwarded again,
never twice at once. A new leader proposes a block at once, even an empty one, to give the origins that signal.

## Pull, not push

Raft tells the pipeline only how far the log is committed, and the pipeline reads blocks when it has room. Pushing blocks
would need an unbounded queue on a slow follower, since a majority certifies without it. With pulling, a restart, a slow
follower and an empty disk are one code path that differs only in where a block is found: archive, log or another replica.

## Behavior in release 0.4.0

**Threads.** Propose and Raft run on the event loop that serves the connections inside the organization. The other stages
share a pool with one thread each. While a stage's tasks take under 0.5 ms, it runs on the thread of the stage before it, so a
small block wakes few threads. A profile by thread name is therefore exact only under load.

**Common deadlines.** In the 5 s before one, the fold solves the home's rounds between blocks, and serializes their outcomes. The deadline's blocks use a result if
every claim is granted and every owner is fresh. It is only a cache: no byte depends on it. The leader puts off a checkpoint within 500 ms of the deadline.

About every 2 s, a checkpoint writes the changed state to RocksDB, after a random delay within that interval. The leader extends the interval to at most 6 s while its previous write runs.

**Back pressure.** The pipeline pulls committed blocks from the log, so a slow replica falls behind on disk and not in
memory. The leader stops proposing at 4 uncertified blocks (8 at full load, and 2 if full blocks take over 500 ms), its command queue then fills, and clients get a retryable 429.
The queue is full at 8 MiB, or at 1 MiB once its oldest command has waited 500 ms.

From rules version 3, two fields of a block keep one long task from making other rounds' pledges late:

| Field | The leader sets it | Effect |
| --- | --- | --- |
| `behind_stall` | When the pipeline is full and committed, and it has executed no block for 100 ms. It then proposes waiting inputs every 50 ms, up to 200 blocks or 1 MiB | Each input gets a block time near its arrival. No undecided round is evaluated |
| `timer_work` (in version 3, `throttles_timers`) | To 20,000 pledges, but to 1,000 while timers have a backlog, and a checkpoint is not stored after 2 s. Blocks without input are then 50 ms apart | It bounds the timer work, so that the next checkpoint stays small |
