# Using a market day

## Problem

The [rules](market-day.md) clear a day, but its users work in spreadsheets and local time. A day has 92, 96 or 100 quarters and up to 130,000 bids. Every tool around the rules
assumed that a pledge has its round's window, and that a round has one total.

## Decisions

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Which time does a cell mean? | Each cell gives all of its readings within the round's window. One reading is taken, and two are an error that prints both | An option for the date format would be one more thing to get wrong. The window settles `03/04/2027`, and a time without a date in a gas day |
| The repeated hour | Targets that list every interval in order are accepted. Bids need an offset, `CET` or `2B` | Taking the first occurrence as the earlier one is wrong for a sheet that was sorted. A sheet of 96 rows on a day of 100 is refused with that cause |
| An unknown column | Ignored with a note, unless its title starts like a limit or a price | Ignoring `Minimum run` or `Price (ct/kWh)` would pledge more than the row does, or pledge it for nothing |
| A row's name | A hash of the round, resource, window, group and position among equal rows | With the price in it, importing a corrected sheet would pledge the row twice. It now gets `ID_CONFLICT`. A row number changes when the sheet is sorted |
| A schedule's state | None. A name and its terms follow from the template and the date | A state file can be lost, and two runners would need a lock. The server already refuses a second round of one name |
| A schedule's syntax | `D-1 12:00` and `T-25m`, with local windows | Cron gives one time. A round has three, each relative to its delivery |
| When is a home biased? | The audit's own selection is over 0.02% cheaper, the home's share of the gap is half of that excess, and the home is paid more by at least the excess | A share alone accuses honest homes. On one small honest day, an organization had 83% of a gap of 3.6% that the audit's solver did not narrow |

The audit's solver ignores the clock, so two auditors get the same findings. A bias below 0.02% of the cost raises no warning, but the table of shares shows it.
A home can also exclude a rival as silent. The bundle cannot disprove that, so the audit names the owner, and the bound covers its bids.

## What assumed the round's window

| Place | Without the change |
| --- | --- |
| `troth history report` | Would report 24 hours of energy for a battery's hour |
| `troth audit cross-check` | Would report a double count for any two effects of one resource. It also reported 36 missing notices in 9 days, because a day's call of standby waits for a probe |
| An outage | Withdrew all of a resource's bids in the day, and would decline all of its standby |
| The console | Would call a day on target if only its peak was, and would list ended effects as due |
| The OpenADR adapter | Dispatched the right window, but after a site recovery would take each such effect for lost |

The runners of both SDKs needed no change. The Python client of 0.5.0 verifies neither a window nor a group.

## Measured

`troth bench day --organizations 2 --other-rounds 10`, one run a size with seed 1. The 6 replicas and the driver shared **3 cores** of a server whose load average was 100 to 175, so the times are
upper limits, and say little about a deployment. Without a day, the small rounds had a p99 of 763 ms there. Costs are in millions of minor units. The effects passed the benchmark's own checks, and a
repeat with 40 and 400 resources passed the history checker. The solver's timeout was then 6 s.

| Resources | Form | Pledges | Last effect, s | Cost | Proven gap | Broken runs | Overloaded zone intervals | Other rounds' p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | Day | 1,269 | 7.7 | 23.8 | 0.020% | 0 | 0 | 1.3 |
| 40 | 96 rounds | 2,704 | 1.6 | 21.7 | | 9 | 4 | 1.5 |
| 400 | Day | 13,562 | 7.3 | 272.4 | 0.014% | 0 | 0 | 1.1 |
| 400 | 96 rounds | 27,251 | 7.2 | 267.8 | | 141 | 41 | 4.2 |
| 4,000 | Day | 130,612 | 10.8 | 2,692 | 0.041% | 0 | 0 | 2.6 |
| 4,000 | 96 rounds | 267,656 | 27.3 | 2,911 | | 2,038 | 51 | 10.5 |

A wrong guess: 96 rounds were expected to cost twice as much. They cost less at two sizes, because they cut factories' runs into single quarters and overload the zones. No plant could deliver that schedule,
so the costs compare only beside those two columns.

Another day had 4,000 resources and 127,200 bids in a German sheet, on the same 3 cores. It was decided 4.9 s after its deadline, at 0.020%.

| Step | Elapsed, s | The client's CPU, s |
| --- | --- | --- |
| `troth open` with 96 targets | 3.6 | 3.1 |
| `troth bid --dry-run`, 127,200 rows | 8.9 | 8.8 |
| `troth bid`, 63,600 of them with verified receipts | 17.3 | 10.8 |
| `troth show --json`, all pledges | 13.2 | 11.7 |
| `troth audit export`, 133 MB | 17.0 | 16.1 |
| `troth audit explain` | 26.9 | 27.2 |
| Python, 9,300 runs with verified receipts | 3.4 | 0.9 |
| The console's chart; its first 50,000 pledges | 0.3; 2.2 | |

A command that does almost nothing took 2.5 s of CPU there. `audit explain` is the slowest step, and is not profiled.

## Limits

- `troth bid` only adds. Replacing a whole sheet's bids atomically would need a rule.
- A warning for a biased home is tested on a solver with discounted bids, not on a replica that runs one.
- The console opens a day from a pasted column, and does not bid.
