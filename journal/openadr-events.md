# Mapping effects to OpenADR events

## Problem

An effect is immutable, and two can overlap on one resource. An OpenADR 2.0b VEN may obey only one event at a time, detects
change only by `eventID` and `modificationNumber`, and treats an event that a distribution omits as cancelled. So a wrong
id, a reused number or an incomplete list each makes a plant deliver the wrong power without any error.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| One event per effect | A VEN that obeys one of two overlapping events under-delivers |
| One event per span of constant power | One effect becomes several events, but a decline applies to a whole effect. A cancelled span returns under its old id when a new effect covers it. |
| Immutable events, named by a hash of their effects | Each new overlap cancels a running event |
| Merged events, with ids and numbers in a file | The file needs fsync, a lock and a backup, and a restored copy lowers modification numbers |
| Merged events derived from the log | Chosen |

The first rule that I drafted numbered an event by its effects plus its declines. It fails in two ways. When every effect
of an event is declined and a new one overlaps them, the cancelled id returns. And a chain of overlapping rounds never ends,
so its history grows without bound. In the final rule, an event only gains effects under one id, and any loss, to a decline
or to expiry, gives a new id. A property test checks exact sums, increasing numbers and that no cancelled id returns, over
500 random histories of 60 changes. It fails if a loss keeps the old id. Planting a stale feed read, a single feed page
and a missing expiry check on certificates each failed one test on real replicas.

## Freshness

A background reader of the feed needs a rule for when it is too old to serve, and any such rule has a window in which a
restarted adapter cancels real events. Each poll instead reads the resource's feed to its end, linearizably, and fails with
503 if it cannot. The price is one read per poll, plus one per current effect, because declines are not in the feed. By
arithmetic, 1,000 VENs with two effects each cost 300 reads a second at the default interval. This was not load-tested.

The first request after a start verifies every recent effect. With 2,500 effects of one round on one resource, reading the
round once per effect, in sequence, took 17.7, 13.9 and 12.4 s, above OpenLEADR's 10 s timeout. Reading each distinct round of
a page once, concurrently, takes 1.6, 1.6 and 1.3 s (alternating runs on a shared 32-core machine).

## What the schemas and the real client showed

OpenLEADR 0.5.34 ran against the adapter over mutual TLS, on a cluster of two organizations. It validates every response
against the 2.0b schemas.

- Its source shows that when a `cancelled` event arrives a second time with the same number, a lookup fails and it answers
  `optOut` to every event in the distribution. A decline is final in Troth, so repeating a cancellation until it is
  answered, which was my plan, could have declined healthy effects.
- It ignores omissions, so it keeps a replaced event next to its replacement unless it receives the cancellation.
- It can answer `optIn` together with error 460, and `optOut` together with 452 when it dislikes the `vtnID`. An answer with
  an error code is therefore not logged.
- Durations have no fraction, and a duration of zero means no end. Windows have milliseconds, so both bounds are rounded
  down, which keeps adjacent windows adjacent, and a window that rounds to nothing is not sent.

## Cancellations

The first version sent a cancellation once and stored nothing. I took the consequence for a limit of the VEN, but it doubles
a dispatch. One scripted history compared the energy of the events that OpenLEADR held with that of the log's undeclined
effects. The errors accumulate:

| Step | Log, kWh | VEN, cancellation sent once | VEN, repeated and stored |
| --- | --- | --- | --- |
| Two overlapping effects | 50 | 50 | 50 |
| One is declined, and the next response is lost | 40 | 90 | 40 |
| An effect joins two events while the adapter is down | 70 | 140 | 70 |
| One is declined while the adapter is down | 30 | 170 | 30 |

| Option | Result |
| --- | --- |
| Repeat the cancellation unchanged | Not built: OpenLEADR opts out of every event |
| Derive superseded ids from the log | Not built: an id depends on the order of declines among effects, which the API does not give, and most candidates were never sent |
| Repeat it with a higher number until it is answered, and store each distribution before sending it | Chosen |

The file determines only which ids are cancelled, so the objection to numbers in a file does not apply to current events. A
cancellation's number is at least the Unix time, so that a restored file does not repeat one. That assumes a clock that does
not step back, and a VEN that polls at most once a second while it leaves a cancellation unanswered.

## Deriving cancellations after all

Rules version 2 puts declines in the feed, which removes the first objection to deriving superseded ids. At its first read, a
session replays the history, one chain of overlapping effects at a time, and cancels every id that is no longer current.

- Without the file, each restart would cancel events that the VEN has long dropped or never saw. So the file stays, with the
  position that it reflects, and only later states are replayed. That also covers an old file, which cannot be recognized.
- A page lists effects and notices separately. Trying every interleaving is quadratic in states, so a page that has both is
  read again with half the limit, until it ends at its only effect.
