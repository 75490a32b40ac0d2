# A replica kept its connections open for 300 ms after SIGTERM

**Found by** a model that measured failovers. After `SIGTERM` the slowest reply took 450 ms and 5 to 11 pledges were late, against 190 ms and none after `SIGKILL`. The simulation showed nothing.

**Cause.** The handover was fast, but the exit was not. An exiting HotSpot stops all Java threads, and then waits 300 ms for threads in native code (`UserThreadWaitAttemptsAtExit`), such as Netty's in `epoll_wait`.
The sockets stay open meanwhile, so the clients and peers of that replica waited as for a paused process. A follower had the same delay.

**Fix.** After the handover, the shutdown hook closes the API server and the peer network, within 1 s. In an idle group, two replicas' connections closed 363 and 392 ms after the signal before the fix, and 22 ms after it with the fix.

Setting the option to 0 was not tried. It would run the native libraries' exit handlers beside threads that are still in them. So a replica that halts after a failure still has the delay, which is below the heartbeat timeout.

**Test.** `TerminationTest.closesItsPortsBeforeTheJvmExits` blocks the exit with an agent. Its first version only raised that option to 10 s, and passed without the fix: the wait also ends when the last native call returns, which took 1 s.
The present version fails without the fix.

**Not shown: that no pledge is late under load.** `bench failover` ran 6 replicas without a warm-up on 4 cores of a host with a load average of about 100. The noise exceeds the effect:

| Build, signal, pledges/s | Slowest reply of each fault, ms | Late pledges |
| --- | --- | --- |
| Before, `SIGTERM`, 300 | 352, 654, 515 | 0 |
| After, `SIGTERM`, 300 | 288, 329, 1,016 | 11 |
| After, `SIGTERM`, 200 | 566, 477, 567, 385, 655 | 1 |
| Before, `SIGKILL`, 200 | 306, 355, 305, 656, 455 | 0 |

The reply of 1,016 ms was not traced. No handover of the third row timed out.
In any case, a handover logs nothing for some tens of milliseconds, and a pledge that arrives that close to its deadline is late.

**Repeated** by a model that tested the fix, in alternation, at 200 pledges/s, with `-XX:TieredStopAtLevel=1` and on the same overloaded host. Each run had five faults and 11,978 measured pledges.

| Build, signal | Slowest reply of each fault, ms | Late pledges |
| --- | --- | --- |
| After, `SIGTERM` | 300, 207, 285, 210, 117; then 231, 238, 259, 349, 114 | 0, 0 |
| Before, `SIGTERM` | 373, 396, 397, 426, 108; then 381, 384, 384, 393, 339 | 0, 0 |
| After, `SIGKILL` | 216, 186, 204, 193, 108; then 248, 247, 190, 990, 569 | 0, 5 |

So the fix shortened the slowest replies by about 150 ms and made no pledge late. The 5 late pledges came while a build shared the cores. An idle machine and the full rate are still not measured.

In one of the ten stops with the fix, the third replica displaced the successor with a second election, and the slowest reply took 259 ms. None of the ten without it did.
That replica may have seen the old leader's connections close before it heard of the successor. This was not traced.

## The stop is not the cause of the late pledges

A model that looked for the cause simulated 100 pledges for each distance from the deadline, one every 20 ms, around the stop of a home's leader. A starved replica runs for 10 ms of every 100.
The cells have the late pledges, as a range over three times of the signal. Without starvation there was one run.

| Starved | Stop | Sent 100 ms before the deadline | 200 ms | 500 ms | 1.2 s |
| --- | --- | --- | --- | --- | --- |
| None | `SIGTERM` | 4 | 0 | 0 | 0 |
| The leader | None | 23 | 0 | 0 | 0 |
| The leader | `SIGTERM` | 6 to 8 | 0 | 0 | 0 |
| The leader | `SIGKILL` | 4 to 9 | 0 | 0 | 0 |
| All three | None | 68 | 35 | 15 | 0 |
| All three | `SIGTERM` | 66 to 67 | 31 to 40 | 16 to 19 | 0 |
| All three | `SIGKILL` | 76 to 83 | 59 to 72 | 41 to 57 | 6 to 22 |

A planned stop of a starved leader made fewer pledges late than keeping it. In a healthy group, either signal raised the slowest reply from about 58 ms to between 111 and 124 ms.
If every replica is starved, pledges are about as late without a stop, and that run had an election too. The simulation has no JVM exit, so this says nothing of the fix above.

**Tests.** `StarvedLeaderDrainTest.acceptsEveryPledgeIfOnlyTheLeaderIsStarved`. Its `refusesPledgesAsLateIfEveryReplicaIsStarved` is an expected failure, with 8 of 40 pledges late both with and without the signal.
