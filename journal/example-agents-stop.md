# The example agents stopped pledging or reading effects

**Found by** a model that tested the clients. A lowered capacity, a long corrupt cursor file, more than 5,000 open
windows, or one ended effect from a home outside the federation file was enough.

**Cause.** They read the capacity once, reset the cursor only on `INVALID_ARGUMENT`, let each `OVERLOADED` pledge hold a
thread for 30 s, and did not handle a failed verification.

**Fix.** They read the capacity before each pledge, validate the stored cursor, serve the newest round first with a
timeout of 3 s, and log an ended effect that they cannot verify.

**Test.** `AgentRecoveryTest`, `test_example_agent.py`.

**Cost.** One read for each attempt. An unverifiable ended effect is not declined.
