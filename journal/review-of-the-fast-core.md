# Review of the fast core

Between `d65143e` and `e052bb4`, most of `core` and parts of `ledger` and `audit` were rewritten for speed. A model that wrote
none of it read the result, looking for wrong answers, lost data, replicas that diverge, and input that makes the fold throw.
It found no such bug. It found gaps in the tests, and closed them.

## The random tests never reach the bounds

`RandomFederationTest` compares each block with a restarted machine, but its rounds are small. They hardly fill a page of 64
pledges, never exhaust the lock work of a block, and end before a commitment is pruned. So we shrank the constants in a scratch
copy: pages and chunks of 3, lock work 2, timer work 5, caches of 2 entries, packs of 64 bytes and 1 probe. The copy also checked
by brute force that a complete lock pass leaves no grant, `TAKEN` vote, expiry or recall undone.

| Run on that copy | Result |
| --- | --- |
| `RandomFederationTest`, 4,000 seeds each with correct and with faulty peers | Passed |
| The same with windows of 200 to 400 ms and no history, 1,000 seeds, about 37,000 prunings | Passed |
| The simulation, 400 seeds | Passed |

Repeat this after a change to a page, a cache or a work bound.

## Gaps in the tests

| Gap | Now |
| --- | --- |
| **Without the copy-on-write of a page's words, all 122 tests of `core` passed**, because they encoded each checkpoint at once | `TestOrganization` encodes it again after the next checkpoint block. The same bug fails 31 tests |
| The checker no longer compared an effect's resource with its pledge's | Every event of a pledge must be in its own resource's log |
| The checker accepted a precommit that no home had sent, which could justify any `TAKEN` vote | It requires the message in the same block |
| The bundle test reordered runs, but no longer the events within one | It does both |
| The replay test removed all events of a block, where it had altered one | It alters one field |

The other changed tests follow a new format or constant, and are as strict as before. No limit, timing, workload or seed of a
simulation or fault test changed, except for one wait of at most 100 simulated ms in `ApiScenarioTest`. That test had used an
unrelated reply as a barrier, and its assertions are the same.

## The planted bug that took 55 seeds

`lock-released-on-timeout` had been caught within 20 seeds, and then once took 55. We guessed that precommitted locks, which the
patch does not release, had made it rarer. They had not: it fails 16 of seeds 1 to 300 both at `d65143e` (first at seed 1) and at
`e052bb4` (first at seed 18). Changes in timing move the failures to other seeds, and at that rate 54 seeds in a row pass one time
in 19. All 8 planted bugs are caught at `e052bb4`.

## Accepted, by reasoning

- **A precommitted round can only finalize.** Its carrying set stays `READY`: a recall ignores precommitted locks, and only an
  outstanding request can become `TAKEN`. So when grace elapses, rule 6 matches before rule 7 can park the round. It has no
  `decide_by`, refuses cancellation, and keeps the set in its row, so a leader change only restarts its grace.
- **An owner applies an outcome that drops a precommitted lock.** Only a faulty home sends one, and rejecting it would hold the
  capacity for ever.
- **A bundle needs no hash chain per actor.** Each run has its own proof and certified sequence numbers, so only the end can be
  cut, as before. One thing is lost: a later block no longer vouches for the round's earlier events, so a majority of an ended
  epoch's keys could forge the part of a round that lies in that epoch. They could already forge a whole round there.
