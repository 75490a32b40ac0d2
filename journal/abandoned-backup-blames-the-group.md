# An abandoned backup reported that the healthy organization had lost blocks

**Found by** a model that tested the operator's tools, on processes (4 of 4 runs).

**Symptom.** A backup from before a site recovery was restored into one replica while another member was paused. It halted with "the organization lost certified blocks".
The manual's action for that message replaces every data directory, although the other two had all blocks.

**Cause.** The replica could not join without the paused member, so [its archive was not compared](correct-backup-halted.md) yet. Meanwhile it executed that archive and told peers that it was current.
A peer then showed it a certificate of the continued history.

**A wrong answer of the same kind.** The tester read that such a replica also serves its streams. The simulation confirmed it: with both other members paused, the peer accepted an abandoned message, whose certificate is valid.
The organization's history then contradicts its peer's.

**Fix.** One status of the replica's history decides this, and [whose height counts](returned-host-stops-recovered-site.md):

| Status | Tells peers that it is current | Sends messages |
| --- | --- | --- |
| It has caught up since its start | As before | Yes |
| It has not, and hears a member that has, unless that one is [behind without a leader](restarted-replica-withholds-outcome.md) | No | No |
| It has not, and hears none | As before | Only if its disk had a Raft term [at the start](abandoned-backup-sends-after-joining.md), which a restored backup has not |

In the last case a peer's certificate still halts it, but the replica cannot know who is wrong. Its message now says so, and gives both actions.

**Rejected** (by reasoning): neither checking certificates nor sending before the replica has caught up. A group whose members are all restored from a second history would serve before it halts,
and a lone survivor that restarts would keep a certified outcome from its peers.

**Tests.** In `SiteRecoveryTest`: `haltsWithAnAbandonedBackupWhileAnotherMemberIsPaused`, `namesBothCausesOfAConflictIfNoMemberHasCaughtUp` and `sendsNoMessageOfAnAbandonedBackup`.

**Cost** (argued). A restarted replica serves no stream until it has caught up, while another member does. A backup delivers its last messages only after the site's recovery.
