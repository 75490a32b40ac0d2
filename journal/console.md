# The console reads the public API

## Problem

A control room needs live totals and per-pledge explanations, at 50,000 rounds and 10,000 pledges a round, without
taking time from the fold thread and without a second server or a build tool.

## Where to aggregate

| Option | Evidence | Result |
| --- | --- | --- |
| Poll the whole round every second | 93 ms and 1.9 MB a read at 10,000 pledges (median of 9, load average about 50) | Rejected |
| Poll the totals (`limit=1`), and the pledges at an interval that grows with their number | 17 ms and 0.6 kB for the totals, with the solver off the fold thread | Chosen |
| A console endpoint that filters, counts and pushes | Not built. Reasoning: each filter is a scan or an index in the state machine, and a second API to authorize and test | Rejected |

The cost is that responses to a 10,000-pledge round appear up to 11 s late, and that the browser loads at most 50,000
pledges unasked, which took 2.1 to 3.5 s. The round list needed nothing: a page of 25 took 6 ms at 50,000 rounds.

The graph resolves edges on demand and draws 24 nodes. Reasoning: n pledges that each require a resource with n pledges
have n² edges, and nobody reads a larger drawing.

Each page rebuilds its nodes four times a second, and a 40-line patch keeps focus and input. With about 500 elements,
that and the polling kept the browser's main thread 10% busy on the loaded machine. No framework was tried.

## The countdown

The `troth-block-time` header looked like the home's clock, but an idle organization produces no blocks: one screenshot
had a block time 10 s behind. The browser's clock can be anything. `GetStatus` now returns the majority's clock, and the
peer skew turns it into another home's. The test sets the browser's clock 3 hours ahead.

## Wrong guesses

- `Intl.DateTimeFormat` does not validate a time zone safely. Chromium takes `BST` as Asia/Dhaka, five hours from
  British Summer Time, and `EST` as America/Panama. The form accepts only `UTC` and names with a slash.
- The first meter of an aborted round showed only the pledged bar, 970 MW beyond a 900 MW target, which read as success.
  It now draws what held and the shortfall.
- Every pledge of that round said "Round aborted", which hid the three whose conditions had failed.
- A countdown of `7:30:59` beside a deadline of `23:30` read as a time of day, so countdowns have units.
- A graph node said "70 MW, Committed" for a pledge that the cap had reduced to 40 MW.

The last four were found by looking at screenshots, not by assertions.

## Saying only what is known

Users found false statements on most pages. They had three causes, and each fix removes a cause.

| Cause | Example | Fix |
| --- | --- | --- |
| Three states in a boolean or a default | An unknown link was "Direct", and an unmeasured round trip "0 ms" | `links.js` has three states, and an absent measurement prints "Unknown" |
| A past fact shown as the present | "850 MW committed" after a trip; "Cancelling again is safe" after the decision | The headline is `remaining_kw`. A prompt's message is derived from the current round, not stored |
| A part shown as the whole | An agent's pledges summed as its organization's | `pledges_filtered` names the scope, and removes the sums |

Where the console lacked a fact, these were the options. None was timed; the choices are by reasoning.

| Fact | Rejected | Chosen |
| --- | --- | --- |
| What remains of a version 1 round | Subtracting the declined pledges. The API gives no pledge's product or zone, so the browser cannot tell what a decline takes with it | "Unknown" on the page, "Not tracked" in the list |
| The other replicas' releases | Asking each from the browser, which needs cross-origin requests with the token | One more field in the report that each replica already sends every 100 to 250 ms |
| Whether a holder is pending or fits | A read for each holder | Two flags in the resource's view; the second is computed off the fold thread |
| What became of a commitment | Reading each holder's round, of up to 100,000 pledges | The resource's effect feed, read once and then from its cursor |

Data was stale only after a failed request, but a settled round was read every 30 s, and a hanging read or a hidden tab fails
nothing. Data is now stale by age, and a decided round is read every second, because a decline can follow settlement.

Screenshots again found what the assertions missed. The pledge of a paused organization was a green "Committed" with "No
response", although that organization had never heard the outcome. It is now "Unapplied". And the ellipsis of a long
condition hid exactly its `min_kw`.
