# Upgrading the rules in a running federation

## Parsing a version 1 block

Replicas of two releases execute the same block, and a faulty peer can put anything in it. The new schemas know fields that 0.1.0
skips, so the two would log different events, and the group would halt.

| Option | Result |
| --- | --- |
| Parse with the new schema, and reject what is newer | Not exact. `{offer, confirm}` is an offer with an unknown field for 0.1.0, which answers it, and a Confirm for the new parser. A malformed `confirm` is skipped by one and fails the other. An explicit `min_kw: 0` is invisible after parsing |
| A copy of the generated classes for each version | Exact, but every value would need converting, and each version adds a copy |
| `DynamicMessage` with a reduced descriptor | Reflection for every message, and another parser than the one to be imitated |
| **Renumber newer fields on the wire, then use the generated parser** | The same code sees an unknown field where 0.1.0 does |

`WireSchema` derives its tables from the option `since_rules`. It descends only into fields that can contain something newer, and
copies a message only if it finds some. Under the newest version its table is empty, and it is skipped.

A test mutates messages and commands blindly, at any depth, with version 2's numbers. The same class, compiled against the jars of
0.1.0, gave the same checksums of events, answers and headers for 3,000 rounds and 60,000 blocks of commands. The project pins a
twentieth of that. Without the renumbering both checksums differ. A second test compares the unmarked schema with the release's.

## Activation

| Question | Choice | Why |
| --- | --- | --- |
| Who must agree | Every member of the key set, and every former member that still votes | A majority would be safe for the log, but the others would exit, and the group would lose its tolerance of a fault |
| How | The leader asks, and members that allow the version echo its clock | 0.1.0 drops an unknown channel, so silence must mean no. A periodic announcement could wait in a paused leader's socket and outlive a rollback; an echo expires 1 s after its request |
| Support in the log | No | A command that 0.1.0 accepts could carry it, but a rolled-back binary cannot retract it |
| When | At once | An explicit step would be forgotten by some of 60 operators. `max_rules_version` keeps the way back for those who want it |

A replica that is rolled back within a second of confirming can still miss the activation. It exits, and loses nothing.

The leader knows only the certified key set. In seed 980 of the simulation, block 32 added a replica with an old release, and block 33,
proposed 5 ms later, activated version 4 without asking it. Activation now waits while an uncertified block has `change_key_set`.
Waiting for an empty pipeline instead could postpone it indefinitely under load.

A version 1 block cannot record a peer's version, because its rows are frozen. The organization that activates later learns the
versions from its peers' acknowledgements of its `NEW_RULES` message, within about 2 s. Release 0.1.0 accepts any control value.

## A release that is too old

Release 0.1.0 halts at a version 2 block, which seemed enough. It is not: that release does not know a store's version. If an idle
log ends with a checkpoint, it would load the version 2 store, have nothing to execute, could win an election, and would commit a
version 1 block, on which every newer replica halts for good. This was found by reading the log of the upgrade check, and asking
what happens without load. The first version 2 checkpoint now deletes the row of the chained digest, without which 0.1.0 does not start.

## Admitting an organization twice

The inbox and the organization actor each read `add_organization` from a block. Activating a new member at a later height would
remove that, but version 1 must keep it, so the code would have three paths in place of two. It stays.

## Evidence

- Simulation: 300 seeds that start at version 1 pass with both profiles. They have 6,960 replica upgrades, 396 rollbacks and 1,887
  activations, and 3,440 version 1 rounds that opened in version 2 blocks. Each of four planted bugs fails within the first 9 seeds.
- `tools/upgrade-check`: 5 organizations of 0.1.0, about 400 pledges/s, and 19 restarts, on a busy shared machine. Two runs passed, with
  100,200 and 110,384 accepted pledges. The slowest acknowledgement took 0.70 and 1.40 s.

## How version 1 differs from version 2

A round of version 1 also has no `Confirm`, `Activated`, `Notice`, hashes or `min_kw` in a condition, and takes a decline only after
its outcome. Only in a version 3 block does it expire with its window, and does a participant report an expired or withheld effect,
which it does as `DECLINED`.

A home at version 1 or 2 activates an effect of such a round even if it rests on a declined pledge. A home at version 3 names it in
`Activate.lost_numbers`, and the owner declines it. If the owner lacks version 3, the `Activate` waits until one margin after the window's end.

In a version 1 block, the logs of a resource and a participation omit some facts, such as a pledge's window. The first
block of version 2 therefore logs the state of every resource, and of every unfinished round with its pledges. That block
takes about 3 µs and 80 bytes for each pledge.

## What a release that is too old says

| What is newer | Message of 0.2.0 and later | Message of 0.1.0 |
| --- | --- | --- |
| The federation file | `FILE has rules_version=N, and this release executes ...` | `unknown field rules_version` |
| The log | `the log has rules_version=N ...` | `the block at height=H has rules_version=2 ...` |
| The state store | `the stored state has rules_version=N ...` | `the stored checkpoint has no row with key=0x42` |
