# Planted bugs, a short test tier, and `core.legacy`

**Problem.** Sixty-six planted bugs were patches, and CI required that each still applied, so every move or rename in `core` broke it. The only suite took over 20 minutes of 32 cores.
The protocol with votes, which only rules versions 1 to 3 use, formed one cycle with the round's actor.

## Planted bugs

The options were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Patches with less context | They still name a file and a line's text |
| A marker comment in the source, and the replacement in a separate file | It follows a move, but the replacement names local variables, and only a run would notice a rename |
| An agent that rewrites bytecode | No trace in the source, but it names methods, and most bugs change one operand |
| **A constant of `Mutation`, tested where the bug would be** | Chosen. The compiler checks it, and one build serves all bugs. It costs a branch in about 50 source files |

A system property would have let anyone switch off `fsync` in a release. The active bug therefore comes from a service that only `checker` provides, and a release has no such jar. The field is static and final, so the compilers should fold each test; that was not measured.

Two patches were the same bug, which leaves 65. **Only 26 have been run since the conversion.** One was missed: `call-before-stand-down`. Its test paused an owner for 2 s, and the wait of 15 s for an overdue owner hides the bug for that long.
The patch had still applied, so CI had shown nothing. A pause of 18 s catches it.

## The short tier

`troth test --fast` took 183 s and 49 CPU minutes on 32 mostly idle cores, of which `core` has 60 s and `testkit` 39. Beside a load average of 130 it took 10 minutes. One list of excluded classes was simpler than a tag on each, and a new test is in the tier until someone lists it.

**A wrong guess:** that making version 6 the newest would leave version 5 as well tested as before. About 60 scenario classes ask for the newest rules, so they left the default version without a change to any of them. CI now runs them under both.

## `core.legacy`

Thirteen classes moved. Three of them also had logic that every version needs, which is now `DeliveryLimits`, `EarlyRequests` and `Activations`. The others read the round through `VotingRound`.
`LockPass` and `LockQueue` serve only versions 1 to 3 too, but stay in `core.escrow`: they share the capacity, the claims and the order of priority with the grants, so moving them would make a dozen internal classes public.
