# What the state machine keeps in memory, and what it stores

## Problem

The busiest organization takes 86,000 pledges a second. Names must stay idempotent for years, memory must hold only
open rounds, a checkpoint must not pause the fold, and a replica that restarted must produce the same bytes as one that
did not. A random RocksDB write costs 2.6 to 6.8 µs and a random read 11 to 18 µs, against a budget of about 12 µs for
a whole pledge.

The participant's side has since moved to pages of primitive arrays: [pledge-layout.md](pledge-layout.md).

## Options

Only the chosen layout was built. The comparison is reasoning.

| Option | Why not |
| --- | --- |
| A row per pledge, rewritten at each change | A pledge lives about 3 s and checkpoints come every 2 s: 2 to 3 random writes on each side |
| A row per round | A round of 500,000 pledges is rewritten whole at each checkpoint, and read whole for one retry |
| A row per commitment, to name the rounds that have the capacity | A second random write per pledge, and memory that grows with the rate until the windows pass |
| Store holds, locks and timers | They follow from the pledges and the rounds, so two copies could disagree |

## Choice

- One write-once row per pledge maps its name to (round, index). The pledges are in chunks of 256 per round, and only
  changed chunks are written. A capture copies references at the home, where pledges are immutable, and copies an
  organization's own pledges, which became mutable for speed ([fold-cost.md](fold-cost.md)).
- Commitments are summed per (resource, window), and name the first 4 rounds.
- Holds, locks, queues and timers are rebuilt on load. Pledges are restored in the order of their resource's log,
  because refusal messages name holders in that order and are themselves hashed events.
- Memory is a cache that no decision can observe. An entry leaves it only when a prepared input says that the store had
  covered it before that input's batched lookup. The store may advance between the lookup and the fold; evicting on the
  store's own progress would let a name be in neither place.

Measured on the traffic in [fold-cost.md](fold-cost.md), per own pledge: 1.6 rows and 280 bytes over 10 s (2.1 rows over
a 3 s interval that held two checkpoints), and 4.4 to 5.7 µs of encoding, off the fold thread.

## A wrong first rule for pruning

Past commitments must leave memory. The first rule was stateless: forget a commitment 60 s after its window, and refuse
any pledge whose window began more than 60 s ago. But a round's window may legitimately start before its deadline, so
that rule refused valid pledges. Each resource now records how far it has really forgotten, and refuses only windows
that start before that. A commitment also stays while a live pledge may compete with it: otherwise a round that is
stalled for hours would lock capacity that another round has already used.

## How it is tested

Every organization in the core's tests is two machines fed the same blocks. One never restarts, and its store lags. The
other is loaded from its store after every checkpoint. Events, messages, results, timers, rows and query answers are
compared. Two planted bugs, evicting names early and leaving outstanding votes out of the row, were each caught at the
first seed.
