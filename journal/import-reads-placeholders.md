# The import reads `NULL` and `-` as names

**Found by** a model that tested the clients on real processes.

**Symptom.** A database export had `NULL` for empty cells. The import exited with 0, and gave the resource the product `NULL`, so it counted toward no round, and the agent `NULL`, so its real agent got 403.

**Cause.** Such a placeholder is a valid name.

**Fix.** A zone, product or agent is refused if it is `null`, `none`, `nan` or `n.a.` in either case, or has no letter or digit. Reading it as an empty cell would be a guess. `NA` stays a name, because it is a plausible zone.

**Cost.** Such a name can be set only with `troth resource put` or the API.

**Test.** `ResourceSheetTest.refusesAPlaceholderForAnEmptyCell`.
