# A replica that was added again got its retired key

A model that tested the operator's tools found it. `rotate-key` left `member.json` alone, and `replica add` takes the key from there. The
replica signed from memory until its next restart, and then could not.

A rotation now rewrites the file, and `replica add` refuses a directory whose private keys do not include the listed one.
`MembershipCommandTest.neverAddsAReplicaWithAKeyThatItHasRetired` shows both. There is no cost.

The admin's copy of the directory has no private keys and is not rewritten, so it can still add the retired key. Only the
organization's key history could expose that, and the status does not carry it.
