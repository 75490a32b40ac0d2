# The runner's device follows a stored schedule

A model that tested the clients found nine ways in which `EffectRunner` left a device running, started a cancelled effect, or promised an effect that nothing delivered. Each showed in Java and in Python:
[errors](runner-errors-stop-timers.md), [restarts](runner-restart-leaves-device-running.md), [acknowledgements](runner-acknowledges-without-delivery.md) and [cancellations](runner-starts-cancelled-effect.md).
A model that read the code added [the local clock](runner-declines-by-local-clock.md). They have one cause: the schedule was a by-product of a chain of blocking requests, and lived only as long as that chain.
This file has the design that replaces it, and reverses the decision against a schedule file in [effect-runner.md](effect-runner.md).

## Design

| Part | Java | Python | Job |
| --- | --- | --- | --- |
| State | `ScheduleState` | `_schedule_state.py` | Cursor, entries, owed stops and last warnings, in one text format |
| Timers | `EffectSchedule` | `_schedule.py` | Calls the device. Sends no request, and holds no lock during a write |
| Reader | `EffectReader` | `_reader.py` | Sends every request, and only edits the state |

An entry is `PENDING` from its page on, and is stored so before it is acknowledged. It becomes `SCHEDULED`, by way of `UNCLAIMED` in a pair, or `CLAIMED_ELSEWHERE`. Its end makes it `ENDED` or `MISSED`, and a
cancellation that needs an answer makes it `DECLINING`. The reader takes due entries for at most 1 s, live ones first, and then reads the feed again. A failure postpones only its entry.

## Decisions

- **One file.** A second file could disagree with the cursor. The cursor is the first line, so a file of 0.4.0 is a valid file with an empty schedule. 0.4.0 takes a longer file for corrupt, and reads the feed from its start.
- **A failed write deletes the file.** Keeping it was the first idea, but an outdated schedule starts a cancelled effect after a restart in an outage. Without a file, that restart stops the device.
- **A stored start waits 5 s for the organization.** 2 s was proposed. A cold JVM and one dead replica can take longer, and starting a cancelled effect is worse than starting late after a restart.
- **The list of active effects cancels nothing.** An entry that it lacks is stopped, and its pledge is read. One replica with a wrong clock would otherwise erase an acknowledged effect, behind the cursor.
- **A lost claim stays in the schedule.** Both instances may drive one device, so `onResume` must list the effect. The loser's `onStop` at the end also stops a plant whose claimant has died.
- **The runner's own warning is `HOME_UNREACHABLE`.** Its meaning, that no notice can arrive, is the same, and released agents already handle it. A new value would have been one that no server sends. The feed's last warning is stored, because
  `CLEARED` after the outage would hide one that still applies.
- **A callback's exception is thrown late.** Ending `run` at once leaves other effects running. Swallowing it would break programs that expect it.
- **`run` does not join the reader.** That could block an interrupt for a request's timeout, 40 s. Every request, callback and write checks a flag instead. An acknowledgement that is already on its way equals one just before a kill.
- **An acknowledgement with an unknown result starts nothing.** The effect may be declined. If the acknowledgement did arrive and the link stays down, only the runner's own warning shows the missing delivery.

## Tests

18 files in `client/src/test/resources/runner-scenarios` run in `RunnerScenarioTest` and `test_runner_scenarios.py`. Both must give the same callbacks at the same seconds. Each file is repeated with each of 12 faults at each request,
under the invariants in that directory's README. The expected events were recorded from the Python runner and reviewed by a model; the Java runner matched them at its first run.
The sweep's one failure was a fault of a scenario, whose failing starts hit another effect after a restart.
Of five bugs planted in Python, the sweep found two and the expected events two. The fifth, an entry that outlives its decline, led to the scenario `declines`, in which the sweep finds it.

## Cost

Argued, not measured: a write and two syncs for each change of the schedule or the cursor, where Java synced nothing. A status and a pledge read after each window, and a pledge read before each claim.
A process with an expired token stays alive until its last window ends, so its supervisor restarts it later. A decline for a failed start can wait up to 10 s for the open long poll.

## What stays open

The home does not learn that a claimant has died, or that a pair cannot reach a healthy organization. No runner can report that; it needs acknowledgements that expire.
