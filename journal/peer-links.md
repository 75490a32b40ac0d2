# Links between organizations

All times here are virtual, from the simulation with the real link code, scripted organizations and a 40 ms round trip.
They show protocol delays, and include no CPU or disk time.

## Problem

Sixty organizations have 3,540 streams. Each must survive the loss of any replica at either end within a fraction of the
3 s grace period, route around a broken link, and cost little when idle.

## Finding a dead or stale route

A short timeout followed by a reconnect is dangerous on a loaded machine: one pause causes TLS handshakes, which cause
more pauses (reasoning; not built). So a timeout only starts a race. The receiver subscribes to the other replicas as well,
keeps the first that answers, and leaves the other connections open. A false suspicion costs duplicate slices, which an
integer comparison drops. Silence is counted in ticks, so the receiver's own pause accuses nobody.

A follower that is cut off from its group still answers its subscribers, and looks like an idle sender. Asking "do I hear
the leader?" would make every stream switch during each election. Instead, replicas broadcast their heights, and one is
current if it hears a majority and has the height that the others had two ticks ago.

| Fault, then one message; 4 organizations, 30 seeds | Delivery: min / median / max, ms |
| --- | --- |
| Serving replica crashes | 151 / 182 / 203 |
| Serving replica pauses | 393 / 443 / 498 |
| Serving replica is cut off from its group | 376 / 492 / 563 |
| Link between the two organizations is cut, so a relay is needed | 1,362 / 1,429 / 1,629 |
| 600,000 messages (60 MB) after a partition heals; 3 seeds | 489 / 1,435 / 2,050 |

Most of the last row's spread is probably the wait for a pending 2 s connect timeout. Idle traffic between organizations is
132 frames/s with 4 organizations and 18,585 with 60, where the heartbeat interval is stretched to 240 ms.

## Fragments

One batch cannot be split into slices, because the certificate covers it whole, and an outcome can have many megabytes.
While such a frame is in transit the link looks silent, so the receiver would switch, start again and never finish. My
first design, on paper, patched that with doubling timeouts and by accepting slices from cancelled subscriptions. Cutting
slices into 128 KiB fragments removed both patches: a fragment shows liveness, and the window becomes exact.

The same livelock remained one level up, where a relay that completed no slice for 3 s was replaced. That timeout now
grows with the bytes of the partial slice. When I removed the fix to check its test, the test still passed, and that
exposed a second bug: on slow links, a relay was replaced after 1 s, before its first answer could arrive. With a single
possible relay and a 360 ms round trip, that kept the message from arriving within the 4 s that its test allows. Both have tests that fail without their fix.

## Delaying batches that are not urgent

A delay per stream reduces slices, but not the receiver's blocks, because 59 senders' timers expire at 59 different
times. So all senders flush to one receiver at the same phase of the wall clock. With each sender producing 10 batches/s
for one receiver, which proposes at most every 5 ms:

| Timer | Receiver's blocks/s, 4 organizations | 60 organizations |
| --- | --- | --- |
| A full interval from the first waiting batch | 24.2 | 69.2 |
| Aligned to the receiver's phase | 24.0 | 5.4 |

The simulated clocks agree exactly, so real skew will lose part of this gain.

## Who may relay (reasoning)

If any organization could ask for a stream "on behalf of" its receiver, every stream would be public, prices included. A
token exchanged over the direct link fails when that link has been down since a restart. The stream's chain hash is not
secret, because receipts contain it. So the receiver signs a grant with its block-signing key, under another context
string. The grant covers a range of messages, not a period, because clocks may step by hours. It carries the receiver's
key history: otherwise two organizations that both rotate keys during a partition could never authorize each other again.

## Telling lost blocks from lag (reasoning)

A peer that holds a later certificate than this replica's log is normal: the replica may lag, or be replaying after a
restart. Any timeout would eventually halt a healthy replica. But block time never decreases, so a certificate with a
greater height and an earlier time than the local head is proof of a fork. A restored organization meets that test with
its first new block. The cost is that it can certify a few blocks before a peer's certificate reaches it.

## Planted bugs

Tests failed, as they should, for: no grant check, halting on any later certificate, no majority test for being current,
and both relay timeouts above. A slice that crosses a key epoch went unnoticed at first. The test delivered each block at
once, and its second version started at sequence 0, where a slice carries the key history and verifies anyway.

## Behavior in release 0.4.0

In order of preference, a route is **direct**, **proxied** by one of the receiver's followers, or **relayed** by a third
organization. Each stream has its own route, and a failed route never causes an election.

| Event | Reaction |
| --- | --- |
| The receiver's leader changes | The new leader subscribes on the idle connection that each follower keeps to each peer |
| The connection closes, or is silent or leaves a request unanswered for a heartbeat interval plus 200 to 400 ms | The leader also subscribes to the sender's other replicas, and through each follower's idle connection. It keeps the first route that is current, and probes better ones until one works |
| The serving replica hears no majority of its group, lags it by two heartbeats, or cannot read its archive | It reports that it is not current; as above |
| The serving replica reports messages, but sends none for 2 s | The receiver moves to another replica. The timeout doubles with each move, until the backlog has drained |
| The leader's own link works again | The proxied route stays as a standby for 5 s, so an intermittent link delays a stream only once |
| A slice is invalid | The receiver drops that subscription and avoids that replica for 1 s. Other streams continue |
| The round trip is 60 ms or more, and the stream carries under 512 KiB/s | The receiver keeps a standby subscription to a second replica, through a follower if it can, and takes each slice from whichever delivers it first. A lost packet or one machine's failed link then delays nothing |
| No direct or proxied route works for 1 s | The receiver asks other organizations to relay, and after 2 s each of their replicas |
| A relay delivers nothing for 3 s | The receiver tries another, and doubles that timeout while a backlog remains |
| That relay's bytes are still arriving | The receiver keeps it, unless another delivers a slice first during a trial of 1 s. The trial's window starts at 16 KiB, and its duration doubles with that timeout |
| No route works for 3 s, or for 3 round trips if that is longer | New pledges to that home are refused as retryable |

A slow route is not a failed one. Any received byte counts as progress, also at a proxy or a relay, and the timeouts grow
with the round trip and with the gaps of a slow transfer, by up to 30 s. One route fetches a backlog; a probe of another
fetches at most 16 KiB. A congested stream tries a second route at growing intervals, and keeps it while it delivers first.
Another stream that stalls and resumes meanwhile may share the narrow link, so its timeouts grow by up to 10 s until that transfer ends.
Beside a working relay, the interval between probes of others doubles from 0.4 to 12.8 s.

An organization learns a peer's new members from that peer's stream. If it missed them, the peer sends its certified key
history on its own subscription, so it is enough that one of the two knows a present member of the other, directly or
through a relay. While a peer is `UNREACHABLE`, keep one replica that it knows: if both
organizations replace all of theirs, only a relay can connect them again.

A relay can neither read nor alter messages. It sees their count, size and timing, and can delay them. A route has at most
one relay.

For each relayed subscription the receiver generates an X25519 key, which it keeps only in memory. It signs a grant that
names that key, the relay and the next 20,000 messages. The sender serves a relay only with such a grant, and encrypts each
fragment to the key with HPKE (RFC 9180). No setting turns this off.
