# An upgrade turned a halt for retired keys into a permanent one

A model that tested the fixes to peer streams made release 0.2.0 halt with a header that two retired keys had signed. That
release served again after a restart. After the upgrade all three replicas halted at every start.

[The halt that survives a restart](rollback-halt-after-restart.md) reads `evidence/`, and recognized
[evidence of retired keys](retired-keys-halt.md) only by a suffix of its description, which older releases do not write.

Stored evidence now halts a replica only if a key of its present key set signed it. The suffix stays, because a checkpoint
can precede the rotation. I rejected ignoring all evidence of older releases: an organization that had really lost blocks
would then have served after an upgrade.

Cost: a few signature checks per stored cause at a start. An older release's evidence still halts a replica whose last
checkpoint precedes the rotation.

Tests: `RetiredKeysTest.servesWithAnOlderReleasesEvidenceThatOnlyRetiredKeysSigned`, which failed without the fix, and
`haltsForAnOlderReleasesEvidenceWithOneCurrentSigner`.
