# A restarted runner never stopped the device

**Found by** a model that tested the clients.

**Symptom.** After a restart without a cursor, or during an outage, an effect that had ended got neither `onStop` nor `onResume`. In the outage, an acknowledged effect did not start either.

**Cause.** The runner resumed only with a cursor, and only the organization had the schedule. The example agents even read their resource first, and exited after 30 s.

**Fix.** Every run resumes, and the [schedule is stored](runner-stored-schedule.md). With neither the file nor the organization, a single runner stops everything after 15 s. A pair cannot, because the partner may be delivering. The examples read the resource on the pledging thread. A replica of 0.3.0 cannot list active effects, so the runner ends there before it acknowledges anything.

**Tests.** The five `restart-` scenarios, each kill and file loss at each request, and `test_handles_effects_while_resource_cannot_be_read`.

**Cost.** See [the design](runner-stored-schedule.md#cost).
