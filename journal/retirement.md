# Retiring an organization

A participant that hears nothing from a home cannot tell whether the home is gone, or has finalized the round and is cut off.
So no timeout or vote may release a hold or report `ABORTED`. Each admin retires the organization instead. Its rounds become
`ABANDONED`, which is no outcome, and their holds stay consumed.

Every step is a message of the organization to itself. It therefore has an ordinary receipt, which clients verify, and one
replica cannot invent an abandonment. An admission has such a receipt too, from which a running client learns the new keys.

Members retire at different times, and one may have the outcome that another lacks. The one that abandons tells the round's
audience, whose effects get the warning `PARTLY_ABANDONED`. Outcomes are not forwarded, or imported from the lost home's backup.

`RandomRetirementTest` retires an organization that keeps running, so the history checker sees what it really decided.
