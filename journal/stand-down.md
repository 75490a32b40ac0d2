# Standing a round down

An operator could not end a dispatch when the need had passed, nor stop the other plants when too little remained to be useful.

**A stand-down is a decline by each owner, at a time.** A new kind of notice would be ignored by agents of 0.3.0, and a `DECLINED` notice sent at once would stop them
too early. So the order travels at once, and each owner declines on its own timer. A partition between the order and its time then changes nothing.

**OpenADR controllers learn of it in advance,** because they poll, and a cancellation would be late by a polling interval. The event keeps its id and window, and its tail becomes an interval of 0 kW.

**Automatic stand-downs stop 30 s before the start.** A later one can reach some plants and not others. That leaves 66 of the [sweep's](standby.md#the-sweep) 146 half-executed
runs after a decline.

**`acknowledge_within` moves the last message, and does not remove it.** We expected that with `required_kw` no outage could half-execute a round, and the sweep refuted that. The
option repairs all 21 runs in which an outcome was lost. It breaks 24 others, in which an owner has its effect and is then cut off or paused: the home stands the others down,
and the sweep counts that plant as acting alone. It also delivers 54 fewer rounds. So it is no default. It suits a round with standby, which then replaces the silent plant.
