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
once the window has ended. That entry now becomes `MISSED`.

**Tests.** The scenarios `site-recovery-during-decline`, with and without version 4, `site-recovery-loses-acknowledgement`, `site-recovery-before-first-page` and `site-recovery-after-failed-start`, in both languages.
`SiteRecoveryTest.refusesTheFeedCursorsOfLostBlocks` covers the replica.

On real replicas, Python runners declined three effects before the fix: a delivered one of a single runner, one of a pair, and one whose condition held again. They declined none after it.

**Cost.** Argued: one linearizable read for each decline. An effect that the runner did miss around a recovery gets no decline. Format: one request field, and one line in the cursor file.
