# Two open faults of deferred effects

**Found by** a model that read the core, and shown on real processes by a model that tested its fixes. No fix was tried. Both tests are expected failures in `DeferredEffectKnownIssueTest`.

## No activation while a notice waits for standby

**How it showed.** A deferred effect needed a line whose owner had just returned. A decline in the same round waited for an overdue owner of standby. The effect was issued 13.0 s after the line's acknowledgement, and 0.03 s after it without the decline.

**Cause.** `ContingencyRules.decideNextEvent` skips all of `DecidedEvaluation` while `awaitsOwners` holds, and the checker's `SettlementModel` forbids an activation while a notice is due. A fix must change both, and merge the two waits in `beginWait`.
The delay is that of the wait: at most 15 s and half of the time until the start, or 5 s inside the window.

## `required_kw` counts an effect that cannot be issued

**How it showed.** A deferred effect needed two lines. One was acknowledged, and the home then retired its owner. After a further decline, 40 kW could act, but the round kept `remaining_kw` 80 of `required_kw` 80.
It neither stood down nor sent `TARGET_LOST`. The remaining plant had `TARGET_AT_RISK`.

**Cause.** The home withholds such an effect until the window ends, but cancels only effects whose conditions are false. A fix would name it as lost in a notice at the retirement.
