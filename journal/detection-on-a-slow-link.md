# An outage could take over 12 s to detect

**Found by** a model that compared the guarantees with those of release 0.4.0. They had come to say 13 s, and "each affected participant" for a silent home too.

**Cause.** Detection takes the probe interval of 8 s, the timeout of `rtt` + 1 s (at most 3 s), and 2 s for a failover. On a fast link that is 11 s. On a slow one it is up to 13 s from the last answered probe,
in both directions and in 0.4.0 too, whose tests had only fast links. The wording for a silent home was needlessly weak: every owner of a committed pledge probes the home, whether or not the target needs it.

**Fix.** From rules version 5, the interval is 4 s while the round trip exceeds 0.8 s (`ProbeSchedule`). A shorter timeout would have met the bound too, but a failover behind a slow link would then warn.

**Test.** `DetectionTimeTest` begins each outage just after an answer, at round trips from 60 ms to 2.8 s, in a round whose target does not need the home's plant.

**Cost.** Argued: twice the probes, only on links with such a round trip.
