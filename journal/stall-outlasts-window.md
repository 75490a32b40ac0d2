# An effect was logged as timely, but was readable only after its window

A model found it by reading the code, and the simulation confirmed it.

**Symptom.** Execution stalled on a majority of an owner's replicas from before the outcome until after the window. The feed then had the effect without `late`,
and neither its agent nor its dependents got a notice.

**Cause.** The outcome gets its block time when it is proposed, and the rules compare only that time with the window.

**Fix.** A replica that executes an effect after its window tells the others until when it had not signed that block. Once every quorum has such a member,
no certificate can have existed in time, and those replicas submit an ordinary decline (`OverdueEffectDecliner`). The agent gets `DECLINED`, the home
sends its `Notice`, and the audit shows the decline. The rules and the stored formats are unchanged. It applies to blocks of rules version 3, because an
earlier release would take the report for a signature.

**Rejected without a run.**

- Letting a later block record when a height was certified. An outage just after the certificate, or a slow leader alone, would then cancel an effect
  that was delivered. It also needs one more block after each effect.
- Logging the effect as `EXPIRED`. The audit, the console and released clients take that to mean "never issued".

**Cost.** One clock reading for each block with effects, and one comparison for each effect, which I did not time. The round is still half executed:
the fix only reports it.

**Tests.** `LongBlockTest.declinesAnEffectIfAStallOutlastsItsWindow` and `OverdueEffectTest`. Nine of their runs failed without the decline. The tests for
false notices failed when one report sufficed, when a restarted replica reported old blocks, and when a report trusted the local clock.

On real processes, a debugger held the executing thread. Both notices came when two or three replicas stalled until 2 s after the window, and three until 48 s after.
None came when any one replica stalled, or when all three resumed 3 s before its end.

**The promise check.** `PromiseCheckTest` then failed once on 2 cores with "is DECLINED without a request". That record is lost, but the round's window
ended 0.3 s after its deadline, and such a round can finalize if only its home has pledged. A model reproduced the message in two 70 s runs with paused
organizations. The nodes logged 21 declines: 17 were reported as unrequested, and a client had also requested the other 4. `check_declines` now accepts such a
decline unless a response or the bundle shows the effect certified more than 1 s, the clock tolerance, before the window's end. A decline could also land
between the recorder's final reads: one that a client injected there gave 8 false violations. The recorder now flushes the streams and repeats those reads, up
to 5 passes, until no decline was added meanwhile. The same injection then gave none.

**A false decline.** A report subtracted the time since the execution, by the monotonic clock, from a confirmed time. If that clock was a minute ahead at the
execution and then returned, the interval was negative, and the report a minute too late. With another replica stalled, a timely effect was declined in 1 of 3 simulated runs.
The interval is now the longer of the wall clock's and the boot clock's, and at least 0.

**Without that proof, nothing is declined.** A replica that is dead, or has restarted since the commit, may have signed in time; it could know only if it synced a record
before each signature. A stall after the signatures cannot be told from one after the agent's read. From rules version 4, the missing acknowledgement
[warns the dependents](silent-participants.md) in all of these cases, and before the start.

I kept the decline beside the warning. Rounds of version 3 have no warning, and a decline cancels the dependents, which silence may not: an agent can deliver without acknowledging.

## Why no rule covers every restart

A model reproduced it on real processes: all disks stalled in the outcome's sync, and the replicas restarted after the window. The effect had `late: false` and no notice.

Take any protocol, and a run without a stall in which an agent reads the effect in time. Let W be the last durable write at the owner before that read.

- In run A, the owner loses power just after the read, and the plant delivers without a response.
- In run B, W reaches the disk, but its sync does not return. The owner loses power at the same moment, and no agent has read anything.

Both restart after the window with equal disks, and no other organization has heard from them since W, because B's messages can be lost as A's are. So they log the same. A decline is false in A, and cancels the dependents of a plant that delivered. Its absence is this fault in B.
`declinesNothingIfAnOutageFollowsTheCertificate` is a run of the first kind, and `warnsTheDependentBeforeTheStartIfTheStalledReplicasRestartAfterTheWindow` has the result of the second.

A synced record before each signature only makes that record W. It would decide a stall of execution or of the outcome's sync, but not an equally likely stall of its own sync, and would add a sync to every effect. I did not build it.
A model that reviewed this argument added the protocols that await another organization's reply between W and the read. For those, run B is the one that loses the last reply, with the same result. Their effects would also depend on that link.
Only the agent can tell the runs apart, which is what its acknowledgement, the warning and `acknowledge_within` use.

### A notice from the home does not help

A later model tested the argument against rules at the home, which it had covered only by "no other organization has heard from them". It holds, because the home's input is the same in both runs.

| The home sends the notice at the window's end, if | In run A |
| --- | --- |
| The effect has no acknowledgement | Acknowledging is optional, and an outage can lose it. `declinesNothingIfAnOutageFollowsTheCertificate` has an agent that read its effect and sent none, so the notice would be false there |
| The owner has sent no `Applied` either | `Applied` leaves only after the certificate, as the agent's read does, and the power loss can fall between them |
| The restarted owner cannot prove a timely certificate | That is true in both runs, as their disks are equal |

Such a notice would also come too late to stop a plant. It could only change the record, to say that the dependents' condition was false and that `remaining_kw` was lower, where it may have been delivered in full.
The record already says what is known: the effect is not assured, and its dependents were warned before the start. A round that prefers a false decline to a missed one sets `acknowledge_within`.

## Exact rules of version 4

An effect that is issued after its window began is marked `late`. One that is due after its window has ended is logged as
`EXPIRED` and not issued, and the home treats it as declined.

Both go by block time, and a stall can delay the block's certificate past the window's end. From rules version 3, each replica that
executes an effect after its window reports that to the others. Once every quorum contains such a replica, no agent can have read the effect in time,
and they decline it. That is an ordinary decline, with an empty `subject` and the reason `its block was certified only after its window had ended`.
A replica reports no block that was committed before its process started, because it may have signed that block earlier.
