# A stalled log reader prevented a halt

With a full pipe on standard error, every thread that logged blocked. A follower whose data directory was deleted never got past the last line of its halt.
It went on voting, and a write was acknowledged with one durable copy. There were two causes: logging was synchronous, and a halt logged before it stopped anything.

| Option | Result |
| --- | --- |
| Halt from a timer | Any other log call can still block the Raft thread |
| Logback's `AsyncAppender` with `neverBlock` | Drops events silently, and `Runtime.halt` loses the cause |
| That appender, with a count of dropped events and a marked last event | Chosen |

A halt now first discards all outgoing frames, and then waits at most 2 s for its line. In the same run the follower exited with 70, and the write got 503.
The JVM's own messages, such as that of `ExitOnOutOfMemoryError`, do not pass through this queue.

**Repeated warnings.** An unresolvable member caused about 20 identical warnings a second. One filter now passes each text once a minute, which gave 0 lines in the
measured 10 s. Logback's `DuplicateMessageFilter` compares format strings and has no expiry, so it would hide another member's failure.

Tests: `HaltLogTest`, `LogOutputTest` and `TlsNetworkTest.sendsNothingOnceItsReplicaHalts`.

## Behavior in release 0.4.0

Logging never blocks a replica. If the reader of its output stalls, it queues about 4,000 events, drops later ones and logs their count.
A halt waits at most 2 s for its last line. An identical warning or error appears once a minute.
