# An admin's stale put got 200 and changed nothing

A model that tested clearing found it. An admin read a capacity of 100 kW at version 1, and an agent lowered it to 10. The admin's put of
100 with `if_version=1` succeeded, and the capacity stayed 10.

**Cause.** Any stale put that equalled the ceiling counted as a retry of the put that had set it.

**Fix.** Refusing all of them would fail a real retry whose first response was lost, which the Python client's
`test_never_undoes_another_write` expects to succeed. So from rules version 3 a resource stores the version that the admin's last put
replaced. While an agent's limits are in force, only a put of the ceiling with that `if_version` is a retry. Any other gets `INVALID_STATE`.

**Test.** `CeilingTest.refusesAStalePutOfTheCeilingUnlessItRepeatsTheAdminsLastPut`.

**Cost.** One number in the resource's row and in an admin's event.

## A ceiling from earlier rules

Earlier rules did not record the version that an admin's put replaced, so it read as 0. A put of that ceiling with `if_version` 0, or without one,
still passed for a repeated creation.

**Fix.** The version is now absent for such a ceiling, and the put gets `INVALID_STATE`. It still succeeds if the resource has had only its creation and one agent's put.

**Test.** `OldCeilingTest` failed before.

**Cost.** A true repeat of such a creation gets 409 once an agent has put twice.
