# Three ways in which a round expires needlessly

Models that tested the clearing fixes suspected these from the code. They remain in rules version 3. The tests show that [rules version 4](level-triggered-closing.md) has none of them.
The round aborts for everyone, so nothing is half executed.

| Cause | Test |
| --- | --- |
| A window ends within 8 s of the deadline, and an unneeded pledge requires a silent organization. The round expires, although an unconditional pledge meets the target | `AvoidableOutcomeTest.finalizesAShortRoundWhoseUnneededPledgeRequiresASilentOrganization` |
| Blocks that are over 1 s apart count as outages of the home, and each restarts the wait for a missing vote | `AvoidableOutcomeTest.endsGraceAlthoughEveryBlockFollowsAGap` |
| A round that could finalize starts another attempt to reassign a lock, and a needed organization fails meanwhile | `EarlyRequestTest.selectsASiblingWithinTheFirstAttempt` |

## Rejected without a run

Each of these would replace an abort with a worse result in some other history.

| Case | Change | Why not |
| --- | --- | --- |
| Short window | Finalize and defer the dependent effect | If the silent organization returns just before the window's end, its effect is issued and the deferred one expires |
| Slow blocks | Limit how often grace restarts | A home that slow may have the vote in its own queue, and would leave out a pledge that voted in time |
| Reassignment | Fall back to the first attempt's votes | They are stale by then, so the target would rest on an organization that is known to be silent |
