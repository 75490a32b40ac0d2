# A runner that replayed a long feed kept a cancelled effect running

**Found by** a model that tested the clients.

**How it showed.** A runner started without a cursor file, beside 20,000 ended effects. It started the active effect at once, but stopped it 32 to 62 s after a stand-down, without a warning.

**Cause.** Notices come only from the feed. Between two pages, the runner spent 1 s on the pledges of ended effects, and wrote a growing file twice. Each old page also reset the feed's timeout.

**Fix.** While a page has `has_more`, the runner reads no ended effect's pledge, and writes the file only for a change of a live entry. Only the last page resets the timeout,
so a replay that still takes 15 s gives `HOME_UNREACHABLE`.

Following the feed from the active list's last cursor would make the delay independent of the history. It needs a second stored cursor for the history, which has the warnings and the unanswered effects, and it does not help after a long downtime. It was not attempted.

**Tests.** The scenarios `replay-of-long-history` and `replay-of-slow-pages`, in both languages. Both fail with the earlier Python runner.

**Cost.** A kill during a replay repeats its pages. Python's `EffectFeed.poll` now returns whether more entries are ready.
