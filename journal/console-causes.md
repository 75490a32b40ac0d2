# The console's lists contradicted its pages, and its reasons misled

A model that used the console in Chromium found these. `ConsoleExplanationTest` covers each.

| Fault | Fix | Rejected |
| --- | --- | --- |
| Without a link to the home, the lists showed plain "Finalized" and "Issued" | The list of rounds reads the organization's own losses from its feed, and an effect names the missing home | Reading each listed round's pledges: 25 rounds of any size every 2 s. The feed is read only while a listed home is unreachable |
| "Free" was 2.5 MW for 12 hours, although one hour admitted 30 MW | `GetResource` takes a window, and applies the admission rule to it | Computing it in the browser would repeat the rules for energy budgets and shared claims |
| At a participant, 25 of 55 lost MW had no explanation | The page states the difference | Splitting it into declines and lost conditions: the home's notice does not say |
| Long names pushed the state and "Decline…" out of view | Cells with ids shrink and wrap | Truncating: ids often differ only at the end |
| The logged reason names the first false leaf, which in a cycle is the other pledge | The page adds each leaf that its data proves false | Logging more: the text is part of the rules, and old rounds would not gain |
| A decline's reason was nowhere | It is read from the [resource's history](openadr-logged-answers.md), for visible rows only | Keeping up to 1 KiB for each pledge in the state |

The browser does not solve. It compares a leaf with an upper bound, so it can miss a false leaf but marks no true one. It lacks zones, other organizations'
pledges away from the home, and chains of more than 16 dependents in an open round.
