# A restored replica ran out of heap

After a restore of 2 million pledges, a replica exited twice on the 1 GiB with which it had executed them. Blocks are parsed without a copy, so each of the
2,048 cached certificates retained its whole archive record. A running replica assembles its own certificates, and never showed this.

Parsing with copies would cost every archive read, and a smaller cache would only move the limit. A certificate is now copied where it enters the certifier
or the cache of epoch ends. The same restore then had no exit. Test: `ReplayHeapTest`.
