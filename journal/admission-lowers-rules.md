# An admission took new rounds back to the federation's first rules

**Found by** a model that tested upgrades on real processes.

**How it showed.** A federation that began with rules version 1 admitted an organization, which had not started yet. Every round with the default audience then opened with
version 1, which has no notices. A plant declined, and the plant that required it was told nothing.

**Cause.** A round takes the oldest version of its audience, an unheard member counts as the federation file's version, and the default audience had every member.

**Fix** (`MINIMUM_ROUND_VERSION`, blocks of rules version 5). The default audience omits each member that is not known to have version 4, which has the warnings. The round's first event and
the home's view list them in `omitted_organizations`, and `troth open` prints them with the reason. Omitting every unheard member would empty a new federation's audiences, and
assuming the newest version would send a newcomer messages that it rejects.

**An explicit audience** that names such a member gets 400, with the member's id. My first attempt was a retryable refusal, and I gave it up because 33 of 400 seeds of `RandomClosingTest`
opened old rounds in new blocks that way. The second is not retryable: the `troth` command would retry for 30 s and report an unknown result, although nothing was opened, and the member may need months to upgrade.
An option that a member lacks already got 400.

**Tests.** `MinimumRoundVersionTest`. An old round now reaches a block of version 5 only if it opened before the activation, or at an old home, so the tests do the same: `OldRoundTest`, `OldRoundRetryTest`,
`ConcurrentDeclineTest`, `ShortWindowTest` and `ClosingWorkload` open it while the home has version 4, and activate version 5 before any pledge. In the simulation's liveness probe, a home of version 5 leaves such a member out.
That member's own round still needs both streams between the two.

**Cost.** A member that still has version 3 takes no part in a round of a home with version 5. So every organization should have version 4 before any activates version 5.
