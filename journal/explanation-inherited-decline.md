# `explain` omitted a replacement's inherited decline

A model found it by reading the code.

**Symptom.** The home applies the decline of a replaced pledge to its replacement. Until the owner's second report arrived,
`troth audit explain` gave that replacement the effect state `UNKNOWN`, and no response.

**Cause and fix.** `EffectEvidence` applied a report only to the number that it names. It now follows the home's rule, at no cost.

**Test.** `ExplanationAccuracyTest.appliesTheDeclineOfAReplacedPledgeToItsReplacement` fails without the fix.
