# What a pledge and a read cost in the API

## Problem

The budget for a streamed pledge is 4 µs in the server's API and 5 µs in the SDK. The API's threads and the effect feed took
about a tenth of the replicas' CPU, and the load generator, on the same machine, 25 to 65 µs a pledge. **Both budgets are
missed at 10,000 to 15,000 pledges a second on a stream.** The SDK meets its own at 60,000.

Unless stated, figures are from 4 cores of a 32-core machine at load averages of 30 to 90, which inflates them.

## Messages cost more than pledges

In the first profile, the SDK spent about a tenth of its time on protobuf, and most of the rest on wake-ups, TLS records and
system calls. It sent a batch every millisecond, and another whenever results arrived.

A stream's batch interval now grows with its rate, to 4 ms, and results skip gRPC's executor. The SDK's threads, against a
scripted server that answers every 10 ms with receipts of 530 bytes, alternating:

| µs a pledge | 15,000/s | 60,000/s |
| --- | --- | --- |
| Before | 12.6, 15.1, 14.2 | 4.4, 5.2, 5.0 |
| After | 9.1, 10.5, 10.1 | 3.6, 3.7, 3.4 |

I had expected a factor of 3. The two columns imply 1.5 µs for a pledge and over 300 µs for a message on that machine, so
the interval is the only large lever left. I kept 4 ms: 8 ms would add 2 ms to the mean acknowledgement, and so make another
0.1% of a two-second stampede late. Running the stream on the client's event loop would save a wake-up for each message,
but a callback that blocks would then stop the whole client. Neither was built.

Checking a receipt takes 1.8 µs more, beside the signatures that a batch shares. It was left alone.

## The server

| Change | Removes |
| --- | --- |
| The feed appends about 40 bytes to a chunk that is also the stored row | An `Effect` and two strings for each effect on every replica, alive until the checkpoint |
| The feed indexes by resource on a read or at the checkpoint | Cache misses on the publish thread |
| Results are serialized as they are produced, into the array that is sent | About eight objects for each result, read from another core, and two copies |
| A waiting call keeps its pledge's name and not its request | About half of what is alive while the home answers |
| The receiving thread validates and submits | A wake-up for each batch or unary call |
| Flushes wait for the end of the event loop's tasks | Two of a gRPC response's three system calls; flushing was 8 of the API's 19% of a unary run |

Most were not timed alone, because the noise exceeds them. One organization, one stream at 10,000/s, 10 ms blocks; µs a
pledge in profile samples under `node.api` or Vert.x, over three replicas. The first version was overloaded in these runs,
which enlarged its batches and favors it.

| Version, alternating | API and feed | The feed alone | SDK |
| --- | --- | --- | --- |
| First (`d65143e`) | 14.6, 18.1, 16.4; later 28.9, 17.7, 17.5 | 3.0, 2.6, 2.7; 0.8, 3.8, 2.9 | 14.6, 16.5, 19.0; 12.8, 15.0, 16.6 |
| All changes but the submitting thread | 15.8, 12.7, 12.2; later 16.7, 14.6 | 2.1, 1.2, 1.2; 1.7, 1.5 | 16.8, 14.6, 14.9; 20.3, 14.8 |
| All changes | 14.0, 15.1, 13.6 | 1.5, 1.7, 1.2 | 13.3, 14.3, 14.0 |

That is a gain of about a fifth, where I aimed at a factor of 3. The memory that the feed no longer retains shows up in the
collector, which this table does not count.

What remains is flat. Two ideas were dropped on estimates. Sending the tree nodes that receipts share only once would save
about 0.5 µs on each side, and change the public result format. Skipping validation in the API would put invalid commands
into the log.

## HTTP at 2,000 pledges a second

The run that did not keep up ([api-service.md](api-service.md)) was cold, on a busy machine. HTTP has the longest code path:
routing, two reflective JSON conversions, and the same again in the load generator. Closed-loop on one cluster:

