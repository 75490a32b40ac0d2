# The standby search is not exact beside an unsupportive effect

**Found by** a model that reviewed why the checker skips `StandbyOracle` while an acknowledgement has expired or an owner is retired. The search is still not exact, but it now reports that.

**How it showed.** `StandbyOracle` was given the effects on which no call may rest. In 100,000 rounds of `StandbySelectionTest` with a third of the expected effects marked so,
the search differed from it in 60, and in 15 of those it missed a target that the oracle's call meets. None had `search_limited`. It was not run on real processes.

**Cause.** `FitSearch` lowers amounts by bounds that count the unsupportive effects, and `StandbySelection.isPermitted` tests the support only of the result. A call that needs a larger amount
or a further pledge only for support is then rejected, not raised. The fallback to the search of version 4 finds some of them. Silent and overdue owners use the same code.

**Partial fix.** The search sets `search_limited` when it rejects, for lack of support, a call in which some pledge is below its full amount. In the same 100,000 rounds, all 60 differing calls have the flag, and so do 254 that equal the oracle's.

**A false cause.** A model that read this fix found that the stand-down's certified reason, `troth show` and `troth audit explain` named the step limit for that flag.
They now say that the search was incomplete, which is true for both causes. The cost is that they do not tell the causes apart. `StandbySearchLimitTest.namesNoStepLimitIfTheSearchSkipsAmountsBesideARetiredOwner` fails with the old reason.

**An exact search was not built.** `AmountSearch` raises a counter to the threshold of a false leaf. For support it would have to add the kW of the unsupportive effects and of all that rest on them, which change with the amounts and with the owner. That needs a second fixed point in each node.

The checker skipped the oracle while any such effect was live, which also accepted any stand-down below `required_kw`. It now skips it only if a callable pledge has a condition.

**Tests.** `StandbySelectionTest.reportsALimitWheneverItDepartsFromTheOracleBesideAnUnsupportiveEffect`, and the expected failure `missesACallWhoseSupportNeedsALargerAmountBesideAnUnsupportiveEffect`.
