# The load generator

## The problem

Troth is compared with a PostgreSQL implementation of the same job. The comparison is fair only if both get the same
load, and a latency figure is honest only if a stall cannot hide in the driver.

## Decisions

- **The whole workload is generated before the run**, as plain data. The generator draws its random numbers in the same
  order as the PostgreSQL driver. With seed 1, the two agreed on the send time, amount, resource, home, window and target
  of all 279,425 pledges of a steady run and all 139,977 of a stampede.
- **Open loop, from the intended send time.** Replies go into primitive arrays, and requests are rebuilt from the plan
  when the checker needs them. Every receipt is received, but at most 200,000 are kept and verified.
- **Effects are timed at the driver**, from each organization's `WatchOutcomes` stream. Block times would omit commit and
  certification, and would need synchronized clocks among all organizations.
- **Deadlines are absolute**, so the start must be chosen before the rounds are opened. The driver estimates the time
  from the rate of its earlier set-up requests, opens rounds in the order of their first pledge, and reports any overrun.
- **A soak needs a steady state.** With every round opened beforehand, memory would fall throughout, and with windows a day
  ahead, commitments would accumulate. So a round opens at most 2 minutes early, and `--delivery-delay` lets windows end.

## What failed

**JSON over HTTP/1.1.** With a pool of 256 connections a replica and the JDK's TLS, a cold run at 556 pledges/s
acknowledged none of 2,802 pledges: the median reply took 11.7 s, while rounds closed in 38 ms. The likely cause is that
each outstanding request opened another TLS connection. The driver now uses HTTP/2 and BoringSSL; the two changes were
not measured apart. The next run, on warm servers, acknowledged every timely pledge that had capacity, at a p99 of 54 ms.

That run also printed `"correct": true`, which it was: every pledge was late and was refused. The report now has a
separate `valid` field, which requires 99.9% of timely pledges to be acknowledged.

**A call that never ended.** One check hung for 120 s in `ListBlocks`, on an idle and healthy cluster.

| Experiment | Hangs |
| --- | --- |
| Plain gRPC, long-lived connections | 0 of 2,263 calls |
| The same, with concurrent status probes | 0 of 1,194 calls |
| The SDK with one URL, and with frequent failover | 1 of 1,423 and 1 of 1,359 calls, both at the third page |
| Plain gRPC, a new connection for each 4 calls | 7 of 231 connections |
| The same, with a fixed flow-control window | 0 of 376 connections |

The first guesses, the SDK's failover and its probes, were wrong. In the seven hangs that were traced, the whole message
arrived and the trailers did not. It happens on a young connection, while gRPC's auto-tuning still resizes the window.
Vert.x 5.2.3 tracks a stream's writability by toggling a flag, so one lost notification would stall the stream for good;
that is a reading of its source, not a trace. The SDK now uses a fixed window. The server was fixed later
([http2-writability.md](http2-writability.md)). Vert.x's other HTTP/2 implementation was tried once, on cold
servers: 8 calls timed out in mid-message with either kind of window, which settles nothing.

## First results

Commit `df8dd7b` unless another is named, on a shared 32-core host. The load average is given because it dominates the latencies.

| Run | Load | Result |
| --- | --- | --- |
| `stampede --late-pledges 100` | 31 | 2,943 of 3,000 acknowledged and counted. 57 arrived late, and were refused with the 100 that were sent late. No conflict or resend. |
| `gridlock` | up to 200 | Each of 8 contended resources was committed exactly once. All 240 rounds that could finalize without the shared capacity did, the slowest 3,081 ms after its deadline, with a grace of 3 s. |
| 12 organizations of 3 to 5 replicas, grid data, 50,000 open rounds, 556 pledges/s for 5 minutes, 15 leaders killed | 110 to 210 | No violation. 99.86% of timely pledges were acknowledged, just under the 99.9% that makes a run valid. Service resumed in 724 to 1,630 ms. Acknowledgement p99 was 677 ms. |
| `aligned --aligned-rounds 2000 --seconds 6`, commit `8bdf078` | 35 | Deadline-to-effect p99 1,854 ms. The closings held up new pledges for up to 1,632 ms, so only 99.4% were in time. |
| `steady --rate 20000 --seconds 30`, commit `8bdf078` | 38 | Acknowledgement p99 152 ms, deadline-to-effect p99 202 ms. For each pledge: 783 µs of server CPU, 80 µs of driver CPU and 764 stored bytes. |

The 12-organization run cost 36 ms of server CPU and 3.9 KB of storage for each pledge. It produced more blocks than pledges, so at
the real peak rate the cost of a block matters and the cost of a pledge does not.

## Twelve organizations with leader kills, repeated

At `c2437d3`, on one machine at a load average of 25 to 95:
`troth bench steady --organizations 12 --replicas 3,4,5 --heap 1g --min-block-interval 15ms --grid --open-rounds 50000
--seconds 300 --warmup 10 --fault kill --fault-interval 20s`. The checker and the replay passed on 172,713 pledges. Of the
timely pledges 99.979% were acknowledged and none failed. Acknowledgement took 50 / 158 / 1,181 ms (p50 / p99 / maximum), and
deadline-to-effect 76 / 516 / 1,223 ms. Service resumed 502 to 938 ms after each of the 15 kills.
