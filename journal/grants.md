# The owner grants kW

## Problem

Up to rules version 3, a resource locked single pledges. It knows no condition, price or target, so it could lock a small pledge that excluded a needed
sibling ([small-sibling-aborts-a-round.md](small-sibling-aborts-a-round.md)). Retries, reassignment and provisional locks each repaired one case.
In version 4 the resource grants an amount to a round, and the home chooses the pledges.

## Selection

Choosing contains subset sum, so the search has a node limit. It keeps a pledge before it drops it, which makes the first valid leaf maximal.

The fallback, which keeps pledges by price while they fit, *is* the first leaf. It runs first, and is exact if no kept pledge loses its condition and the target holds.
10,000 contested resources then cost two solves. [packing-search.md](packing-search.md) has the search that follows.

`SelectorTest` compares 5,000 instances with enumeration. Its first version expected the lexicographically greatest set by price over all pledges, and
failed at seed 239. The order covers only contested pledges, so a cheap uncontested pledge does not pull in the sibling that it requires.
The promise is a maximal set, not a cheapest one.

## The pass

A report needs the free kW beside five different sets of amounts. Only the last option was built.

| Option | Objection |
| --- | --- |
| Two more levels in the usage tree and the energy budgets | Every firm pledge would update them |
| A new `Capacity` for each pass | It copies up to 10,000 steps and 20,000 windows, even for one claim |
| Indexes by window and kW, as the lock queue has | A report depends on the smallest pledge, the total, intents and shares, so one order does not find those that change |
| **Enter hypothetical amounts into the existing `Capacity`, and remove them** | A pass is linear in the resource's grants |

The lock scheduler already spaces passes that visit over 4,000 entries, so the linear cost is bounded in time. Reports are capped at the claim's total,
so most commitments change none. With 6,000 rounds on one resource that can serve one, closing took two passes with reports, and 11,999 reports.
The cost: at the limit of 100,000 requests on one resource, its passes are 1 s apart.

## What the first design lacked

- **Lower limits after a decline.** A failed plant declines and derates at once, while its grant still stands. Counting the whole grant would refuse that.
  Counting only live pledges is unsafe, because a withdrawn pledge's grant can be committed to a later one. So a put ignores only the declined part that no
  live sibling can use. If it then overdraws the resource, that claim admits no new pledge.
- **Overdrawn resources.** After such a put, the formulas gave a healthy sibling `attainable_kw` 0 and a recall that no rival needed. Every reported amount
  is now at least the grant, and a recall needs an earlier claim that lacks its share. The oracle exempted `keep_kw` there. Without the exemption, seed 185 showed a recall
  for a claim that the same pass had served, so the pass now computes the shares again.
- **Pruning.** A grant whose pledges are all declined can still consume capacity, so it retains the commitments that it overlaps.
- **A first request that crosses the decline of the last pledge** finds no claim. At first it got no report, since the decline answers it. But an early
  request can be followed by a new pledge of the same kW. If the home gets both in one block, its request is unchanged, and the round waited until it expired.
  The owner now answers for every resource of which the home has accepted a shared pledge, at the cost of one scan of its pledges in the round.
  Answering for all would let a faulty home create a grant on every resource.
- **Old rounds' locks** lower a share, but not `expected_kw` of a waiting claim. Otherwise a round would finalize without capacity that is about to be released.

## A decline beside other pledges

A declined pledge's grant must stay consumed, but a request names no pledge. Four rules guessed whether the grant was for the declined one, and each had a wrong outcome.

| Rule | Counterexample |
| --- | --- |
| Consume up to the pledge's kW | 40 kW granted for 70 and 30. Declining the 70 consumed all 40 when the round parked, and it aborted |
| Exempt a pledge that does not fit | 50 kW granted for two of 50: the same abort |
| Exempt it too if the grant is below the request | A first request is for the total. Declining the 30 left 40 kW to the 70, and a later round committed them |
| And only if a sibling fits | 50 kW requested and granted. Declining a 30 whose condition was false aborted the round |

