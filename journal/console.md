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

## Behavior in release 0.4.0

| Field | Accepted | Refused |
| --- | --- | --- |
| Target, cap | MW with up to 3 decimals: `800`, `12.5` | `1,200`, `800MWh`, `0` |
| Time zone | An IANA name or `UTC`. Default: the zone in the top bar, which starts as the browser's | Abbreviations such as `BST` |
| Times | `2027-03-21 14:05`, or `14:05` for today; seconds are optional | A time that a clock change skips or repeats. Enter a repeated one in UTC |

A proposed time keeps its instant when you change the zone; a time that you typed keeps its text. A review step shows the amounts in kW and each time in both your zone and UTC. If the result of opening is unknown, send
it again: one name opens one round. `grace` and `confirm_firm_pledges` keep their defaults; the [CLI](../docs/cli.md) sets them.
The form also sets [standby, stand-downs and hard limits](../docs/standby.md). An operator can cancel a round until it is decided, and afterwards end it with "End round…".
A round shows the energy that agents have reported. On a resource, "Report an outage…" ends everything that it has in a window.

| Element | Meaning |
| --- | --- |
| Conditions hold | The MW whose [conditions](../docs/conditions.md) are true now. Shared pledges count here, but can still lose their capacity at closing |
| Pledged | The MW of all live pledges, whatever their conditions. A pledge of another product, such as a line, adds to no total |
| Closes in | By the home's clock, estimated from the replica's clock and its measured skew to the home. The browser's clock does not matter |
| Remaining | After a decline or an expiry, the committed MW that still hold. A rules version 1 round does not track this, and says so. It is unknown if an own pledge is lost and the home is unreachable |
| Lost in pledges that are not listed here | Away from the home, the rest of the difference between the committed and the remaining MW |
| Assured | From rules version 4, the acknowledged MW whose conditions hold among acknowledged effects. A [warning](../docs/api.md#warnings) names the organizations that have not acknowledged. In a list, and away from the home, the figure is that of the last warning |
| Waiting for | The organizations that owe a vote or a confirmation. Away from the home, it names the home |
| Organizations | The MW that each has pledged, committed and kept, in all products, and whether it has confirmed the outcome |
| Pledges | Each accepted pledge's [disposition](../docs/protocol.md#the-outcome), its reason and the response to its effect. After an abort, "Not counted" lists those that failed for a cause of their own |
| Why | The logged cause, and every other part of the condition that the visible pledges and totals prove false, in an open round too. Zone totals are not checked. An own decline has its reason |
| Dependencies | An arrow from each pledge to the pledges that its condition names, red if their amount is too small. After the decision, it starts from the pledges that did not count or were lost. Select a pledge for its whole condition and its neighbors |
| Download bundle | At the home, a decided round's evidence for [`troth audit verify`](../docs/audit.md). Before the round is settled, `verify` needs `--allow-unsettled`, and the page says so |

A resource's page shows its consumed, firm and shared capacity over time, its ceiling and its energy budgets. "Free" is the
largest firm pledge that would be admitted for that whole interval; a running interval starts at the last block's time. To get that figure for
another window, enter its start and end. "Holders" marks pending pledges and shared ones that no
longer fit, and says what became of each commitment's effect.

The console is plain ES modules in `node/src/main/resources/dev/troth/node/console`, with no build
step, on the public [HTTP API](../docs/api.md). `main.js` renders the current page from its state, and `dom.js` patches the
result into the document. The Content-Security-Policy allows no inline code, and no markup from strings.

The `Console*Test` classes drive it in Chromium against real processes. They are skipped unless `chromium` and `chromedriver` are on
`PATH`; on Debian, install `chromium` and `chromium-driver`.

## Speed and limits

Measured in headless Chromium against 3 organizations of 3 replicas on one 32-core machine that other work held at a load
average of 40 to 53. The home had 50,000 open rounds, and half of the pledges had a condition. Each time runs from the
navigation, click or keystroke to the rendered result.

| Action | Runs | Median | Slowest |
| --- | --- | --- | --- |
| List rounds | 5 | 75 ms | 107 ms |
| Open round of 10,000 pledges: totals | 5 | 78 ms | 133 ms |
| The same: pledge table and graph | 5 | 366 ms | 654 ms |
| Finalized round of 10,000 pledges: pledge table and graph | 5 | 391 ms | 530 ms |
| Search those pledges | 5 | 28 ms | 37 ms |
| Open round of 100,000 pledges: totals | 3 | 238 ms | 344 ms |
| The same: the first 50,000 pledges | 3 | 2.1 s | 3.5 s |

| What | Limit |
| --- | --- |
| A round's totals | Read every second; beyond 50,000 pledges, every second per 50,000 |
| A round's pledges and responses | Read every second plus a second per 1,000 pledges, and again at the decision or a loss |
| Pledges loaded | 50,000, then 50,000 more on request |
| Dependency graph | 24 nodes |
| Search in a list | The first 10,000 rounds or resources; beyond them, a lookup by id |
| Deliveries, a resource with commitments, and decided rounds whose home is unreachable | Each visit reads the effect feed from its start, 10,000 effects a request |
| A hidden tab | Reads nothing |

## Focus and failures

Every link, button and graph node is reachable with Tab and is activated with Enter. Focus moves to a new page's title, to
a form's first invalid field, and to the selected pledge's node. The cancellation prompt starts on "Keep the round".
The decline prompt is modal. Escape dismisses a prompt. In a narrow window, tables and charts scroll sideways.

A read that hangs is reported 3 s after its result was due.
