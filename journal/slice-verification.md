# The cost of slices

## Problem

With 60 organizations, verifying slices took 26 to 38% of a replica's CPU, and it was on the critical path twice: on the
leader when a slice arrives, and on every follower before the block executes. A slice there holds one or two messages and
costs two or three Ed25519 verifications of about 35 µs. With 4 organizations the same code is bound by its cost per message.

## Signatures

| Option | Evidence | Verdict |
| --- | --- | --- |
| Followers verify while Raft commits the block | On separate machines, the busiest followers' median prepare stage fell from 0.9 to 0.2 ms, and their wait for it left the path | Kept |
| Join a peer's waiting slices under the last certificate | Not timed alone. In steady load a block rarely holds two slices of one peer, so it acts only under overload | Kept |
| A faster verifier | Reasoning: the library that we use is already the fastest of five. None offers batches or tables per key. Tables would give about 2.5 times, as our own curve arithmetic | Not built |
| Only the leader verifies | Reasoning: it divides the work by the number of replicas, and a leader can already forge commands. But a certificate would no longer mean that a majority checked the block's inputs | Rejected |

**So the latency fell, and the CPU did not.** Before the overlap was in use, signatures were 19% of a small replica's samples
with 18 organizations, and the overlap removes none. Each certificate already had exactly a majority of signatures, and was
already verified once per process.

The overlap only fills the cache of valid signatures, so execution stays a function of the log. It works from the block's
last slice backwards: if the commit arrives early, it and the prepare stage share the work instead of repeating it.

Joining needed care. A failed join is retried slice by slice, because otherwise a fork between two slices would look like a
relay's forgery and leave no evidence. Deferring verification also caused a real bug, which 1 of 400 simulation seeds found:
a deferred slice removed the serving replica from the key set, the heartbeat behind it made that closed route the active
one, and the stream stalled for good.

## Messages

A batch was a list of byte strings, so parsing, forwarding and archiving it made an object per message each time. It is now
one array and a list of sizes. I expected a large gain, and hashing turned out to be nearly all of the cost.

A throwaway loop on one thread of an idle machine, with batches of 500 messages of 73 bytes. Three alternating runs, in ns
a message. The later build also has trees of arity 4, which is most of its gain.

| Step | d65143e | fc39b51 |
| --- | --- | --- |
| Sender: serialize and hash | 447, 345, 369 | 310, 332, 316 |
| Sender: build the slice, and the archive's record | 69, 41, 35 | 22, 22, 19 |
| Leader: parse, verify and propose, with 140 ns of signatures | 537, 428, 452 | 377, 561, 378 |
| Each replica: parse and hash | 360, 286, 294 | 233, 274, 237 |

That is about a fifth less, where I had aimed for a factor of 3.

Reasoning: a message needs a leaf of its own, because a receipt must not reveal its neighbors. That is two SHA-256
compressions, half of one for the salt and one for the tree, at about 50 ns each. Encrypting messages and hashing them in
chunks would be cheaper, but a proof would then not bind its plaintext.

## Standby routes

TCP repairs the loss of a lone packet after two round trips or more, which made pledges late on long links. A light stream
now has a second subscription, to another replica, and the first copy of a slice wins.

I expected that to help at 40 ms too, by hiding the serving replica's pauses. With 18 organizations at 3,500 pledges/s it
doubled the frames at each leader, and the median acknowledgement rose from 78.5 to 82.8 ms. That run also changed the
congestion control and the heap, so it is weak evidence. Standbys start at a round trip of 60 ms. The first version compared the least
round trip ever seen with that, and so would never have reacted to a route that became longer.
[sixty-organizations.md](sixty-organizations.md) has their effect under loss.

I also suspected BBR, whose probing limits a connection to four packets in flight. The one-way delay of slices had a p99 of
25 to 28 ms with it and 25 to 31 ms with CUBIC, on a 20 ms link, so it is not the cause of the tail.

## A home that announces without end

Dropping a stream or slowing it would block the outcomes behind the announcements, and so hold escrow. Refusing an honest
home's announcement would lose a round. So both sides charge the same budget. The home charges a round until it settles and
a participant until the outcome arrives, which is earlier in stream order. An honest home therefore refuses its own client
first, and an announcement over the budget proves a fault. The budget counts bytes, because one audience can take 100 KB.

## A backlog

`troth bench recovery backlog`, with 2 organizations of 3 on one idle machine of 8 cores. Seconds until 600,000 messages
have drained; the target is 5.

| Build | Heap | Three runs |
| --- | --- | --- |
| d65143e | 3 GB | 11.3, 9.2, 7.1 |
| fc39b51 | 2 GB | 8.2, 5.5, 5.5 |
| fc39b51 | 3 GB, all touched at start | 6.0, 5.1, 6.5 |
| fc39b51, on a second machine | The same, with `-Xmn600m` | 4.4, 4.0, 4.8 |

Receiving and verifying the stream is 1% of the receiver's CPU. The backlog is 300,000 announcements followed by their
outcomes, so each round is stored as live, deleted, and stored as retired. The checkpoint thread needs 3.4 s a run for that, and
garbage collection takes another quarter of the CPU.
