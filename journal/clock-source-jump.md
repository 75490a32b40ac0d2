# A jump of the leader's clock source moved block time

Two models found this independently, one that tested replication and one that checked client histories. They moved the leader's wall
and monotonic clocks forward together, as a faulty counter or hypervisor does. With all three replicas up, the next block was an hour
ahead. Open rounds aborted, and no correction could bring block time back.

## Cause

`GroupClock` trusted the local monotonic clock without limit. The jump made every sample look old, and with no samples the clock
returned its last result plus the monotonic time since.

## Fix

A block now takes `getConfirmedTimeMillis`, which is empty unless a majority agreed with the time during the last second, by both
local clocks. A jump ends that second at once, the leader samples again, and the majority's clocks pull its estimate back.
`ClockFaultTest` jumps by 3 s, 8 s and an hour, and each case fails without the fix.

With 2 of 3 running, the group now waits after such a jump, until the third replica starts or the wall clock is corrected.

## Options that were rejected (by reasoning)

| Option | Weakness |
| --- | --- |
| A follower refuses a block that is ahead of its clock | With 2 of 3, the leader has the longer log, wins the next election and commits the block then |
| With 2 of 3, take the earlier clock | "A jumped forward" and "B stood still" give the same samples. In the second case the earlier clock accepts late pledges |
| A starting replica adopts another's estimate, as it used to | It would then confirm the estimate that it had copied. It now uses that only to report its own skew |

## Cost

The leader samples four times a second instead of once. The first block after a pause of over a second waits for one round trip. A jump
below 1 s, or below 2 s if it falls inside a sample's round trip, can still reach a block. [Clocks that freeze](frozen-leader-clocks.md) are not covered.
