# The Java SDK kept dead connections

**Found by** a model that tested the clients. After a firewall discarded idle connections, or a load balancer's backend
paused, every call timed out.

**Cause.** A connection was dropped only after another old connection had answered, and never with one URL.

**Fix.** If a replica is ready on a new connection and the old one stays silent, the old one is replaced. An upload
looks the same, so the timeout grows with the open requests' size. Unused standby connections close after 3 s.

**Test.** `FailureDetectionTest`, with one URL and with two.

**Cost.** A dead connection takes about 2 s to replace, and 18 s under a batch of 256 KB.
