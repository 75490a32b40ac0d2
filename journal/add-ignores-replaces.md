# `replica add --replaces` kept the old member

A model that tested the operator's tools found it. If the new replica had already joined, the command took itself for a repeat, exited with 0 and
removed nobody. The manual's next step deletes the old replica.

The two halves are now applied separately. An address that a remaining member has is refused. Another model found the opposite fault
in `replica remove`: a repeat after a timeout failed while the replica still voted. It now waits. Once the replica neither was a member
nor voted, the command succeeded only if the federation file or the cluster directory listed it, because it could not tell a mistyped id from a
completed removal. A replica that was added later is in neither, so its removal could not be repeated. The status now has `former_member_ids`, from the roster.
A first attempt read them from the key history, and the simulation showed that a damaged archive then failed every status request. A second sent them to every
caller, and the real command of release 0.2.0 refused the unknown field. So a request must ask for them.

`MembershipCommandTest.removesTheReplacedMemberAlthoughTheNewOneHasJoined` shows the first, and
`repeatedRemovalWaitsWhileTheFormerMemberVotes` the second. `repeatsTheRemovalOfAReplicaThatNoFileLists` fails without the new field. There is no cost.
