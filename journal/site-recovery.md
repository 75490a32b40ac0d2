# Site recovery

## Problem

Two of three replicas in one building burn. The survivor cannot certify a block alone, so it cannot even replace them. The manual said
in one place to back the secret files up, and in another to keep them on the replica's host only. An operator who had copied them anyway could
declare two empty disks intact. That asked nobody, so a survivor that lagged began a second history, and halted when a peer contradicted it.

## Decision

The lost identities run once more on empty disks, and one declaration at the survivor lets all of them continue. Ordinary key rotation and
replacement then remove them. No rule, certificate or format changes, and an auditor sees one more operator action.

| Part | Choice | Why |
| --- | --- | --- |
| Question | Each peer's leader reports the last certificate that it has accepted, after a linearizable read | Its inbox runs ahead of its log, and a leader without a majority may be stale |
| Comparison | The header's `inputs_hash` against the block in the survivor's archive or Raft log | A block has a random salt and its term, so equal inputs imply an equal log. A peer can hold a certificate whose signatures never reached the survivor |
| Silence | Refused, unless the operator [retires that peer](declaration-beside-a-silent-peer.md) | The silent peer may be the only one that saw a block |
| Liveness | Every peer must report the organization unreachable. During the survey no replica that hears the survivor says that it is current | The likeliest mistake is a cut link between two sites |
| Whole group | The survivor's recovery answers carry the declaration, for the processes that had asked by then | As for a first start. A later process may have another disk |
| Key backup | One file for each replica: AES-256-GCM and PBKDF2 (600,000 iterations) from the JDK | No host needs another's key. It cannot contain `membership/` |

## Rejected

Only the second was tried.

| Option | Why not |
| --- | --- |
| Compare the cursors in peers' subscriptions, which also works with 0.3.0 | A count cannot tell the survivor's uncommitted block from another at that height. A deposed leader subscribes too |
| Compare certified headers only | It would retire an organization whose survivor lacks only signatures. Planted in the simulation at 1,000 pledges a second, it refused 6 of 8 losses; the chosen comparison refused none |
| Sign a new key set offline with the backed-up keys | It needs a second way to write a block and to change Raft's voters. It would spare the takeover of the lost addresses |
| Ask the peers' APIs | That needs a token of each, and a port that only their clients reach |
| Encrypt to a public key | Anyone could then produce a backup, with another `admin_token` in its configuration |

## The lost replicas return

| When and how | Result |
| --- | --- |
| They serve a peer during the survey | Refused |
| They start again after the recovery | They need the survivor's answer. Its term has jumped by at least 2^20, which marks their disks as abandoned: they wait, and refuse every declaration. The group ignores their [heights](returned-host-stops-recovered-site.md) and [key sets](abandoned-key-set-spreads.md) |
| After their replacement | The group and the peers drop their connections |
| They never stopped, and were cut off from everybody | They answer their own clients from a second history. No protocol can reach them, so the operator must turn them off |

A peer could also fetch an unseen block from a returned archive, until it has accepted one message of the continued history. The temporary hosts hold the
addresses meanwhile, and the key rotation sends every peer such a message, so the procedure rotates before it replaces.

## Wrong guesses

- The first design only jumped the term, so that no old entry could win an election. But two returned disks would then have taken the survivor's log, and
  executed it on their own state with keys that form a majority of their epoch. Hence the refusal of abandoned disks.
- Halting such a disk was wrong too. The second survivor of five can hear the new term from a restored replica just before the declaration reaches it.
- Making only the survivor say that it is not current was not enough: a second survivor, or a restored backup, looks like a running majority.
- A log that is as long as a restored archive need not contain it: a deposed leader's last blocks are uncommitted. That combination is refused.
- The comparison first read only the local archive, so an offloaded or damaged block looked like another history. An unreadable block is now a retryable error.

## Found by a model that tested it

| Fault | Fix | Not chosen |
| --- | --- | --- |
| A feed cursor is a position. One from a lost block was refused only until the feed had grown that far, and then skipped new effects without an error. Only the manual told operators to drop the cursors | A cursor carries the number of recoveries, which is the leader's term divided by 2^20, and an older one is refused. No rule or stored format changes | Rewinding it to the last shared block would need that position stored, and would hide that the agent may hold a lost effect |
| With two outdated key backups, `recover-site` exited with 0. The group committed a block that it could not certify, and reported only that it was catching up | Each recovery answer says whether the replica has its key, and the command needs a majority | |
| `declare-disk-intact` for empty disks, as in the manual of 0.3.0, asked no peer | It asks them for up to 3 s, and is refused if one has a block above every member's log and archive | Requiring every answer would block it beside a peer of 0.3.0. An empty replica has no block to compare, so another block at the same height passed. Both are [now refused](declaration-beside-a-silent-peer.md) |

A power loss of all three replicas, 0 to 1,000 ms after the declaration, needs at most a repeat of the command (8 simulated runs).

**The pair that never stopped cannot be fenced.** It has a majority of the keys and hears nobody, which is also the state of a healthy
organization whose third replica and uplink are down. Its inputs are equal in both cases, so it serves in both or in neither. Serving in neither
takes a lease from a peer, which every write would need and a recovery would wait out. A cut-off organization could then not decline an effect,
obey a stand-down or warn its agents, so a fault inside the model would half-execute rounds, to guard against a skipped step outside it.

## The step after a rollback was incomplete

A model that tested the recovery fixes rolled back all three data directories, and followed the manual after the halt: it restored a block backup into one replica and ran `recover-site`.
That was refused, with the advice to restore keys, because another replica halted again on its stored evidence and never answered. With every data directory moved away, the command passed, the lost round was `FINALIZED`,
and the peer saw a new round finalize. The manual now lists those steps. They ran once on real processes, and have no automated test.

## What the manual advised before

A backup cannot revive an organization that has lost every disk. Other organizations hold its later certificates, and to
continue from an earlier block would contradict them. Replicas that were all erased or restored from a backup wait for that
reason. The backup then remains the record for [audits](../docs/audit.md).

If a majority has lost its data directories, all replicas wait, and say so. Start every current member first. If there is no other,
declare each of the lost disks intact once the surviving replica has answered it: the organization continues from the most recent
log that remains, or from an archive that is further, such as a restored backup. Declare the disk with that archive first. This is outside the [fault model](../docs/guarantees.md#fault-model).
