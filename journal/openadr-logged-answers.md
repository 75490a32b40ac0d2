# The OpenADR adapter reads its own answers back

## Problem

Five expected failures had one cause: without its state file, the adapter guessed what it had sent. Each earlier entry ended with "the
inputs equal those of a controller that did deliver". That was true of the API, but not of the log. Every `optIn` is logged with the reason
`OpenADR optIn to eventID=… modificationNumber=…`, and every decline has an index in its resource's log. No read of an agent returned either.

A new test showed that the listed cases were not all. In 300 random histories with lost files, answers and distributions, the controller
opts out of one event and goes offline. Release 0.3.0 left one of that event's effects undeclined in 61. Now none does.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Log each distribution with a new command | A block for each change, and nothing for rounds or events from before that rules version |
| Encode the content in the modification number | The Unix-time numbers that 0.3.0 sent would be decoded wrongly, and a decline is final |
| Ids without suffixes, and events that also lose effects | The smallest design, since every possible id is an effect's. But OpenLEADR repeats its last answer for a modified event, so one `optOut` would decline the remainder too. The replay would also have to stay for the ids of 0.3.0 |
| Decline everything that an `optOut` may denote | It declines an effect that the controller runs as a separate event |
| Read the answers back, and have the controller confirm what they do not prove | Chosen |

## Design

`GetResource` with `history` follows the resource's log backwards, at most 32 blocks a page. A flag on `GetPledge` would have walked the log once
per effect. A new method would fail on a replica of 0.3.0, which ignores a new field; the adapter then has less evidence, and asks for more confirmations.

| The log gives | It settles |
| --- | --- |
| The version that each `optIn` accepted | Which effects an `optOut` denotes, and that its number is no cancellation's (`VersionResolver`) |
| The order of declines under rules version 1 | The ids of 0.2.0: one for each change, instead of 2^k |
| A distinct reason for the decline of an unsent effect | That effect takes no part in any id, with any federation file |

`Confirmations` is the one rule for the rest: repeat the event under new numbers, and decline an effect that is due without an answer. It
replaces two classes and the exemption for an id that only an old file can hide. That case now has a timeout of 5 minutes, so the
controller that [took 60 s](openadr-restart-decline.md) keeps its event. An `optOut` to a superseded version was discarded even with intact files, and now needs a confirmation too.

My first version left an unsent effect out of the whole replay or of none of it. It missed an id that was sent between two such declines:
`cancelsAWithheldEventThatOverlapsAnUnsentDeclineAfterFileIsLost`.

## Cost

A start reads the resource's blocks back to the oldest response of a retained effect, and each new decline costs one page. A controller that
delivers, but does not answer a confirmation, has its effect declined. The reasons' text is now a stored format.

## What remains

- Release 0.2.0 stopped reading a response when its effect ended, so it could miss a decline that the log orders earlier. So could 0.1.0, within one poll's concurrent reads. The log cannot
  show which. The replay still tries every subset of up to 8 declines. With more, it tries those of up to 8 ended ones, and beyond that only what a restart would have forgotten.
- If another client declines an unverifiable effect, the event is still replaced by one of equal content. A repeated decline logs nothing, so the adapter cannot
  add its reason. The [other designs](openadr-withheld-decline.md) still exchange that replacement for a wrong dispatch.

## Behavior in release 0.4.0

An event with an effect that has no logged answer is repeated every 15 s under a higher number, because some VENs answer each
number only once. An answer to any of those numbers counts. An `optOut` that gets HTTP 503 is stored, and logged when the
organization serves again, even after the window. An answer covers every interval of its version: with OpenLEADR, set `on_update_event`, whose default
repeats the earlier answer without showing the application the new intervals.

The logged reason of each answer names its `eventID` and `modificationNumber`. If the state file lacks a version, the adapter derives its
effects from those reasons and the feed. An `optIn` to an ambiguous version gets 450. An `optOut` declines the effects that the version
certainly had.

Where the log leaves a doubt whether the VEN delivers an effect, even an acknowledged one, its event is repeated under new numbers. The VEN's
next answer counts. Without one, the adapter declines the effect:

| Doubt | Declined |
| --- | --- |
| An `optOut` may have covered the effect | Once it has begun and 45 s have passed, or once it has ended |
| The id was cancelled or has ended before, and some VENs ignore such an id. For example, the VEN returned to its former resource. | 45 s after it was sent again, once the event has begun and was sent three times, or the effect has ended |
| The same holds only if both the state file and the federation file are old: a withheld effect would replace the event | Likewise, after 5 minutes |
