# Finding things years later

## Problem

A replica lists rounds only in the order of their outcomes, and finds a pledge only by its name. A month's commitments of one
plant took reading every round. The reason of a decline was in the log, and nothing showed it.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| An index by resource and time in each replica's store | Every replica would write a row for each pledge and each of its changes. Rows for single pledges are what the pages and the packed name index removed from the main job. Logs of 0.1.0 would need a backfill under load. |
| Follow a resource's chain of events through the archive | No index, but linear in the resource's history, and no help for rounds. |
| **An SQLite file built from an archive** | Chosen. It costs the replicas nothing, covers old logs, and works without a cluster, which is what a regulator has years later. A trigram index finds part of a name. |

The price: the API and the console cannot search it, and it is as recent as its last update.

The index interprets events with code of its own, because a replay needs the whole state and cannot resume from a file.
`HistoryIndexTest` compares every indexed pledge and outcome with the state machine's, under every rules version. Blocks are verified by the class that backups use.

## Speed

An archive of 188,316 pledges and 9,340 rounds on grid data, on a machine with a load average of 70 to 100.

| Step | Seconds |
| --- | --- |
| Update, with the quick compiler alone | 21.7, 22.7 (earlier, under less load: 14.1, 17.9, 16.4) |
| With the optimizing compiler, alternating with that | 14.8, 16.0 |
| The same with G1 in place of the serial collector | 17.1, 19.4 |
| Rounds by part of a name | 0.9, 1.1, 1.1 |
| One resource's pledges | 1.6, 1.6, 1.3 |
| A report of 149,395 rows | 3.9, 3.9, 3.7 |

I expected SQLite to be the cost. Half of the Java samples were SHA-256: the launcher gives short commands the quick compiler alone, and that has no
SHA intrinsic. Backups had the same fault. An index of years was not measured.

## Another history

The prototype, bf289fd, which gave the figures above, reported `VALID` for a shorter archive of another history, because it had no block to verify.
Every update and indexed export now compares the index's last header with the archive's.
