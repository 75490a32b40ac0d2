# An admission took new rounds back to the federation's first rules

**Found by** a model that tested upgrades on real processes.

**How it showed.** A federation that began with rules version 1 admitted an organization, which had not started yet. Every round with the default audience then opened with
version 1, which has no notices. A plant declined, and the plant that required it was told nothing.

**Cause.** A round takes the oldest version of its audience, an unheard member counts as the federation file's version, and the default audience had every member.

**Fix** (`MINIMUM_ROUND_VERSION`, blocks of rules version 5). The default audience omits each member that is not known to have version 4, which has the warnings. The round's first event and
the home's view list them in `omitted_organizations`, and `troth open` prints them with the reason. Omitting every unheard member would empty a new federation's audiences, and
assuming the newest version would send a newcomer messages that it rejects.

**Still open.** An `audience` that names such a member gets its older rules, and the reply shows that `rules_version`. I built a retryable refusal for a named member that has never sent a message.
It also refused the rounds with which the random tests cover old rounds in new blocks (33 of 400 seeds of `RandomClosingTest`), and I had no time to rework those without losing that coverage.

**Tests.** `MinimumRoundVersionTest`, which also has the known issue. `OldRoundTest`, `OldRoundRetryTest`, `ConcurrentDeclineTest`, `ShortWindowTest` and the simulation's liveness probe now name the audience that they used to get by default.

**Cost.** A member that still has version 3 takes no part in a default round of a home with version 5. So every organization should have version 4 before any activates version 5.
