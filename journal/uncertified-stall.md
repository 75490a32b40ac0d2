# An organization that certified nothing was ready

A model that tested operations added a fourth member that never ran, and then killed one of the three. The other two were a Raft majority,
but too few to sign. Every request failed, yet both were ready, one led, and the gauges of overdue rounds were NaN. No critical alert fired.

Readiness allowed a lag of 256 blocks of any age, and a leader stops after 4. A replica is now not ready once a committed block has waited
for 5 s with none certified, and `TrothNoReadyReplica` is critical after 15 s. `StallTest.leaderThatGetsNoSignaturesIsNotReady` shows it.

The gauges stay NaN. Reading them from uncertified state would not help, since in that state the round may already be decided.
