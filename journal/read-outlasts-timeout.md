# A backup or an export never progressed on a narrow link

**Found by** a model that tested narrow links, as an untested lead.

**Symptom.** With real processes at 256 kbit/s, `troth backup create` and `troth audit export` both exited with 75 after 30 s.

**Cause.** The Java SDK's timeout covered the transfer of the response. A page of 2 MiB needs 560 kbit/s to arrive in 30 s, and a bundle
has no size limit. Each new run started the same response again.

**Fix.** At the timeout, a read whose response has begun continues until no byte has arrived for another timeout. It is not retried after that
point, so a transfer that keeps failing still ends. Smaller pages would have helped neither a bundle nor one large block.

**Tests.** Three cases of `SlowLinkTest`, in simulated time: a response that completes, one that stalls and one that fails.
On the same real link, a bundle of 4.6 MB then took 157 s, and the backup 379 s (one run).

**Cost and limits.** A read can outlast its timeout.

## The replica's own timeout

The model that made that fix calculated that a full page still needed 180 kbit/s, because a replica closed a connection whose response had not left
after 60 s plus 1 s for each 64 KiB. With real processes at 80 kbit/s, a backup failed after 91 s with a connection reset.

`WriteTimeout` now grants another such period whenever the client has read 64 KiB in the last. On HTTP/2 the response's own stream must also
have had an open window or an update of it, so other calls cannot keep an unread response in memory. The same backup then completed in 516 s (one run).

Cost: a slow reader holds its token's share of the response memory for longer. A link below about 10 kbit/s still fails.

Tests: `WriteTimeoutTest`, whose `keepsASlowReaderUntilItStops` failed without the extension, and `ResponseQueueTest.http2StreamThatIsNotReadTimesOut`.
