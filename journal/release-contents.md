# What releases 0.1.0 to 0.3.0 changed

The [changelog](../CHANGELOG.md) has the changes that require an action. These are the others.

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
