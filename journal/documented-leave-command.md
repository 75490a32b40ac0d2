# The manual's `organization leave` was refused

**Found by** a model that tested the federation's membership on real processes.

**Symptom.** After the page's set-up, the command said that it asks org-01 and that org-02 can only leave by itself. Without `TROTH_ORGANIZATION` it demanded `--organization`, although other commands take that from their id.

**Cause.** The example lacked `--organization`, its block had no label that a test runs, and the command did not name its id as its subject.

**Fix.** All three are corrected, and the refusal names the option. It costs nothing.

**Test.** `FederationMembershipTest` runs the block for an organization that is not the default.
