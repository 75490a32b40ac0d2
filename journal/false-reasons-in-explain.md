# `explain` gave two false reasons

## Found

A model that tested the audit was told that the cheapest pledge of a round lost to pledges "earlier in the merit order". It had been released
with a costly pledge that it required. Another pledge's capacity "was taken by" an empty list, after its owner had lowered the resource.

## Cause

Each disposition had one fixed text, and each has several causes.

## Fix

The outcome does not log which step of the cap rule released a pledge. The reason now states what holds in every case, and mentions the
condition if the pledge has one. Evaluating the condition at the called amounts was not tried: a condition that is false there need not be why
the pledge was released. With no round to name, the other reason says that the pledge no longer fit its resource's limits.

## Tests

`ExplanationAccuracyTest.mentionsTheConditionOfASurplusPledgeThatIsCheaperThanACalledOne` and `explainsCapacityThatNoRoundTook`.
