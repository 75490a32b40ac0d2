# What each release changed

The [changelog](../CHANGELOG.md) has the changes that require an action. These are the others.

## 0.4.0

### Rules version 4

- `troth organization leave` and `retire` [end a membership](../docs/operations.md#leave-or-retire-a-lost-organization). Running clients learn the keys of a member that is admitted under rules version 4.
- Rounds close with [grants and probes](../docs/protocol.md#closing). An owner grants kW, and the home selects among a resource's shared pledges by price.
  No round precommits, so none finalizes on stale answers, and a small pledge no longer aborts a round that its sibling would carry.
- A home solves the rounds of a [common deadline](../docs/protocol.md#closing) ahead of it. A round whose last firm pledge meets its target needs no further round trip.
- One block decides up to 3,000 rounds of a common deadline. A home's chain of contended rounds resolves in parallel, in which a wrong prediction can favor the later round.
- A round takes 1,000,000 pledges, and one of over 20,000 is solved while blocks continue.
- The cap rule finds an exact fit among thousands of indivisible pledges, also with conditions.
- [Overload](../docs/limits.md#overload) waits at the sender, and tokens take turns. Idle long polls no longer block reads, and many readers of the round feed get their updates in batches.
- One subject cannot take the last of an organization's memory for pledges, which `pledge_memory_gib` now sets, with that for resources. A committed window takes a sixth of the memory, and resources can be deleted. A home with free memory admits four times as many pledges in flight.
- [`troth history`](../docs/audit.md#search-the-history) searches a log and reports a month. `backup create --follow` and `audit export --participant` allow an audit without the home.
- The release has configurations for [HAProxy and nginx](../docs/deployment.md#load-balancers).
- The OpenADR adapter logs the answers of one request concurrently.
- An empty, corrupt or restored replica [installs the live state](../docs/architecture.md#state-transfer), votes, and copies the history afterwards.
  `complete_copy_count`, `troth_missing_copies` and an alert show a group with fewer copies than members.
- Participants are warned of an unacknowledged effect or an unreachable home. Rounds show `assured_kw`. The effect feed has `warnings` with
  `include_warnings=true`; the clients, the command, the console, `audit explain`, the metrics and two alerts show them too.
- Agents report `delivered_kwh` (`troth report`), effects carry their price, and `troth outage` declines everything that a resource has in a window.
- `EffectRunner` in both clients starts and stops a device, resumes from `GET /v1/effects?active=true`, and lets one process of a redundant pair act.
- [Standby, stand-downs and hard limits](../docs/standby.md): `standby_kw` replaces a plant that declines or is silent, `troth end` and `required_kw` stop every plant, `acknowledge_within` turns silence
  into a decline, and `max_kw`, `max_price_per_mwh` and `zones` bound what a round buys.
- Any operator of the home can cancel or end a round. Views and bundles show who opened, cancelled or ended it, and each decline's reason.
- A stopped or full member no longer makes a home refuse rounds, and announcements cannot exhaust a small heap.
- One agent's large pledges no longer block the other agents of its organization.
- An energy budget can be lowered by all declined energy.
- A commit takes one sync, not two, in a log layout that 0.3.0 cannot read.
- `audit explain` knows the state of every effect of a settled round.

### Added

- `troth token list` and `GET /v1/tokens`. A token can have `expires_at` (`--expires`).
- The Java SDK runs on Java 21. A release has its Maven repository and the `.proto` files under `sdk`.
- A leader that gets `SIGTERM` transfers leadership before it exits, within 1 s.
- `troth simulate faults` and `troth bench soak` measure what the faults of one machine cost.
- [Site recovery](../docs/site-recovery.md): encrypted key backups, and `troth replica recover-site`, which continues from one survivor unless a peer has seen more.
  `declare-disk-intact --whole-group` covers every running replica that has kept its disk.
- [History storage](../docs/history-storage.md) moves full archive segments to directories or S3 buckets. Metrics and alerts cover it, and disk space.

### Fixes

- Damage to a rewritten Raft log is reported even if a crash interrupted the rewrite.
- A scrub syncs the Raft directory, so a later power loss cannot restore a retired segment that the scrub skipped.
- Logging never blocks a replica, and a halting replica stops sending first. An identical warning appears once a minute.
- A restored replica no longer runs out of heap. A block that is damaged on every replica is rebuilt from a Raft log.
- A peer with retired keys suspends only its own stream. A member whose TLS certificate seems expired must prove its signing key.
- Commands follow a configuration file's symbolic link, and keep its owner and mode. They work as another user than the replica,
  honor `HOME`, and a replica starts with a read-only temporary directory.
- Replicas, clients and commands use every address of a host name.
- The OpenADR adapter reads its answers back from the log, so an `optOut` declines its effects after a lost or old state file too.
  It keeps an event when another client declines an overlapping effect that it could not verify.
- The console cannot decline another pledge than the chosen one. Its lists agree with its pages, and it shows the free power of a window.
- An import rounds floating-point residue, and writes nothing if its rows together exceed the quota.
- `troth bench --dir` reports no false violations beside other traffic. `updates` and `effects` print their cursor after an error too.
- The example agents withdraw a pledge whose offer falls to 0.
- A stream gets a second route within about 300 ms if one machine's links to its peers are too narrow for it. That took over 2 s.

## 0.3.0

### Rules version 3

- Early requests no longer abort a round beside free capacity.
- A round with another organization's pledge keeps the last 5 s of its window for its outcome to arrive, also after a precommit, and defers no effect in the 1.5 s before that.
- A lock that the outcome would not use goes to the pledge that it excluded.
- A pledge for which the home has no memory gets a retryable 429, and so does a round for which a member of its audience has none.
- A pledge that reaches the home while a long block executes gets the block time of its arrival.
- The home applies the decline of a replaced pledge to its replacement at once. Energy that is declined after its pruning does not prevent a lower budget.
- A decline is recorded while a pledge, a withdrawal or a replacement is pending. An owner withholds an effect that rests on its own decline,
  or gives it `CONDITION_LOST` without waiting for the home. That notice's `remaining_kw` is an upper bound.
- Replicas decline an effect that a stall kept them from certifying until its window had ended, so its agent and its dependents get notices.
- An expired effect of a version 1 round is reported to the home, as `DECLINED`. That home activates no effect that rests on a declined pledge.
- Stale answers cannot finalize a round after repeated confirmations. Neither a deferred effect nor a precommitted round's refresh waits for an unrelated organization.
- A capped round keeps its merit order after the home's outage, finds more exact fits, and does not expire because of its cap.
- A certified reason does not count `UNCONFIRMED` pledges.
- Votes are spread over blocks, so that no batch blocks a stream. Commands on large decided rounds, except declines, can get 429.
- Many rounds with one deadline do not hold up other rounds' timers, and one subject cannot fill its home's limit of rounds.
- A condition on a pledge whose replacement was withdrawn gets 400. A revoked token admits no organization.
- An admin's stale put gets 409, unless it repeats the last one. An unchanged budget causes no refusal, and disjoint windows compete for locks only if energy is scarce.
- A pledge has `other_product` if its resource's product was not the round's.

### Other fixes

- **Storage.** A failed sync of a Raft log, an archive or a backup loses nothing. A cut or unfilled log counts as a lost disk, and so does a damaged last record, for which each commit takes a second sync. Repairs
  are read back from the device, and survive a restart. Blocks of any size can be backed up and repaired. Backup runs may overlap.
  Neither a Raft snapshot nor the removal of a member leaves certified blocks on one disk. A damaged Raft record, `owner.json` or start-up cache no longer stops a replica.
  A block whose last certificate is damaged is certified again from a Raft log. A disk error while clearing a disk declaration halts the replica.
- **Time.** A jump or drift of one replica's clocks, or a suspension, neither moves block time nor extends a token's lease.
  Each block's time rests on a majority's clocks, sampled after its inputs arrived, which adds one round trip inside the organization. A stale read is at most 5 s old, also after a pause.
- **Memory.** Polls, repeated opens, acknowledgements and idle connections no longer crash a replica. A data directory that crashed 0.2.0 for these causes opens.
- **Availability.** A leader with a stalled store hands over, and a replica that makes no progress is not ready. Elections, catch-up and
  streams work over narrow and distant links. Organizations that run this release find a peer that has replaced all of its replicas.
  A leader whose link is saturated hands over. A lagging member is not ready, and does not confirm a key set. A replica that missed the return of removed members rejoins.
  A new member receives the log before it votes. A home with slow disks or distant replicas ends its grace periods.
  A relayed stream does not stop after its relay has lost the sender.
- **Forks.** Reinstalled replicas cannot begin a second history. Retired keys alone cannot halt an organization, and a halt for lost blocks survives a restart.
  A second history is also detected across key rotations, and at an equal message count.
- **Operations.** `token create`, `replica remove` and an interrupted `backup restore` can be repeated. `GET /v1/federation` has the current CAs, and `cluster` commands fall back to `TROTH_TOKEN`.
  A metric and an alert announce the expiry of a certificate. Agent grants that 0.1.0 did not store are restored.
  A replica refuses a TLS certificate that has expired by both its own clock and its last certified block, whatever time the other members report.
- **API.** HTTP/1.0 is served, except for bundles, and the health routes accept `OPTIONS`. 414 and 431 have the API's error form. Weeks, fractions of an hour and leap seconds are accepted.
  gRPC refuses an oversized condition before parsing it. `GetPledge` takes `with_product`, and `GetRound` takes `pending`.
- **Clients.** A withdrawal never gets an earlier state of its pledge. Both clients verify more responses, and leave dead or paused
  replicas. One pledge or one paused home does not hold up a stream. A Java read whose response is still arriving outlasts the timeout, so backups
  and exports finish on narrow links. Commands that 0.1.0 replicas cannot serve say so. A race could put the Java SDK's token in a DEBUG log.
  The Java SDK fails over as quickly after its builder's token is revoked. The example agents follow their resource's current product, schedule and
  energy budgets, replace a pledge when those change, and do not schedule an effect whose condition is lost. An import does not take a price or an undecodable title for the capacity.
- **OpenADR.** The adapter asks until an answer is logged, stores an `optOut`, also one whose number its state file lacks, follows changed settings, withholds an effect of another
  product than its controller's, and uses the replicas' time. After a lost state file it also cancels a chain's earlier ids.
  An old state file hides no change. It declines what it cannot deliver: a withheld effect that is due or blocks another, and a reused id that the controller ignores.
  After a lost state file, an `optOut` declines the effects that its version certainly had, and the controller is asked again about the others.
  The adapter also cancels an event that it may have sent with a now withheld effect, or while a home was unknown.
  A deferred effect, or a decline under rules version 1, gives an event an id such as `~1`, and an event can have an interval of 0 kW.
- **Audit.** `cross-check` finds a substituted archive and accepts delayed notices. `explain` shows which effects were issued or cancelled, and a replacement's inherited decline, and its JSON and CSV have `complete_before`.
- **Console.** A double-click cannot decline another pledge, pending pledges are listed, and false statements are corrected.

## 0.2.0

- A round precommits, finalizes without a precommit, or activates only on recent answers, and is `settled` only when every effect is issued or cancelled.
- Away from its home, a round has `pledged_by`: the one organization that its totals cover.
- `shared_kw` omits shared pledges that can no longer fit.
- The OpenADR adapter cancels an effect that loses its condition, also after its state file is lost.
- Replicas refuse a removed replica's TLS certificate, and a damaged name index is rebuilt.
- Status, metrics and the console show releases, rules versions and notices. The console can decline a pledge, lists deliveries, and no longer shows unknown or partial facts as known.
- A block takes 2 or 3 hops instead of 4, and short or awaited rounds are announced at once. `troth_stage_seconds` times each stage.
- The launcher accepts `JAVA_TOOL_OPTIONS`.

## 0.1.0

The first release. It uses rules version 1.

- Rounds with conditional pledges, firm and shared escrow, withdrawal, replacement, cancellation, an optional cap with
  merit-order selection, and energy budgets.
- Organizations of 3 to 5 replicas that certify every block, linked by certified streams over mutual TLS.
- gRPC and HTTP/JSON APIs with role tokens, receipts and a resumable effect feed, a Java SDK and a Python client.
- An operator's console, served by every replica.
- An OpenADR 2.0b server that dispatches effects to existing controllers.
- The `troth` command: local clusters, rounds and pledges, resource import from CSV, key rotation, replica and
  organization changes, backups, audit and benchmarks.
