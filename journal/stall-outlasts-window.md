# An effect is logged as timely, but is readable only after its window (open)

A model found it by reading the code, and the simulation confirmed it.

**Symptom.** Execution stalls on all of an owner's replicas from before the outcome until after the window. The feed then has the effect without `late`, and no notice.

**Cause.** The outcome gets its block time when it is proposed, and the rules compare only that time with the window.

**No fix was built.** The rules cannot know when a block becomes readable, so a fix needs a later input that records it.

**Test.** `LongBlockTest.issuesAnEffectWithoutANoticeIfAStallOutlastsItsWindow` is an expected failure.
