# The history checker accepted an unreported unreachable home

A model that read the checks found that the checker compared each `home_reachability_changed` with the owner's probes, but required none. An owner that warned late or never passed.

`HomeReachabilityChecker` now requires the event for each unended round with a committed pledge, once a probe has waited for over 5 s, or none has followed the last for the longest permitted interval.
It must be missing in three scans, which are at least 1 s apart.

The planted bug `closing/home-reported-late` delays the event by 30 s. The checker reports it in 12 of the first 40 seeds of `ContingencyWorkload`, which `RandomContingencyTest` runs.

The first version rejected seed 17 of `RandomRetirementTest`. An owner applied the outcome of a home from which a retirement had disconnected it, and warned 3.5 s later. A probe of a retired home is in no stream, so the checker
saw none, and allowed no timeout. It now allows five more scans for such a home.

The checker sees only blocks, so it misses an owner that logs fewer than three during the outage. It does not cover an owner that has only uncalled standby.
