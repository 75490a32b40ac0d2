# DNS outages, JDK updates, nginx and bursts of handshakes

**Found by** a model that ran release 0.5.0 behind real infrastructure. Each case has one run after its fix, on 4 cores.

| Fault | Fix | After it |
| --- | --- | --- |
| With DNS silent for 32 s, two short pauses stopped an organization, because each connection resolved its name anew | The JDK's own cache of stale addresses, for 30 days. A cache of ours would have covered only the peers, and not S3 or the adapter | Writes succeed |
| After an in-place update of the JDK, a replica could not start the process that writes to a directory store | It starts that process at its own start. Forking instead would copy the page tables of the whole heap | Segments move |
| nginx refused everyone for about 4 s in a rolling restart | `fail_timeout=1s`. With `max_fails=0`, a third of all connections would wait for a dead host | No refusal |
| nginx served 508 connections | `worker_rlimit_nofile` | 1,000 are served |
| 2,000 VENs that connect for each poll, with P-384, waited 10 s | An event loop for each core, and Corretto's elliptic curves | A median of 0.08 s, and 1.7 ms of CPU time a poll |

More event loops alone still took 6.0 ms a poll and served 77 of 200 polls a second, on busy cores. With the provider, under a similar load, that was 2.4 ms and 130. The last figures of the table are from idle cores.

**Open.**

- A name that the process has never resolved still needs DNS. The Python client resolves each new connection, and the Java client uses its program's JVM settings.
- A writer that dies after a JDK update cannot start again before the replica restarts.
- A burst of 4,000 connections makes HAProxy mark healthy replicas down, because its checks wait behind the clients' handshakes. A longer `inter` would also slow the detection of a paused replica, so the replica should serve handshakes more fairly instead.
- None of these fixes has a regression test.
