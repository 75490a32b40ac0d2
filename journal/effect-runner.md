# Running effects, and reporting what they delivered

Every agent had to rewrite the same handling of the feed, and the examples forgot their schedule at a restart, because the cursor had passed it. Two processes of one agent both acted.

**The server lists what is active** (the runner now also [stores its schedule](runner-stored-schedule.md)). A schedule file beside the cursor would be a second state to keep consistent, and a replacement machine would lack it. The list filters the feed, with no new index, so it
costs the closing path nothing. Its price is a scan of the resource's history at each restart.

**A claim is made just before the start.** The first design claimed with the acknowledgement. A process that died in the hours before the window would then have blocked its partner, which is the case
that a pair exists for. A lease would also cover a death during the window, but a paused holder keeps driving the device after its lease expires, so a claim is final.

**A runner with an instance name checks the rules version first.** It used to acknowledge, and exit 5 s before the start when version 3 refused its claim. Delivering without a claim would let
both of a pair act, and declining would cancel every effect, so it fails before it has promised anything.

**A scheduled stand-down is a warning in the feed.** The runner read the time only with the effect, so a later order reached it as the notice, which an organization that is down cannot give.
Polling each pledge, as the OpenADR adapter does, costs a read for each effect and interval. A fourth kind of entry would need another option and row format.

**A correction names the version that it replaces.** Otherwise a delayed retry of the first report would undo it.

**An outage is no command of the log.** A withdrawal needs its home's answer, so one block cannot end all pledges atomically. The replica makes the ordinary calls, and reports each failure.

**The price is read without parsing the terms.** They include the condition, and an owner issues all of an outcome's effects in one block.
