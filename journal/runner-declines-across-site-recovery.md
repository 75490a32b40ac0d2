# A runner declined on evidence that a site recovery had changed

**Found by** the model that fixed [the lost effect's power](runner-keeps-lost-effect.md), and as a lead by a model that tested that fix.

| Lost in the recovery | What the runner did |
| --- | --- |
| The cause of a decline that it had yet to send, such as a lost condition | Declined the effect, whose condition held again |
| The acknowledgement of an effect that it had delivered | Replayed the feed, found an ended effect without a response, and declined it as never seen |

**Cause.** A decline is final, but nothing tied it to the history in which its cause was read. And "no response" proves "not delivered" only in a log that has lost nothing.

**Fix.**

- A decline has `if_cursor`. The replica compares its number of recoveries in a linearizable read, and removes the field before it logs the command. The refused runner replays the feed, where a cause that survived recurs.
- Under rules version 4, a read of the feed precedes the decline. That misses only a request whose retries span the whole recovery.
- An empty cursor is never refused. So a decline waits for the first page, and the runner compares that page's number of recoveries with that of the list of active effects.
- The file stores when a cursor first showed the recovery, which also works after a lost file. An ended effect that began before then stays unanswered. The recovered log does not assure it.

**Wrong turns.** I first handled no entry before the first page. `replay-of-slow-pages` showed that this delays a start by that page. The refusal also discarded the decline of a device that had failed to start, which no replay restores
once the window has ended. I made that entry `MISSED`, which was not enough.

**Tests.** The scenarios `site-recovery-during-decline`, with and without version 4, `site-recovery-loses-acknowledgement`, `site-recovery-before-first-page` and `site-recovery-after-failed-start`, in both languages.
`SiteRecoveryTest.refusesTheFeedCursorsOfLostBlocks` covers the replica.

On real replicas, Python runners declined three effects before the fix: a delivered one of a single runner, one of a pair, and one whose condition held again. They declined none after it.

**Cost.** Argued: one linearizable read for each decline. An effect that the runner did miss around a recovery gets no decline. Format: one request field, and one line in the cursor file.

## The fix lost the decline of a failed start

A model that tested the fix let devices fail their three starts while the site was down. On real replicas, all six effects stayed acknowledged and assured, three in each language.

| Case | Cause |
| --- | --- |
| The recovery falls in the window | The runner dropped the decline and tried the device again, which then started late, or had no time for three attempts |
| It follows the window | `MISSED` does not count as a decline that remains to be sent, so `run` threw the device's exception first. The simulation missed that, because no time passed before the first page |
| The runner is killed before the link returns | Only the blocked reader stored the decline. This bug preceded the fix |

The simulation showed two more: a restart dropped that decline if the file had no cursor, and the `MISSED` entry declined a later effect that the recovered site issued under the same id.

**Fix.** The device's decline of an effect that has begun survives a recovery and a missing cursor, and the timer stores it. An effect with other terms replaces it.

**Tests.** The scenarios `site-recovery-after-failed-start-*`, `kill-after-failed-start*` and `site-recovery-replaces-failed-effect` each failed without it. The cost is one write of the cursor file for each failed start.

## `if_cursor` accepted any text

A model that tested the fix sent `if_cursor=garbage`, and the response was logged. The replica compared only the number of recoveries, which is 0 for any text without a prefix, so a client's mistake would have shown only after a site recovery.
The value must now be a cursor of the organization's effect feed. `HttpApiTest.clearsRoundAndShowsEachAgentOnlyItsOwnPart` sends four others.
