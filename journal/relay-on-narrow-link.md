# A relayed backlog never drained over 80 kbit/s

**Found by** a model that tested the fixes to relayed streams.

**Symptom.** With real processes and a downlink of 80 kbit/s, the receiver got 1.2 MB in 120 s, and still lacked part of a backlog of 250 kB.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A relay that needed over 3 s for a slice was replaced, which discarded the slice | While its bytes arrive, it stays unless another relay delivers a slice first in a `RelayTrial`. The trial's window starts at 16 KiB |
| The link's queue of 3 s outlasted a probe's timeout, so probes repeated without end | The timeout includes the congestion margin of the relay's own stream. Beside a working relay, the interval doubles |
| The opposite stream's probes did the same, each with a TLS handshake over the narrow link. Connections to the receiver took a third of it | That timeout grows with the outage, by up to 15 s. The relay repeats a failed connection meanwhile |
| The relay's own idle stream took each stall for a failure, and probed four routes | A stream that stalls while another is congested gets a margin of its own |
| Cancelling such a probe could close the connection that carried the backlog | A link with an active route stays open |
| The link's timeout followed only the relay's own stream | It includes the margin of each stream that is active on the link |
| `TCP_USER_TIMEOUT` at the relay apparently ended a transfer that was progressing under constant loss | `ReceiverTimeout` closes a full connection only if nothing has arrived for 30 s |

My first attempt had only the first fix. It passed in the simulation, whose bottleneck has no queue and no loss, and still failed on real processes.

I rejected counting a relay's bytes as progress without a trial. A relay can invent bytes, even encrypted ones, and could then withhold a stream for ever.

## Results

In the simulation, 1 MB at 80 kbit/s took 116 s and 1.1 MB, against 196 s and 7.3 MB before.

On real processes the backlog of 250 kB drained in 69 s with the final code (one run). Before the last fixes it needed 69 to 126 s in six runs, and over 150 s
in a seventh. Its bytes alone need 25 s: heartbeats, handshakes and retransmissions still take most of such a link.

## Cost

- A relay that invents progress is left only once a trial is long enough for a slice, after several times that slice's transfer time.
- After a long outage, a relay on 0.1.0 or 0.2.0 is found up to 15 s later, because it repeats no connection.
- A peer that has stalled during another peer's backlog fails over up to 10 s later, until that backlog has drained.

Tests: `SlowRelayTest`. All six cases of `drainsABacklogOverANarrowDownlinkWithoutRepeatingIt` failed without the fix, and so did one test
for each of the next three causes. The last three have no such test; `ReceiverTimeoutTest` checks only the new timeout.
