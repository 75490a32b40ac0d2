# The feed reader and the example agents

## Problem

Operators copy the examples. The Python agent read the feed and started a thread for each open round in one loop. With 5,000
open rounds, starting them took longer than an effect's window; the agent then saw the effect as ended, skipped it, and stored
its cursor. The Java agent retried every round of a lost home at once, each with its own 200 ms backoff.

## Choice

The feed has a thread of its own. Pledges go through four workers for each home: one shared pool would let a lost home occupy
every worker. An effect that has ended without a response is declined, so that the round hears of it.

Alternating runs against one cluster of two organizations with 5,000 open rounds, on 32 shared cores at a load of about 45:

| | 0.1.0 | Now |
| --- | --- | --- |
| Python: from the deadline to the acknowledgement of an effect with a 10 s window | Never, in 3 of 3 | 86, 36, 71 ms |
| Java: cores used while the home is stopped | 2.2, 2.3, 3.6 | 0.22, 0.23, 0.23 |

## Notices

| Option for `poll` | Verdict |
| --- | --- |
| Keep returning effects, and add a method for notices | Every existing agent would keep running, and deliver declined effects |
| Throw when a notice has no handler | Fails at the first real plant trip, not in testing |
| **Two required callbacks** | Chosen. An old program fails to compile, or on its first poll, and the cursor cannot pass an entry whose callback threw |

A decline can be many pages after its effect when an agent replays the feed. Reading to the end before the first callback
needs unbounded memory, and does nothing under rules version 1. The agents instead acknowledge first: that command is
linearizable, and fails for a declined effect. It adds one block to the path.
