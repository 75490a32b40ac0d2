# The documents contradicted each other in 17 places

A model that listed every promise found them. Most arose when rules version 2 changed one page and not another that said the same thing.
No test compares prose, so each was read against the code.

| Kind | Statements | What was done |
| --- | --- | --- |
| Plain mistakes | The default block interval; the limits on rounds, pending pledges and request size; what ends a waiting round; the meaning of `late`; the status during recovery; expiry after a precommit; when a firm pledge counts; what a certificate proves of a lie; which checks have run | The wrong one was corrected |
| No rules version was named | Energy counted twice, notices and fresh answers | guarantees.md names the version, and links to what older ones lack |
| Faults of the code | A revoked token's admission; omitted OpenADR events; a removed replica's certificate | Each is a bug with its own entry |
| The stronger one cannot be kept | The two below | guarantees.md says so, and the README lists them |

**Every committed pledge gets its effect in the feed.** An effect in the feed is an instruction. For a declined pledge, one whose condition is
already lost, or a window that has ended, it would be a wrong one, and a client of 0.1.0 would obey it. The log has the commitment, and the feed has a notice.

**Overload always gives a retryable 429.** A home's final `ROUND_FULL` for lack of memory was listed here, wrongly: [flow control](peer-flow-control.md) keeps the promise.
A client that does not read its responses cannot be sent a 429, so it is disconnected.

## Release 0.4.0

A model that compared the manual with that of 0.3.0 found 18 promises that a shortening had left only in the journal or nowhere. Each was read against the code, and those that hold are in `docs/` again,
as are the formats of the state digest and the archive. "A precommitted lock is never released" is not, because only rules version 3 and earlier have locks.

| Conflict | Resolution |
| --- | --- |
| Linearizable reads, and the Java feed's stale pages | [A fault of the code](stale-last-page.md) |
| "Restore a data directory" after a rollback, and "never restore a copy" | The first meant the latest directory, and the second an older one. Both say so, and the first names the step if it is gone |
| The adapter cancels every event after a lost state file, but omits some ids of 0.1.0 and 0.2.0 | The page names the release from which it holds |
| An alert said that only the outcome releases escrow | A parked round and standby are released by other messages of the home |
