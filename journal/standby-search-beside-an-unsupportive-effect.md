# The standby search is not exact beside an unsupportive effect

**Found by** a model that reviewed why the checker skips `StandbyOracle` while an acknowledgement has expired or an owner is retired. The bug is open.

**How it showed.** `StandbyOracle` was given the effects on which no call may rest. In 100,000 rounds of `StandbySelectionTest` with a third of the expected effects marked so,
the search differed from it in 60, and in 15 of those it missed a target that the oracle's call meets. None had `search_limited`. It was not run on real processes.

**Cause.** `FitSearch` lowers amounts by bounds that count the unsupportive effects, and `StandbySelection.isPermitted` tests the support only of the result. A call that needs a larger amount
or a further pledge only for support is then rejected, not raised. The fallback to the search of version 4 finds some of them. Silent and overdue owners use the same code.

**No fix was tried.** The bounds would need a second fixed point, without those effects.

The checker skipped the oracle while any such effect was live, which also accepted any stand-down below `required_kw`. It now skips it only if a callable pledge has a condition.

**Test.** `StandbySelectionTest.missesACallWhoseSupportNeedsALargerAmountBesideAnUnsupportiveEffect`, an expected failure.
