# Retiring an organization

## Problem

No timeout releases escrow, so a utility that was lost for good left its rounds open in every list, its peers' holds in place, other
rounds waiting for its votes, and an outbox and alerts that grew without end.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who decides | A vote of the federation; each organization alone | Each alone. The federation has no shared log, and a retirement concerns only the two streams of one pair, so nothing needs agreement |
| Where the stream is fenced | In the inbox, before the fold; in the fold | The fold. The inbox runs blocks ahead and has no token state, so it would repeat the duplicated admission of `AddOrganization`. The price: the inbox accepts a slice in flight whose messages the fold ignores, and `cross-check` must look back to the last executed one |
| A "lost" organization returns | Leave it waiting; tell it | The stream to it ends with `CLOSE`, and it retires the sender in turn. Its notices then tell the remaining participants which pledges will not deliver |
| Leaving in order | A `LEAVING` message that removes it from audiences; nothing | Nothing. An organization that does not pledge delays no round. The same `CLOSE` ends its streams, so 59 operators need do nothing |
| When it may leave | When its rounds have settled; when their windows have ended | The windows. Until then a decline needs the home, and a notice the participants |
| Taking a backup's messages | Serve the backup as a replica; import through the API | The API. A server would need the lost organization's TLS identity. The leader verifies an imported slice with the code that verifies any other, and it enters the log in the same way |
| Who reads the backup | Every peer; its holder | Its holder, who extracts one file for each receiver. A backup shows every party's prices |
| A lost participant's pledges | New closing rules; treat them as declined | Declined, with a disposition and a response of their own. Declines already have the rules for precommits, notices and deferred effects |

A pending firm pledge stays consumed, since the home may have accepted and committed it. A shared pledge without a lock is released, since no
home can commit it. The agent of a pending pledge gets a 409, because no effect will ever be issued for it.

## What the checks found

The random workload retires an organization that keeps running, at random moments around deadlines, so the history checker sees what
the "lost" home really decided. Its central check is that whatever that home committed is still consumed at the owner.

- The first version marked a retired participant as having applied the outcome. A version 1 round ignores declines when it activates
  effects, so it then activated one that rested on the retired participant. One seed of 150 showed it, only with mixed versions.
- A leaver never sent `CLOSE`, because the end of a block looked for a changed membership, and `LEAVING` and `RETIRED` give an equal one.

The Spin model and the simulation's fault schedules have no retirement.

## Left out

An agent that already has its effect from the lost home is not told that other participants may have abandoned the round. Such rounds have
left memory, and nothing indexes them by home and window. A backup that follows the log makes the case rare: it needs an outcome that reached
one participant and not the backup.
