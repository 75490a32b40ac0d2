# Warning of silent plants and homes

**Problem.** In a model's trial of 0.3.0, an owner paused between the decision and the window's end. Nobody was told, and views and the bundle showed its kW as committed.
The same held for an agent that never read its feed, and for a firm pledge whose owner had stopped before the deadline. No protocol can [prevent that](last-message-can-be-lost.md),
but most rounds have minutes in which people could react. The options below were argued, not run, unless a number is given.

## What counts as assured

`Applied` shows only that the owner logged the effect, so it misses a dead agent and an owner that stops just afterwards. The agent's acknowledgement covers both, and owners
already report it. Acknowledging is optional, so silence warns and never cancels. An acknowledgement after the window's end does not count: otherwise an owner that
[stalled through its window](stall-outlasts-window.md) would clear the warning on its return.

## When to warn

| Option | Result |
| --- | --- |
| Two minutes before the start | Needs a timer for each round for up to a day, and withholds for hours what the home knows |
| Settle only after all acknowledgements | A round with an agent that never acknowledges would never settle |
| Keep the round in memory for the 15 s | Either that memory is uncharged, or each round holds its budget 15 s longer |
| **15 s after the decision, from a stored timer** | The round retires as before. The timer is charged 320 bytes, and the last acknowledgement removes it |

Later changes are driven by messages, so a day-ahead round has no timer at its home. Updates are batched for 100 ms plus 10 µs a pledge, because each solves the whole round.
An effect gets a feed entry only if its reason or the listed organizations change. An entry for each change of `assured_kw` would be quadratic in a fleet whose devices acknowledge one by one.
A round in which all acknowledge in time sends nothing. The price is that a participant's view has `assured_kw` only after a warning.

## The cost of updates

At first each update listed every unacknowledged pledge, and both the home and the owner logged it. With 5 late acknowledgements a second,
the home's log grew as follows, in one run each. The owner's grew alike.

| Pledges in the round | Measured | Rules version 3 | Full lists |
| --- | --- | --- | --- |
| 2,000 | The state machine's events in 60 s | 11 KiB | 1,117 KiB |
| 20,000 | The same | 11 KiB | 6,368 KiB |
| 20,000 | A replica's archive in 20 s, beside one small round a second | 134 KiB | 2,289 KiB |

None of the 31 small rounds was lost, and the delay between updates bounds the rate. A longer delay would leave `assured_kw` stale just before a start. An update now lists only
the pledges whose status changed. For 40 pledges that are acknowledged one by one, the updates list 80 numbers in place of 820.

## A home that is cut off

Its warning cannot arrive, so each owner must notice by itself.

| Option | Result |
| --- | --- |
| Add the link's status to views and metrics | Differs between replicas, is not certified, and never reaches an agent, which reads only the feed |
| Let the leader log unreachable peers in its blocks | Costs nothing while idle, but shows only that a connection is up, not that the home executes blocks |
| Probe each home every 5 s while an effect is unstarted | Built first. It takes 17,280 probes for a day-ahead round, and a random test that simulates days ran for over 9 minutes |
| **Probe at up to a quarter of the time since the last outcome, or until the next start** | Under 120 probes for that round. One serves all rounds of a pair, and also detects a one-way cut or a stalled home |

An outage far from both instants is reported late, but with three quarters of the remaining time left; `troth_peer_reachable` shows it at once.
Each round keeps a 320-byte timer at the owner until its window ends.

Monitoring first ended at the window's start, so a home that failed later delayed a decline's notice without a warning. I first capped the interval within a window
at 8 s. That is 10,800 probes a day for each pair, all archived, and a random test with windows of days took 503 s. It is now 8 s or a sixteenth of the time since the start:
about 110 probes in a window of an hour, and 180 in one of a day. The price is that an outage shorter than the interval, 64 s after half an hour, can pass without a warning.
That broke the promise in ordinary windows, and the saving was for windows of days. So the 8 s now hold for 4 hours after each start: 450 probes an hour for each pair, and about 1,850 in a window of a day.
A timer holds both instants, so the start of 50,000 rounds reads no round and writes no row.

The timeout was `rtt` + 1 s. Two outages of 60 s, with one answered probe after each, made `rtt` 60 s, and the third outage had no warning at the start.

| Option | Result |
| --- | --- |
| More samples, or a limit on the estimate's growth | Only needs more outages |
| Send probes in pairs, and discard samples whose answers arrive together | Tells an outage from a slow link. But a peer with long blocks also answers together, and would never be fresh for a closing round |
| **Limit the owner's timeout to 3 s, and clear a warning only by an answer within it** | Depends on no history. A notice is equally late whatever delays it. A link with a round trip over 3 s has one warning for the whole window |

Closing keeps the unlimited estimate: there, an owner that answers once a minute is a slow owner.

## Released clients

I first meant to add `warnings` to every page, since 0.3.0's Java and Python clients ignore unknown fields. But a warning would end their long poll with a page that looks
empty, and a program that polls once for each effect would miss it. So a request must ask for warnings.

## The owner's `remaining_kw`

After 400 of 800 MW were declined, with 200 MW depending on them, the owner's notice said 800 MW. Subtracting the decline gives 400, which is still too much. Waiting for the home would
delay a cancellation for as long as a partition lasts, and omitting the field breaks programs that read it. The home now states how many kW have a condition, and the owner assumes
that all of those are lost. That gives 200 here, and is exact for the first decline of a round without conditions. It is low if conditions survive, or if the home has already
subtracted an earlier decline of the same owner. No figure can include another organization's decline that is still in flight.
That amount was first a field of the outcome. A test showed it in every agent's receipt, where it can be another agent's kW, so it has its own message.

