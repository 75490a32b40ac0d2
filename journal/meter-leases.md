# A meter has one lease at a time

Escrow prevents a double commitment only inside one resource. Two utilities could each declare the same factory, and a round counted it twice.
The [registrar](registrar.md) now leases each meter to one resource for a period of delivery time.

## Decisions

**The owner's log ends a lease, and the registrar's log starts one.** The owner counts a lease from the registrar's answer, and stops counting it at its own release, before the registrar knows.
So the owner's leases are always a subset of the registrar's, and a partition only delays the next holder. No rule depends on a timeout or on two clocks.

**A release is refused while anything can still use the meter:** a pledge, a grant, a commitment, the period of an energy budget, or an unanswered lease.

**Site recovery needed no new rule.** A survivor that lacks a release which the registrar has received also lacks that block, and `recover-site` refuses it. This was run on real processes, also with `--retire-lost-peer`.

**Meters are not part of a resource's terms.** Terms are copied into events and views, and 100,000 ids are about 2 MB. A request has at most 1,000 meters, and the leases are rows in the store.
A pledge reads only the resource's leased period, which is cached.

**The default of `registered_only` is derived from the home's record.** Nothing is filled into the terms, which released SDKs verify.

**The owner enforces its leases, and the cross-check detects one that does not.** Verifying lease receipts at the home was rejected: an aggregate's pledge would carry 100 of them.

## What failed first

The first run on real processes moved one of a resource's two meters to another utility. The resource kept its whole capacity, so 23 rounds accepted both pledges, and the cross-check found nothing wrong, because the leases never overlapped.
A release that leaves other meters now states `remaining_kw`, and is refused until the capacity is that low.

## Measurements

All were taken on a machine with a load average of 100 to 200, which was about three times slower than an idle one.

The table shows the fold thread's CPU time on RocksDB, for an organization that is both owner and registrar, with 100,000 meters.

| Block | Two requests in a block, repeated reads | One request in a block, one read for each meter |
| --- | --- | --- |
| Lease, p50 | 25 to 40 ms | 11 to 18 ms (maximum 22 ms, and 48 ms for the first block of a cold JVM) |
| Release, p50 | 83 ms | 22 ms (maximum 26 ms) |

A pledge takes about 6 µs in the fold. The check added 0.7 µs, and about 0.3 µs with the cache, which is within the noise.

The interfaces ran against six replicas on three cores. A command's time includes about 2.7 s for the start of its JVM.

| Interface | Small input | Large input |
| --- | --- | --- |
| `resource put` with meters | 2.9 s | 15.3 s for 100,000 on cold replicas, and 6.6 s for a repeat |
| `meter release` | 2.6 s | 9.6 s for 100,000 |
| `resource import`, 4,000 rows | 6.5 s without meters | 9.5 s with two meters each |
| Python `put_resource`, median | 17 ms without meters | 46 ms with one |
| Python `lease_meters` | 36 ms | 6.2 s for 100,000 |
| Python `release_meters` | 23 ms | 6.5 s for 100,000 |
| Python `list_meters` | | 1.7 s for 100,000 |

## Limits

- A lease has no kW. Nothing lowers a resource's capacity before one of its leases starts, or when one reaches the `end` that it was given.
- An owner below rules version 6 checks no lease.
- A retired member cannot release its meters. They need the governance change `end_leases`.
