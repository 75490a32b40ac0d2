# A relay never connected over a round trip of 650 ms

A model that tested the core found it. A relayed subscription needs four round trips for its first heartbeat, and was
cancelled after a fixed 2 s, which also closed the relay's connection to the sender.

The timeout now includes four round trips to the relay. The relay's distance from the sender is unknown, so every fourth
attempt waits twice as long, every sixteenth four times, and so on up to eight. A timeout that simply doubled would be at
its maximum just when a long partition ends.

Test: `SlowRouteTest.connectsARelayOverALongRoundTrip`.
