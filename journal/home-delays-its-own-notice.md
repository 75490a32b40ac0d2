# The home withheld the notice of its own decline from its own plant

**Found by** a model that tested the core.

**How it showed.** A line of the home declined, and a plant of the home required it by name. An owner of standby was paused, and `CONDITION_LOST` took 15.1 s. At any other organization it took under 0.1 s.

**Cause.** An owner finds the losses that its own declines cause. The home was exempt, because its `Notice` crosses no link. With standby, that `Notice` can wait for other owners.

**Fix.** From rules version 5, the home is exempt only in a round without standby. There its `Notice` follows at once, and has the exact `remaining_kw`.

**Test.** `StandbyWaitTest.notifiesTheHomesOwnPlantOfALossThatNoCallCanRestore`.

**Cost.** In a round with standby, the home solves its own conditions once more in a block with a decline. The notice has a lower bound as `remaining_kw`, as at other owners.
