# When a client leaves a silent replica

## Problem

A group now replaces a paused leader in about 200 ms ([failure-detector.md](failure-detector.md)), so the clients were the slower half. Java needed 320 ms of silence. Python needed as long during a request, and 1 s
if it had to connect. Neither left a replica that was cut off from its group, or much slower than it, before that replica itself reported that it was not ready, which took 400 ms or never happened.

## Options

| Option | Verdict |
| --- | --- |
| Send each request again after 100 ms, with a budget | Rejected by reasoning. A pledge to a distant home and a long poll take longer than that by design, and at a common deadline every call does. A budget only bounds that load |
| Hedge by comparing linearizable reads | [Built earlier](client-failover.md#failover-within-400-ms): under overload it resent three times as many pledges |
| Probe every 80 ms | Built earlier: it doubled the CPU that waiting agents cost |
| **Hedge the probe, and move the calls only if another replica wins** | Chosen. No request is sent twice unless one replica is slower than another |

So the clients still have one attempt of a request open at a time. A write that is repeated applies once for the [same reasons as before](client-failover.md#a-retry-that-was-not-safe). Streams and long polls move with the other calls.

| Step, ms | Java before | Now | Python before | Now |
| --- | --- | --- | --- | --- |
| Silence before the first probe | 160 | 100 | 160 | 100 |
| Silence before each further probe | 160 | 160 | 160 | 160 |
| The probe's timeout, at least | 80 | 50 | 80 | 40 |
| The comparison with another replica, at least | 80 | 25 | 80 | 40 |
| A silent TLS handshake, before another replica's starts | | | 1,000 | 100 |

- **The replica answers with its group's verdict.** A probe has the header `troth-readiness-only`, and a replica that a majority suspects, or that no majority answers, then says that it is not ready. A load balancer's
  check is unchanged: a distant follower can be suspected permanently, and a rolling upgrade would wait for it.
- **A late probe raises the next one's timeout,** and each prompt one lowers it by a quarter. Otherwise every stall of an overloaded replica would cost a handshake with each replica.
- **Python keeps the probes' connection.** Its first probe now precedes the answer of an ordinary pledge, and would have cost a handshake each time.
- **A new Java client uses 400 ms for its first 5 s,** because a cold JVM's own handshakes are slow.

## Evidence

`SlowLinkTest`, in simulated time: a pledge to a paused replica is answered by another within 220 ms; a pledge that takes 20 s at equally slow replicas is sent once, and opens at most two connections to the other;
a long wait causes at most 63 probes in 10 s. The Python client's times are its constants, and were not measured on real processes.
