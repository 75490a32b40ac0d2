# Long polls of many agents

## Problem

Polls shared the pool of all reads, so 6,000 idle agents made a replica refuse its admin. And each update of the round feed cost a response and a request for every reader:
10,000 readers of 28 updates a second ask for 280,000 responses a second. A poll that a filter had kept asleep also scanned every update that it had skipped.

## Design

- A call with `wait` is charged to its own pool. That pool and the one of connections grow with the free heap, up to fourfold.
  The growth is for small holders only. At first one connection could take half of it, which `AbandonedCallTest` caught.
- A replica answers 2,000 polls of the round feed a second. A poll that waits for its turn collects more updates, so the cost is flat and the delay grows with the readers.
  Topics take turns, so a filtered reader does not wait for the unfiltered ones. A full page, and a poll at the end of its `wait`, are not paced.
- A woken poll resumes at the block that woke it. The last 1,024 updates stay in memory after their checkpoint.

## Results

10,000 agents with two polls each, and 3 replicas with 2 GiB, shared 6 cores. There is one run each, with all three changes together.

| Case | Measure | Before | After |
| --- | --- | --- | --- |
| All at one replica | The admin's failed requests | 40 of 80 | 0 |
| | Agents without their effect after 10 s | 2,626 | 0 |
| 14 rounds a second, unfiltered | Probe rounds lost | 73 of 128 | 0 of 136 |
| | Responses of the round feed | 523,412 | 199,251 |
| The agents' own round closes, filtered | Probe rounds lost within 5 s | 34 of 64 | 15 of 65 |
| | Last outcome, s | 4.4 | 2.5 |

The remaining losses came from the event loop, which wrote thousands of pages before it read a request. It now writes 8 in a turn. In one later run, with the
replicas' warm-up too, the filtered case lost 0 of 65. A submitted continuation does not let Netty poll its sockets, and a scheduled one does (`FeedWriterTest`).
The probe's own effect still waits in that queue, for up to 1.2 s.

The cost: with all 10,000 readers at one replica, the last gets an update after 5 s. The rate is fixed, and not derived from the cores.

## An attempt: 10,000 polls a second

Three replicas without a warm-up and a Java client shared 3 cores of a host with a load average of about 100. All polls used one token and one replica, over 20 connections. Of the first case's 10,000 polls, 6,148 got the update;
the others probably exceeded the token's share of the pool. The second case had 6,000 readers.

| Case | Measure | 2,000 a second | 10,000 a second |
| --- | --- | --- | --- |
| One update, three times | Last reader, s | 3.2, 3.0, 3.0 | 1.2, 0.9, 0.7 |
| | Slowest write, ms | 57, 79, 61 | 62, 58, 40 |
| Up to 14 rounds a second, twice for 10 s | Responses | 19,989, 20,028 | 18,813, 28,538 |
| | Median write, ms | 40, 21 | 59, 37 |

The higher rate shortens the delay of a single update. Under sustained updates these cores never reached it, so it no longer bounded the cost, and writes were slower. It was not kept.
A rate that follows the idle CPU time might serve both cases, and was not built.
