# Two organizations never connected over a round trip above 2 s

A model that tested the core found it. The TCP connect and the first answer each had a fixed timeout of 2 s.

A connect still fails after 2 s, because a longer timeout leaves the end of a partition to the kernel's SYN backoff. But
the socket now goes on for up to 10 s as a measurement, and if it connects, later attempts get twice that time. The timeout
for an answer starts at the duration of the handshakes, and doubles each time that it expires.

My first version only doubled it. With real processes on a loaded machine the peers then connected, but the round still
expired: the first answer timed out, and the handshakes were repeated.

Cost: up to five pending sockets for each link to an address that drops packets. A round trip of 10 s still fails.

Tests: `ConnectTimeoutsTest` and `SlowRouteTest.connectsOverARoundTripAboveTheFirstTimeout`.
