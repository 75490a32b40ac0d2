# The audit showed effects that were never issued as executed

## Found

A model that tested the audit paused an organization past a delivery window. `explain` gave a deferred pledge that had lost its condition the
same row as a dispatched one. In a version 1 round, an upgraded participant's expired effect appeared as logged, and `cross-check` counted it.

## Cause

Both tools took a commitment for an effect. `explain` ignored notices and activations, and `cross-check` counted every commitment that was
not a violation.

## Fix

- `cross-check` counts only issued effects, and lists the others with their cause. Of the 17 effects that it counted in the version 2
  fixture, 3 had never been issued.
- `explain` gives each committed pledge an `effect_state` and `condition_lost`, and the round its `remaining_kw`.

A bundle has no event for an issued effect, so `EffectEvidence` derives it from the order of the owner's messages. An expiry in a version 1
round may have no message at all. It follows from the time in `Applied` and the rules version of the owner's header that certifies it. That header
can be of a later block than the message, so the expiry is certain only if the two times are equal. The first version also called such an effect
declined if its owner ran version 3, which reports it so. The run on real processes showed that, and it is now named as expired.

The state is `UNKNOWN` where the bundle cannot decide: with a later header, for a deferred effect of a version 1 round, whose activation has no answer, and for an
effect that a version 3 owner may have withheld because of its own declines.

## Rules version 4

That last case gave `UNKNOWN` for 138 of 13,212 committed pledges in a later test, or so we infer: its logs were not kept, and it is the only case that needs
no old round or ended window. No inference removes it. An owner declines one pledge, applies the outcome, and declines a second that has a condition. Whether it issued or withheld the
second effect, it sent the same three messages.

| Option | Result |
| --- | --- |
| Repeat the owner's evaluation in `explain` | A second copy of the rule, and it needs the order of declines that the owner reports only later |
| Report a withheld effect as declined | Changes what agents and the home see, for the sake of an audit |
| `Applied` and `Activated` list the unissued effects | Chosen. The list is almost always empty, and then costs no byte |

The history checker compares the list with the owner's log. The simulation explains every sampled bundle, and fails on `UNKNOWN` in a version 4 round or on a state that
the owner's log contradicts. In 200 seeds, that covered 1,444 issued and 10 unissued effects; 2 were unknown, both in older rounds.

## Test

`ExplanationAccuracyTest.statesWhichEffectsWereIssued` compares both tools with the owners' logs in ten scripted histories, which cover each
rules version and mixed ones. No random histories were run.

## Cost

The CSV has two more columns at its end, the text one more, and the last line of `cross-check` one more number.
