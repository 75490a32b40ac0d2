# Retiring an organization

**Problem.** If a home never returned, its participants kept its rounds open and their holds in place for ever. A lost participant
kept rounds from settling, held new rounds on its rules version, and made every peer's outbox grow.

A participant that hears nothing cannot tell whether the home is gone, or has finalized the round and is cut off. Asking the others
does not settle it, because the home may have told only its own plants.

| Option | Verdict |
| --- | --- |
| Release the hold after a timeout | Counts the capacity toward two finalized rounds. The model finds that (`ABANDONED_HOLD_RELEASED`, `ABANDONED_GRANT_RELEASED`) |
| Release it when the window has ended | Useless: a hold restricts only its own window, and the energy must stay consumed |
| Let the others vote the round aborted | Overrules an outcome that may be certified |
| Forward the outcome from a member that has it | An `Outcome` lists only its receiver's pledges, so that member cannot say what another must do |
| Import the home's messages from its backup | Needs a second path for slices, with the fork checks of the first. Not built |
| **Each admin retires the organization** | People can know what no replica can. Its rounds become `ABANDONED`, which is no outcome, and their holds stay consumed |

## Design

- Every step is a message of the organization to itself. It therefore has an ordinary receipt, which clients verify and a participant's
  bundle includes, so one replica cannot invent an abandonment.
- An admission has such a receipt too, from which a running client learns the new keys. The offline audit still takes keys only from the
  federation file, because otherwise the audited organization could invent its peers.
- The stream to a retired organization ends with `CLOSE`, on which that one retires the sender. Without it, a home that was wrongly retired
  never tells the dependents of an abandoned pledge (`CLOSE_NOT_SENT`).
- Members retire at different times, and one may have the outcome that another lacks. The round is then half-executed. The one that
  abandons tells the audience, whose effects get the warning `PARTLY_ABANDONED`.

## What stays open

**A partly delivered outcome.** A member without the outcome issues no effect, and reports `ABANDONED` while another reports the outcome.
The effects that name its pledges [get a notice](partly-delivered-outcome.md), and the others a warning.

**A decline after the retirement.** An acknowledged effect of a retired owner stands. If that owner still runs and declines it, the home no longer reads
the report, so the dependents get no notice and no warning, and `assured_kw` stays. To the others this is a plant that fails without declining. The owner could tell the audience itself,
but they retire it too. The home could withdraw its assurance at the retirement, which would warn in time, and wrongly whenever the plant delivers. That needs an index of the settled rounds
whose windows have not ended, and is not built. For the same reason, a settled round declines no unacknowledged effect of a retired owner. Its warning stays instead.

## Testing

The seeded tests, the simulation and the model all retire an organization that keeps running. A stopped one would hide what it decided.

| Check | Finding |
| --- | --- |
| Spin, `retired-home` and `retired-owner`: 116,901 and 205,515 states | No violation. Five planted bugs are caught |
| 400 simulated seeds in both profiles, with the probe in each and a cross-log audit in half | No failure, with 2,098 abandoned pledges. Both planted bugs fail seed 5 |
| Faults planted in the audit's input | It had no check for an abandonment without a retirement, or for one that released its hold. It has both now |
| The simulation's check of explanations | It assumed that a settled round of version 4 knows whether each effect was issued. A home that has retired the owner cannot know. The exception first covered every pledge of that owner, and now only those that it had not reported |
| Processes: two organizations of 0.4.0 and two of 0.3.0. One retires a home of 0.3.0, which returns, finalizes its round, and is upgraded | No replica logged a refused message or a conflict, and the hold stayed consumed. The member of 0.3.0 got its effect and no warning, because its rules have none |
| A participant's bundle | It can hold an outcome that arrived after the retirement and was ignored. Only the `Abandoned` message shows that |

The simulation has no `leave`, which would have to wait for the workload's last window. `RetirementTest` and `FederationMembershipTest` cover it.
