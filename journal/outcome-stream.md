# Outcomes that arrived seconds late

## Problem

With 60 organizations and 21,000 pledges a second or more, the benchmark read deadline-to-effect as 3.5 to 13 s, although
acknowledgements were timely ([sixty-organizations.md](sixty-organizations.md#where-it-breaks)). It takes that time from
`WatchOutcomes`.

## Cause

The SDK requested two messages of a stream, and one more after each. A request passes from the listener's executor to the
event loop, and the message passes back. A stream therefore delivered two messages for every two thread wake-ups, and a
replica sends one for each block that has an outcome. On a client whose threads wait for a core, the backlog grew.

## Experiment

Two organizations of three replicas closed 400 rounds a second for 5 s. One process subscribed with several clients, pinned
with `taskset` beside threads that only spin. Times are from the deadline to the listener, in ms, as p50 / p99.

| Client process | 2 messages outstanding | 128 |
| --- | --- | --- |
| 8 subscribers, 2 cores, no spinning thread | 46 / 131 | |
| 8 subscribers, 2 cores, 16 spinning threads | 47 / 228 | |
| 30 subscribers, 1 core, 16 spinning threads; alternating | 1,718 / 2,987; 1,484 / 2,521; 1,932 / 3,357 | 69 / 949; 62 / 405; 71 / 940 |

I expected the second row to show the fault, and it did not. The replicas were the same for both columns of the last row, and
no subscriber was disconnected, so the server's side needed no change. This shows that the mechanism is real. The run with
60 organizations was not repeated here, so it does not show that there was no other cause.

## Choice

Every call now prefetches 128 messages. The alternative was a listener on the event loop with a queue bounded in bytes,
which adds a second flow control; it was not built. A slow listener retains at most those messages and the 8 MiB window of
its stream. The replica then buffers 2 MiB more, and ends the stream.

`StreamPledges` was not affected, because its listener runs on the event loop. A bundle's transfer has one chunk in flight on
the server, but a chunk is 256 KiB, and the client's window made no difference ([api-cost.md](api-cost.md#the-slow-bundle)).
