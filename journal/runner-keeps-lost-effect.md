# After a site recovery, a runner delivered the lost effect's power

**Found by** a model that tested the operator's tools.

**How it showed.** A runner stored an effect of 100 kW from blocks that the site then lost. The round was decided again, with 1,000 kW for the same pledge. The runner acknowledged that, and started its device with 100 kW.

**Cause.** The [stored schedule](runner-stored-schedule.md) assumed that an effect's id determines its terms, and that its end only moves earlier. A recovery breaks both.

**Fix.** An effect of the active list or of the feed replaces a live entry with other terms, after `onStop`. That precedes the first read of the feed, so the lost amount does not start in between.
A refused cursor also discards what the lost feed had said: warnings, stand-downs, and the entries of effects that are not active. The replay restores what still holds, and a discarded warning ends with `CLEARED`.

Deleting the whole schedule was rejected: it would interrupt deliveries that survived, and forget which effects [never started](runner-lost-acknowledgement-response.md).

**Test.** The scenario `site-recovery`, in both languages. With the earlier Python runner it also showed that a lost stand-down stopped an effect, and that an effect decided after the restart kept the lost amount.

**Cost.** None without a refused cursor. A runner that restarts while the recovered organization is unreachable still follows its file. Its [declines](runner-declines-across-site-recovery.md) needed a fix of their own.

**The rules version can be lost too.** A model that tested this fix found in the simulation that a single runner kept version 5 after a recovery to version 4. It sent `valid_for`, which that version refuses, so no further effect would start.
A refused cursor now makes it read the version again. The scenario is `site-recovery-to-version-4`.
