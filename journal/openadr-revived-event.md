# A late effect revived the id of an ended event

A model that tested the clients showed it.

A late effect overlapped both an ended event and the active one. The three became one event under the ended id, and the active event
was cancelled. A controller that treats a completed id as final then delivers nothing.

`EventSchedule` now leaves out a chain that had ended when the late effect's round was decided. Only past intervals lose power by
that. The decision's time is another organization's, so the chain must also have ended by our own. Remembering ended ids in the
state file would cover an effect that is issued long after its decision too, but ids must derive from the log.

`VenSessionTest.neverRevivesAnEndedEventForALateEffect` shows it. The cost is one sort for each late effect that overlaps an ended one.