| After | Pledges/s | Replicas, µs a pledge | Generator, µs |
| --- | --- | --- | --- |
| 0 to 6 s | 483 | 4,866 | 3,124 |
| 6 to 9 s | 2,174 | 1,201 | 611 |
| 20 to 30 s (another run) | 5,516 | 472 | 158 |

So 2,000 a second need up to 16 cores in the first seconds, and little more than one once compiled. Warm, HTTP costs a fifth
more than unary gRPC, and its profile shows no lock or queue. The start-up cache is now trained on HTTP too. The first 6 s
then gave 984, 1,091 and 889 a second, but those runs also had the other changes, and the earlier one had no cache at all.

## The other paths

`troth bench paths`, two organizations of three replicas and the generator on the 4 cores, three runs. Reads are medians in ms.

| Pledges | Stream | Unary gRPC | HTTP |
| --- | --- | --- | --- |
| Highest rate a second | 12,493, 19,747, 15,196 | 4,203, 10,045, 6,355 | 2,673, 3,850, 3,287 |
| p50 at 556/s, with the cores saturated | 137, 103, 103 | 81, 41, 48 | 69, 59, 49 |

| Pledges in the round | 300 | 3,000 | 100,000 |
| --- | --- | --- | --- |
| Open round, all pages | 7.3, 12.3, 6.1 | 12, 20, 8 | 408, 400, 269 |
| The same, stale | 3.5, 6.0, 3.7 | 9, 13, 9 | 295, 241, 312 |
| Its first page over HTTP | 10, 11, 6 | 21, 25, 15 | 116, 110, 134 |
| One pledge | 1.1, 2.9, 1.3 | 0.7, 0.9, 0.6 | 2.0, 1.1, 0.7 |
| The resource that has them all | 2.0, 4.2, 2.0 | 2.3, 3.1, 1.6 | 15, 12, 13 |
| Deadline to the feed's first effect | 93, 78, 54 | 110, 138, 110 | 728, 756, 534 |
| All of its effects | 3.8, 2.4, 1.2 | 8, 10, 7 | 133, 167, 98 |
| Its bundle over HTTP | 11, 13, 5 | 44, 34, 16 | 595, 689, 762 |

Listing 50,000 rounds took 320, 297 and 199 ms, and 500,000 took 3,554 ms in one run; a page takes 5 to 8 ms at either size.
The Python client read a pledge in 9.8, 10.8 and 4.7 ms, most of it the handshake that is its failure detector
([python-client.md](python-client.md)).

On 20 cores the rates were about six times higher.

The gaps that grew with size were fixed first:

| Gap | Before, one run | Fix |
| --- | --- | --- |
| Each page of an open round ran the solver, which is quadratic | 1,311 ms for 100,000 pledges | Only the first page has `holding_kw`, and the solver has left the feed's executor |
| A metrics scrape visited every open round on the fold thread | 231 ms at 500,000 rounds | The scan stops at the present. Not timed again |
| Each read by an agent visited every resource on the fold thread | Found by reading | An index by agent |
| Reading 100,000 effects | 508 ms | The larger chunks above |

One attempt failed: halving the JSON printer's reflective calls left a pledge at 2 µs (1,954 ns before, 2,106 after), and
was dropped. [reads-and-the-fold.md](reads-and-the-fold.md) has the reads' cost to the fold thread.

## The slow bundle

A later build reported 2.9 to 3.5 s for the bundle of 100,000 pledges. I suspected the exporter, because the round lay in fewer,
larger blocks. But `curl` fetched the 68 MB in 0.5 to 1.0 s, and an HTTP/2 window of 8 MiB changed nothing. The time was the
benchmark's own. Three new JVMs with its options each fetched the bundle six times:

