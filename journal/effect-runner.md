# Running effects, and reporting what they delivered

Every agent had to rewrite the same handling of the feed, and the examples forgot their schedule at a restart, because the cursor had passed it. Two processes of one agent both acted.

**The server lists what is active.** A schedule file beside the cursor would be a second state to keep consistent, and a replacement machine would lack it. The list filters the feed, with no new index, so it
costs the closing path nothing. Its price is a scan of the resource's history at each restart.

**A claim is made just before the start.** The first design claimed with the acknowledgement. A process that died in the hours before the window would then have blocked its partner, which is the case
that a pair exists for. A lease would also cover a death during the window, but a paused holder keeps driving the device after its lease expires, so a claim is final.

**A correction names the version that it replaces.** Otherwise a delayed retry of the first report would undo it.

**An outage is no command of the log.** A withdrawal needs its home's answer, so one block cannot end all pledges atomically. The replica makes the ordinary calls, and reports each failure.

**The price is read without parsing the terms.** They include the condition, and an owner issues all of an outcome's effects in one block.
