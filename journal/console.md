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
