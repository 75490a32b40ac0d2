# The fault injector skipped a leader's clock step beside a dead member

A model that reviewed the tests found this. `inject_faults.py` had once stepped two clocks for one fault: the leader handed over at once, and
its successor's injector then took itself for the target. The repair turned the step into a pause whenever any member was silent, which
also removed a case that the guarantees cover.

An injector now steps its clock only if its replica also led a second before the fault was due, which a successor did not. A silent member no
longer matters. I checked both cases with the statuses and the clock replaced by stubs. I did not run the injector itself, because it sets the
host's clock. `ClockFaultTest` has the case in the simulation.
