# Batches, and one runner for a fleet

## The problem

A trial with 10,000 home batteries acknowledged 5,692 effects in 30 s from Python, so the round stood down. Each request had its own TLS handshake. Plain HTTP on a kept
connection reached 1,040 a second. A runner took one resource, and finding 200 eligible rounds took 4,007 updates. The target is 100,000 acknowledgements in 5 s.

## The calls

A batch is the existing commands in one request. The log already took lists of commands, so no rule changed, and the fold authorizes each item.

| Question | Choice | Why |
| --- | --- | --- |
| Atomic? | No | One tripped battery must not block 9,999 acknowledgements |
| The result of a response | Three fields, and not the pledge | A pledge's terms can have 1,024 condition nodes, so the response would have no bound |
| 10,000 commands in one block? | Slices of 1,000, one after another | Other agents' commands fit between them, and the order is kept. Clients get concurrency from four requests |
| A slice fails | The whole call fails, retryably | Repeating is safe, and a 503 makes clients fail over |
| Receipts | One proof for each batch of messages, as on the stream | A client verifies a block's signatures once |
| A batch of lookups | Added, although not planned | A runner reads and verifies each pledge before it acknowledges, and again after the end |

The limit of 1,024 condition nodes was counted for each request. Both parsers now restart the count at each pledge.

**One fallback serves two purposes.** A replica of 0.5.0 has no batches, and a malformed item fails a whole body. In both cases the SDK sends that batch's items singly, so
each gets its own answer. It remembers nothing, and so uses batches as soon as its replica is upgraded.

**A list's timeout restarts whenever an item gets its result.** One timeout for the whole list would fail a long list on a slow link. One for each batch would take
25 times as long to report an outage for 100,000 items. Items that need a repeat wait for the next pass, so an unreachable home does not hold a thread.

## The runner

A second runner for fleets would have duplicated the state machine that the scenario files test. The existing one now works in batches instead. Of 43 scenarios, 18 changed
the order of events of different effects within one second, and none changed in any other way.

- Every edit scanned the whole schedule for due stops, and every request rewrote the file. Both were quadratic. Edits now take constant time, and a batch writes the file twice.
- A fixed batch size fails both ways. 10,000 single calls, or reads of a history store, keep the runner from its feed for longer than the 15 s after which it warns.
  500 leave a large fleet rewriting its file most of the time. The size therefore follows the measured time of the requests, toward 1 s. Ended effects start at 1.
- **Wrong guess:** one page of the feed for each batch would do. With 100,000 effects, the last page came more than 15 s after the first. The runner warned every device
  that its organization was unreachable, and a notice would have waited as long. A fleet's runner now reads for up to 5 s before it sends.
- The Python timers made three passes with a call for each entry. With 100,000 effects and a fake client, inline tests and slots cut their CPU time from 6.5 s to 1.3 s.
  The runner's file is still rewritten whole (5.6 s of that run), and its due requests are found by a scan (6.8 s). An append-only file and a heap would be next.
- **Reading first made it slower,** because the runner now met the warnings early: about three for each effect once the window has begun. Every write printed them all again.

| A new runner acknowledges 100,000 effects, on 3 busy cores with six replicas | Python, s | Java, s |
| --- | --- | --- |
| First version | 61 | 35 |
| It reads first, has the cheaper timers, and gets 1,000 active effects a page | 90 | 84 |
| It also formats each warning once | 62 | 32 |

These are single runs under varying load, so the only established gain is the end of the false warnings. The same acknowledgements take 4 to 6 s without a runner. This is the worst gap that remains.

With 10,000 devices and a replica killed in each of four phases, every effect was acknowledged 10.2 s after the deadline, and every device had stopped 0.05 s after the end.
With 3,000, the scenario also passed while each killed replica of 0.5.0 came back as 0.6.0. It fails with a planted second start, and with a planted missing stop.

**The thread limit.** The timer loop started a thread for each write, and ended when that failed. The writer is now one thread, whose start is retried, like the reader's.
In Java, an `Error` of a callback also ended the run, and a callback that cannot start a thread throws one. A batch needs no thread beside its caller's.

## Listings

`GET /v1/pledges` scans rounds, in reads of about a millisecond. An index by resource would cost what it returns, but it would be a new stored layout, and a write for each pledge.

`eligible=true` needs each subject's products and zones. Reading them at the start of a poll would skip, for good, a round that opens for a resource that was added during
the poll. So a put extends the cached set in its own block, and wakes the subject's polls. A put's result does not say what it took away, so the next request reads the
resources again. A poll waits only for its own products.

## The Python client's connections

It had opened a connection for each attempt on purpose: a paused replica then fails the handshake, and gets no request. The readiness monitor now covers that case, at the
price that such a write's refusal elsewhere is an unknown result. An idle connection is tested with a non-blocking read, so a killed replica costs nothing. It is kept for only
10 s, because the monitor cannot see a firewall that has dropped it.

The handshake's timeout doubles once it has elapsed at every replica. Before, replicas that all took 1.2 s failed every call.

## The Java client's probes

An idle agent probes six times a second, and each status described every peer: 11 kB a second among 60 organizations. A header now reduces the answer to `ready`. A replica of 0.5.0
would refuse a request field, and a proxy may not route the standard health service. The rate of probes is unchanged, and the new traffic was not measured.
