# The release contained the test tools

## Problem

`cli` depended on `testkit` for `bench`, `simulate` and the demo's grid data. So every production host had the simulation, the
fault injector and the history checker on its replica's class path, and `troth build` ran the load generator there.
The gain is less code in production, and hardly a smaller download: the tools' archive has 0.8 MB, and the release 94 MB.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How `cli` finds the commands | `ServiceLoader`, used only for the two names and for help. A placeholder reports a missing archive | A second main class: the launcher would have to parse `help bench` |
| Where the jars are | `lib/BUILD/testtools`, appended to the class path | Beside the other jars: they would change the caches' name and the order of the jars. One directory for all builds: an upgrade would load old tools against new classes |
| Where the grid data is | A module of its own | In `cli`: `testkit` needs the data, and the tests of `cli` need the fault injector of `testkit`, which is a cycle |

The JVM accepts a cache if jars are appended to the recorded class path. So `troth audit`, which records the commands' cache,
runs without the tools, and installing them needs no new recording.

## The training workload

`TrainingWorkload` replaces three runs of `bench steady` with 120 rounds and 4,800 pledges through the SDK, and repeats some
as JSON. A host that misses a deadline repeats the iteration with twice the period. The first version required status 200 for the JSON
requests, and failed on one busy core with 503.

Classes that each of six replicas loaded in `bench steady --grid --rate 200`, with `-XX:AOTMode=on`, which fails on an unusable cache:

| Training | From the cache | From jars |
| --- | --- | --- |
| The load generator, release 0.3.0 | 9,335 | 236 to 305 |
| `TrainingWorkload`, release 0.4.0 | 9,388 | 255 to 368 |

The rows are of different releases. Start-up time and the effect of the method profiles on warm-up were not measured.