- My first draft left current events out of the derived list. A VEN that opted out before its first poll then never got the cancellation.
- Not covered: the order of declines that were logged under version 1, and the suffix that a chain had before its last expiry. See [openadr-earlier-ids.md](openadr-earlier-ids.md).

An effect that loses its condition is declined by the adapter. OpenADR has no way to say "your neighbor's line is gone", and
the pledge's owner had said that it must not run without it.

## Behavior in release 0.4.0

An event is sent only after the organization has certified the effect, and the adapter has verified the home's signatures
on the outcome. Its federation file must therefore list every home. If the receipt is withheld from its token, the outcome
rests on the organization's word, and the comment has no hash.

An effect whose outcome cannot be verified, or that was pledged while its resource had another product than the VEN's, is **withheld**. The other events are sent, and
each distribution logs an error that names the effect and the cause. Correct the federation file or the configuration and
restart. If the effect is still withheld when its window begins, the adapter declines it within about 15 s, with or without a poll, so
that the pledges that rest on it get their notices.

If the VEN may already have a withheld effect, it gets HTTP 503 instead, because omitting the effect would cancel it. That is so if the
state file lists the effect as sent, or if it was acknowledged while the adapter was down. The 503 lasts only while the VEN misses
nothing by it. From 5 minutes before another effect or a cancellation is due, the adapter declines the withheld effect and sends the events.

An effect that is withheld at a start may have been sent even without either sign, if the VEN's answer was lost too. Every event that could have
it is therefore cancelled when one of its effects is declined, or 5 minutes before one that is not withheld begins. The VEN may never have had
that id.

Upgrade the replicas before the adapter. It reads its earlier answers from the resource's [history](../docs/api.md), which release 0.3.0 does not
list. With older replicas, a VEN that has an effect gets HTTP 503.

An event is cancelled in five cases. Whatever remains of it is in the same distribution, under another id.

- One of its effects is declined: by the VEN, through the API, or by the adapter because the pledge has lost its condition.
  A [warning](../docs/api.md#warnings) or a round that only falls below its target cancels nothing, nor does the decline of another product's effect, or the adapter's
  own decline of an effect that it never sent. The remainder's id has a suffix such as `~057d5da66b039986`.
  If another client declines an unverified effect that the event lacks, the id changes only with the event's next change or a restart.
  Under rules version 1 the suffix is a count, such as `~1`, and the remainder stays one event, with 0 kW in any gap.
- The VEN's certificate is now configured for another resource. This needs the state file. If the VEN returns to its former
  resource, those events are sent again under higher numbers.
- A new effect joins it to an earlier event.
- An effect that was decided before its window, and issued late, outlasts its first effect. The new id ends with a count, such as `~1`.
- It is a chain of overlapping effects, and one of them ended before the previous UTC day began.

Some VENs, such as OpenLEADR, keep an event that a distribution omits. A cancellation is therefore listed with the status
`cancelled` in every poll until the VEN answers it or the event ends, across restarts too. Each repeat has a higher
`modificationNumber`.

**Every distribution lists all of the VEN's current events**, because a VEN treats an omitted one as cancelled. The adapter
reads the feed to its end with a linearizable read for each request. If it cannot, for example without a quorum, it answers
HTTP 503 after `--timeout`, and the VEN keeps what it has. A poll returns the events when they have changed, and otherwise every 15 s, in case
a response was lost. A restart keeps the ids and modification numbers, and needs no new registration. Active events come first,
except that one follows the cancellation of an event that it replaces.

| Version of an event | `modificationNumber` |
| --- | --- |
| New; with another effect; cancelled for the first time | 0; then one more each time |
| Older than the adapter's process, unanswered, and not in the state file | Its number of effects minus 1 |
| Any other change of an event that is older than the adapter's process | At least the Unix time in seconds |
| Repeated for want of an answer, encoded with changed settings, or any version after those | At least the Unix time in seconds |

OpenADR asks for steps of 1. The larger steps keep a number from being used twice if the state file is lost or old.

## The elements of an event

| Element | Value |
| --- | --- |
| `eventID` | The effect's id |
| `dtstart`, `duration` | The window in UTC, with both bounds rounded down to a second. A late effect keeps its window. One that has ended, or rounds to nothing, is not sent. |
| Signal | Type `delta`, `powerReal` in kW. The `hertz` and `voltage` that the schema requires are 0. |
| `eventStatus` | `far`, `active` or `cancelled`, by the majority of the replicas' clocks |
| `createdDateTime` | When the round was decided |
| `vtnComment` | The round's id, and the hash of the block header that certifies its outcome |
| `eiTarget` | The `venID` |

`signal_name` is `LOAD_DISPATCH` or starts with `x-`. OpenLEADR refuses a `vtn_id` that is all lowercase. A request that names another `venID` gets 452, and a signature on a request is ignored.