Always leaving siblings what they can use lets one with a false condition free a declined pledge's grant. Naming the pledges in the request solves only the last row, because
the home chooses among them after the report.

The guess is unnecessary. It was needed only because parking turned the declined kW into a commitment, which excludes rivals and siblings alike. Now the grant retains them:
rivals never get them, and siblings can until the outcome, exactly as if the round had not parked. Since they end as a commitment either way, they lower the rivals' `attainable_kw` at once.
The cost errs toward refusing: if the round aborts, declining a pledge that was never requested consumes kW that were granted for its sibling.

## A derating after a decline

A plant of 100 kW has two pledges of 50, declines one and derates to 50. The next request consumed the declined 50 as a commitment, which was harmless while the grant stood.
Once the round parked, that commitment filled the resource, and the round aborted although the other unit was free.

| Option | Objection |
| --- | --- |
| Never consume before the outcome | Without a derating, a rival would get the declined 50 kW |
| Let a claim always use its consumed kW again | After a rival has taken the free half, the round would count on the failed unit |
| **A put returns consumed kW to the grant, at most as many as it removes and the live pledges lack** | One more event, `grant_restored_kw` |

A request that follows the put restores what it has just consumed in the same way, so the order does not matter. Other rounds' declined commitments stay consumed.

## A recall that times out

If a parked claim expected only unheld capacity, a round that parked during a failover of 5 s lost its grant to a later round with a grace of 2 minutes, and expired. If it
always expected a recall to succeed, it would never stay parked behind a home that is cut off. A flag on the claim, "my last wait timed out", fixed the first case. But nothing cleared
it when that home returned, and the round expired again.

| Option | Objection |
| --- | --- |
| Repeat with a backoff | A short one holds the round's other grants nearly all the time, and a long one misses the return |
| Leave the recall in force | The returning round gives up a grant that perhaps nobody needs any longer |
| **Mark the grant that was not released, until its home sends a request** | One more field in the report |

The mark also solves a case that the flag could not express: with two later rounds, of which only the last is down, the repeated request recalls the other. The pass lost one of its steps.

## Tests

`GrantOracle` recomputes every report by brute force after each block. `RandomGrantTest` feeds it arbitrary requests and outcomes of versions 1 to 4 on
one resource, with schedules, energy budgets, firm holds, replacements, withdrawals, declines and puts.

## Exact rules of version 4

Version 5 has [advisory intents](pledge-taken-by-an-intent.md), and [one order for locks and grants](locks-preceded-grants.md).

- A claim is `waiting` while its grant is below its request, for at most `timeout_millis`. After that it blocks and recalls nothing. A claim that does not
  wait reports as `expected_kw` the share that a new request would get, so a parked round keeps its priority.
- A timeout makes the resource's unanswered recalls `recall_overdue`. Such a grant counts before every share until its home answers with a request.
  Its rivals thus recall other grants or park, and recall it again when that home returns.
- Rounds of earlier versions come first. Their locks and queued requests count before every share, and their precommitted locks lower `attainable`.
- A decline or a withdrawal leaves the grant, because an outcome that commits another pledge of the claim may be in flight. A decline marks as
  much of the grant as the pledge had as **declined**. No other round ever gets those kW, and they prevent no lower capacity. The claim's own live pledges can still use them,
  also after parking. A request consumes the declined kW beyond their total, and the outcome those that it does not commit. Lower limits remove those consumed kW first, as far as the live pledges would otherwise not fit.
- A firm pledge and new limits must fit beside the grants. Views count a grant as `locked_kw`, and mark the earliest pledges that fit in it as `locked`.

The home sends a request if it lowers an amount, changes the intent, answers an overdue recall, or asks for expected kW that no waiting request covers. An intent is advisory: rivals
stop waiting or park because of it, but never abort. While a round is unparked, the home probes its owners every 500 ms, with each request, and when it becomes ready.
