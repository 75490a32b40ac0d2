# Knowing that a disk can be erased

## Problem

The manual allowed erasing a disk while the other replicas were ready. A replica with a damaged archive was ready, even when it knew of
the damage, and the scrub that finds damage ran once a day. So the erased disk could hold the last copy of a block. The simulation
avoided the case by damaging only one replica's archive.

## Options (reasoning; the last was built)

| Option | Result |
| --- | --- |
| Scrub before a replica first reports ready | A restart would take time in proportion to the history, and later damage is still missed |
| Only report known damage | Damage that is younger than the last scrub is missed |
| Stop serving while damaged | One old block that is lost everywhere would stop all clearing |
| **Report known damage, keep serving, and scrub on request** | Chosen |

`ready` is false while a block is known to be damaged, so `troth replica status` and the existing alert show it. `/health/ready` stays
200, because a load balancer would otherwise remove replicas that can serve.

The request carries a maximum age and no id. A client passes the time since it began, and repeats the request to poll. That is
idempotent, needs no synchronized clocks, starts again by itself after a replica restarts, and lets two operators share one pass; with
ids, each would restart the other's. The pass waits while the list of 4,096 damaged heights is full. The daily scrub used to skip such
blocks, which would have let a pass look clean.

The command also requires each archive to be durable up to the highest block that any replica had certified when it began. A ready
replica may be 256 blocks behind.

## Evidence

`ArchiveScrubTest` and `CommandTest` damage two of three copies while the third replica is down: the scrub fails until it returns. The
simulation now damages any replica's archive, and counts the damage as a loss until a scrub has succeeded. That alone left no run in
which a disk is lost beside unnoticed damage, so one replica of each organization still gets no scrub.

A scrub reads through the page cache, so it does not see damage on the device under a cached page.

## Behavior in release 0.4.0

A damaged file of the name index, `state/packs-*`, needs no action. Every lookup verifies what it reads, and the running replica
rebuilds the file.

A damaged or unreadable archive record, which holds up to 64 blocks, needs no action, and neither does a missing segment. The replica
fetches copies when its start, a read or a scrub finds the damage, and verifies the rest of that segment. Until it has read the copies back
from the device it serves, but is not ready, also after a restart, and its `wait_reason` names the height. A background scrub starts 10 minutes
after the replica does, reads at most about 10 MiB/s, and repeats a day after it ends. A scrub also reads the Raft log. If that is damaged,
the running replica rewrites it. If it has no other copy of a damaged block, it [exits with 75](../docs/operations.md#a-replica-exits), and its next start repairs the log.