The owner's `assured_kw` had the same fault: it counted an own declined effect until the home's next warning. Subtracting at the decline is not enough, because a warning in flight
restores the old figure. Subtracting for ever is too low once the home has done so. So a warning also lists the cancelled pledges that the home knows of, and the owner
applies the same lower bound exactly while the last warning counts an effect that it has cancelled.

## Activation

Requiring a new probe after each `Applied` would add a round trip in which a partition leaves a dependent effect unissued, where version 3 issues it. So an `Applied` within 1 s of the decision counts as fresh.

## Corrections

- The round trip is the lesser of two samples, so that one outage does not count. But an idle pair sends no probes, so two outages of an hour, days apart, gave a round trip of an hour.
  In the third, a capped round that did not need the owner decided 1,793 s late, and a round that needed it kept its grants until a rival expired. An upper limit would make
  a slower link overdue forever, and more samples only need more outages. Now an answer causes another probe while the two samples differ by over 1 s: two probes an outage.
  Two outages that are less than a round trip apart still count as a slow link, until the next answer.
- An owner first stopped monitoring at the window's start, even with a probe unanswered. A home that failed in the last 2 s, or during a failover of the owner, caused no warning at all.
  Monitoring now ends only with an answer, which adds one probe.
- A probe's age first ran on block time. After a 5 s pause of the home, every healthy peer was overdue, and a capped round called the home's expensive pledge. An organization's own
  outage no longer counts, and it produces a block every 500 ms while a peer can become overdue, so that idleness is not taken for an outage.
- The owner's cancelled kW first changed with its resources' events. The test that rebuilds each actor from its own log failed, so the round now logs that amount.

## Exact rules of version 4

A committed pledge is **live** unless it is declined, has expired or has lost its condition. `assured` is `solve` of those whose acknowledgement reached the
home before the window's end. If a live pledge is unacknowledged at the [timeout](../docs/api.md#warnings), the home sends `Warning` to itself and to each owner of a
committed pledge. It has `assured_kw`, the unconfirmed organizations, and the receiver's pledges whose status has changed: to unacknowledged, at risk, cancelled or assured. A later change is sent after 100 ms, plus 10 µs a pledge.
A warning delays no settlement: its timer is a row of its own, so the round can leave memory. The receiver logs one event, and derives the feed's entries from it.
While the last warning counts an effect that the receiver has cancelled, its `assured_kw` is less by the same amount as the `remaining_kw` of an [own notice](../docs/protocol.md#declines-and-notices), or 0 if a stand-down is ordered.

An owner probes the home of its committed pledges until that answers a probe from their window's end or later. The interval is at least 1 s. It is at most a quarter of the time since that home's
last outcome or start, or until the next start. It is at most 8 s for 4 hours after a start, and then a sixteenth of the time since. A probe times out after `rtt` + 1 s, or 3 s if that is less. 2 s later, or at once in the last 5 s before a start,
each of those rounds logs `home_reachability_changed`. It logs that again when the home answers within 3 s, or answers a probe from after the window.

## Warnings in the API of release 0.4.0

A warning cancels nothing. With `include_warnings=true`, a page also has up to 10,000 `warnings`, and one ends the `wait`. Apply them last: each
replaces the previous one for its `effect_id`. A warning also has `round_id`, `resource`, `kw`, `window`, `target_kw`, `assured_kw`, and the first 8
`unconfirmed_organizations`. An effect gets another when its reason, `stand_down_at` or that list changes, unless it is declined, has expired or has lost its condition.

| `reason`, the first that applies | Meaning |
| --- | --- |
| `HOME_UNREACHABLE` | The home stopped answering before the window's end, or its answers take over 3 s, so no notice can arrive in time. Detection takes about 4 s, plus up to a quarter of the time since its last outcome or to the start, whichever is less. Within the window that addition is at most 8 s for 4 hours, and then a sixteenth of the time since the start. A shorter outage can pass without a warning |
| `UNACKNOWLEDGED` | The home has no acknowledgement of this effect |
| `CONDITION_AT_RISK` | The condition needs an effect that is not assured. A deferred effect gets this before it is issued |
| `TARGET_AT_RISK` | `assured_kw` is below the target |
| `STAND_DOWN` | A [stand-down](../docs/standby.md#stand-down) is scheduled. From then on every warning has `stand_down_at`, when the effect ends |
| `CLEARED` | None of these applies any more. A notice still does |

| Field of a finalized round | Meaning |
| --- | --- |
| `assured_kw` | Current at the home. In a list, and at another participant, it is that of the last warning, and absent if there was none. After that participant cancels an assured effect, it is a [lower bound](../docs/protocol.md#warnings) until the next warning |
| `unconfirmed_organizations` | Those that the warning in force names |
| `home_unreachable` | As the reason above |

An organization without a committed pledge is not warned, unless it is the home.

## The plants of a home that is cut off

Owners probe the home until the window ends, but the home stops probing an owner once its effects are acknowledged. The promise check cut off a home after all acknowledgements, and then
another owner's plant tripped. The other owners were warned. The home's own plant ran for 12.75 s in a half-executed round with no warning. It takes two faults.
Probing the owners until the window ends would cover it. That is a change of the rules, and was not tried.