| Fetch | ms | Allocated by the client |
| --- | --- | --- |
| First, discarding the body | 1,330, 1,453, 1,324 | 91 MB |
| Second, discarding it | 597, 578, 571 | 70 MB |
| Third, with Vert.x's `body()` | 2,747, 2,106, 2,413 | 715 MB |
| Sixth, with `body()` again | 662, 576, 629 | 715 MB |

`body()` copies its buffer as it grows, and only its first use is slow. That fits the cost of touching new memory
([jvm-options.md](jvm-options.md)). The benchmark takes one sample of so long a read, and now discards the body.

## Inputs that nobody tuned for

Two organizations of three replicas on 32 shared cores, at load averages of 20 to 45. One run each, unless there are several figures.

| Case | Time |
| --- | --- |
| Deadline to the participant's outcome, 100,000 pledges: a chain that holds; a chain that fails; divisible, conditional and capped | 0.72; 0.87; 0.77 s |
| `troth show` of 100,000 pledges, against a round with 3 | 3.1 to 4.3 s, against 1.1 s |
| `troth effects` for 321,000 effects | 9.4 s |
| `troth audit export`, `verify` and `explain` of the capped round | 7.9, 5.3 and 10.2 s |
| A page of 10,000 pledges from Python, with its receipt verified | 0.11 to 0.18 s |
| A feed filtered to a resource without effects, 321,000 effects behind, over HTTP | 6 ms |
| `troth resource import` of 50,000 rows, 200 at a time, without the start-up cache | 15.4, 11.6, 11.7 s |
| The same, 2,000 at a time, alternating; kept | 8.4, 9.3, 8.7 s |

A third of the large `verify` is SHA-256, because commands run without the optimizing compiler. With
`TROTH_JAVA_OPTIONS="-Xmn32m -XX:TieredStopAtLevel=4"` it took 4.4, 3.5 and 4.1 s, against 6.4, 6.7 and 6.5 s. A small `show` then took
1.19, 1.23 and 1.22 s, against 1.01, 1.01 and 1.09 s. Small commands are the common case, so the launcher's options stay.

## HTTP/JSON at a fifth of the stream's rate

I expected the server to be the limit. It was mostly the load generator: Vert.x ran every connection on the sending thread's one event loop, flushed each frame, and
left the connection's window at 64 KiB. In the server's event loops, a quarter was printing JSON, 8% parsing, and 7% matching routes.

| Change | Before | After |
| --- | --- | --- |
| Print a pledge with its receipt: one JSON text for a shared batch proof, and encoded field names. CPU µs, 14 pledges a proof | 17.0, 15.9, 16.4 | 7.7, 9.2, 9.0 |
| Parse it: no lock for a layout, and no stream for each string | 17.6, 18.5, 19.5 | 9.7, 9.5, 10.6 |
| Parse and verify a unary response in the SDK: equal proofs are verified once. I had expected a factor of 10 | 11.5, 12.3, 12.3 | 9.0, 8.8, 8.6 |
| `audit explain` of 50,000 pledges: no pattern for ASCII text, and no flush for each row. CPU s | 10.0, 10.4 | 8.8, 8.8 |
| Pledge routes first, and one formatted block time | Not timed alone | |

Those figures are from a busy host. `bench paths --seconds 4` on 32 idle vCPUs, one run each, with the repaired generator in the second:

| Pledges a second; server and client µs a pledge | Before | After |
| --- | --- | --- |
| Stream, whose code did not change | 86,765; 104; 7 | 75,932; 126; 9 |
| Unary gRPC | 33,825; 191; 77 | 30,510; 218; 87 |
| HTTP/JSON | 19,258; 235; 93 | 30,609; 203; 66 |

HTTP now equals unary gRPC. Both keep 2,000 calls open where the stream keeps 10,000, so latency bounds their rates too.

The stream's 7 to 9 µs in the generator and the SDK were left: the profile is flat, and mostly TLS, system calls and wake-ups for each message. The Python client still
pays a handshake for each request.
