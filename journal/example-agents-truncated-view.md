# The example agents computed offers from truncated lists

**Found by** a model that tested the clients.

| Trigger | Result | Cause |
| --- | --- | --- |
| 1,010 open rounds, and a change of the energy budget | A pledge stayed too high, or was never made | With truncated `holders`, the agents [probed with the full power](example-agents-locked-energy.md). An accepted amount made the probe an idempotent repeat, and a refused amount was never sent again |
| Pledges in 600 windows, and a firm hold in a later one | The offer was refused, and never lowered | `escrow` ended before the hold, and nothing showed that |
| A round's `max_kw` below the capacity | The offer got 400 | The agents ignored `max_kw` |
| Five rounds commit one window | Python's pledging thread died, and the process ran on | The fifth holder has no `round_id`, and the thread caught only `ApiError` |

**Fix.** A client cannot repeat the admission rule from bounded lists, so the server now states its result: a read with `start` and `end` has `free_shared_kw`. The view also has `escrow_truncated` and `holders_truncated`, which the CLI and the console show.
The agents offer `free_shared_kw`, up to `max_kw`, and no longer probe. That amount also counts the past part of a window that has begun, which `escrow` omits. Both agents log an unexpected error and retry.

The lists still tell which of all open rounds to read again, with one request a second. One read for each open round would be 1,000 views of 1,000 holders. An offer that differs from what the lists give is read again every 10 s.

**Tests.** `ResourceViewTest.flagsTruncatedListsAndCountsTheOmittedHoldingsInFreeSharedKw`, `AgentResourceTermsTest.offersWhatTheCurrentTermsAllow`, and four cases of `test_example_agent.py`.
`test_offers_free_shared_kw_if_lists_are_truncated_and_reads_it_again` replaces the test of the probe.

**Cost.** Three response fields, and a third pass over the holdings in a read with a window. Against release 0.4.0, the offer omits the energy of locks beyond the first 1,000 holders.

## The fifth round of one window had no id

**Cause.** A commitment's row stored the ids of four rounds, which is what a refusal names. The view took its holders from the same list, although the manual promises the first 1,000.

**Fix** (`NAMED_COMMITMENTS`, blocks of rules version 5). A commitment stores up to 1,000 rounds. The holder without an id is then the 1,001st, which the view omits and reports as `holders_truncated`. Refusals still name four.
Rounds that a commitment left unnamed under earlier rules stay so until it is pruned.

**Tests.** `ResourceViewTest.namesEachRoundThatCommitsOneWindow` and `truncatesTheHoldersOfOneWindowAfter1000NamedRounds` fail without it.

**Cost** (argued). Each further round is charged 16 bytes in each commitment, and its id once for the organization, as if it had a window of its own. A commitment copies its amounts for each new pledge, at most 12 kB, and a checkpoint writes its whole row, at most about 140 kB.
