# `troth outage` declines the wrong organization's plant

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** `TROTH_ORGANIZATION=org-02 troth outage org-03:battery-1` declined the pledge of org-02's own `battery-1` for good, printed "Nothing remains in the window" and exited with 0. The tripped plant still counted.

**Cause.** The request has only a resource's name, and `OutageCommand` dropped the organization from the id, so the server could not notice.

**Fix.** The command resolves its argument with `resolveOwnName`, as `resource` and `token` do, which refuses an id of another organization.
A search for `Identifiers.getName` in the commands found no other request that is built from a user's id in that way.

**Cost.** None.

**Test.** `ControlRoomCommandTest.refusesAnOutageOfAnotherOrganizationsResource` failed without the fix.
