# `cross-check` accused an honest home of hiding declines

## Found

A model that tested the audit declined effects while 4,000 other rounds reached their deadline. Every notice arrived, and `cross-check`
reported dozens of missing ones. Logs are permanent, so that federation could never pass again.

## Cause

The audit required the notice in the block that logged the decline. A notice is timer work, and a block's timer work is bounded.

## Fix

The replay tells the audit which blocks left a due timer unfired. The notice must come no later than the first block that left none, and is
still in flight if the archive ends before such a block. Accepting any later notice would have been simpler, but a missing notice would then
always look as if it were in flight.

## Test

`DelayedNoticeTest` puts a decline behind 3,000 deadlines, and audits the logs before and after the notice.
`DeclineAuditTest.findsADeclineWithoutANotice` is unchanged. The cost is one number in memory for each block with a backlog.
