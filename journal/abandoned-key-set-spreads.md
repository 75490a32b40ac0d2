# A lost host spread a key set that a site recovery had abandoned

**Found by** a model that tested the operator's tools, by reading. The simulation confirmed it.

**Symptom.** The lost pair had changed the key set in blocks that no peer had seen. After the site's recovery one of them started again for 10 s. The group served on, but its next replacement never completed:
the new member was in the certified key set, and never became a voter.

**Cause.** Heartbeats carry the sender's key set, and the highest epoch wins. The leader wrote the abandoned set of epoch 1 into the Raft log, and then ignored the real epoch 1.

**Fix.** A heartbeat also has the sender's Raft term, which a site recovery raises by 2^20. A replica ignores the member list of a sender that has missed such a jump.
A sender without a term may hold a restored backup. Only a replica that is itself recovering accepts its list, because the group may have to continue from that backup.

**Not excluded.** A restored backup gets the group's term shortly before it halts. By the code, it could send or record such a key set in that moment. Two scenarios of the simulation did not show it.
A host with release 0.4.0 sends no term. The direction for both: order member lists by the count of site recoveries and then by epoch, and store that count with each. That was not built.

**Tests.** `SiteRecoveryTest.ignoresTheKeySetOfALostHostThatStartsAgain` and `ignoresTheKeySetOfAnAbandonedBackup`.

**Cost.** Up to 5 bytes in a heartbeat.
