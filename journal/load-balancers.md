# Behind a load balancer

Utilities put one address in front of their replicas. `LoadBalancerTest` pauses the replica that serves the SDK, and reads through the proxy.

| Configuration | Result |
| --- | --- |
| HAProxy passes TCP through, checks `/health/ready`, and closes a failed server's sessions | Chosen |
| nginx with `grpc_pass`, hashed by the client's connection | The read timed out after 30 s. It waited on a kept connection to the paused replica, while nginx passed the SDK's probes to the next one |
| The same with a short `grpc_read_timeout` | Not built. It would also end idle streams and long polls |
| nginx passes TCP through for gRPC, and terminates TLS for HTTP | Chosen. It has no health check, so the SDK replaces its silent connection, which takes seconds |

We expected the hash to keep a connection at one replica. It does so only while that replica accepts connections.
nginx verifies a group of servers against one name, so every replica's certificate also has `replica.troth.internal`.
