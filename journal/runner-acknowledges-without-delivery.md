# The runner acknowledged effects that nothing delivered

**Found by** a model that tested the clients.

**Symptom.** With `instance=agent@host-a`, both processes acknowledged and exited 5 s before the start. After `run` had ended, its reader still acknowledged for 10 s. An objection of over 1,024 characters ended every run with `TOO_LARGE`.

**Cause.** The server first saw the name in the claim. The reader checked its stop flag only between pages. Any refusal ended the run, and any `INVALID_ARGUMENT` reset the cursor.

**Fix.** The constructor checks the name. The flag precedes every request, callback and write. Reasons are cut to 1,024 UTF-16 code units, without splitting a surrogate pair. A refusal concerns only its entry, and only an error of the feed resets the cursor.

**Tests.** `EffectRunnerTest.refusesAnInvalidInstance` and `acknowledgesAndStoresNothingAfterRunHasEnded`, their counterparts in `test_runner.py`, and the scenario `long-objection`.

**Cost.** None.
