# Journal index

Each entry has one line: first the [design decisions and measurements](#design-decisions-and-measurements), then the [bug reports](#bug-reports).
An entry describes the code at the time of writing. The [protocol](../docs/protocol.md) has today's rules, and the [known issues](../docs/known-issues.md) have today's open bugs.

Read these first, in this order:

- The protocol: [last-message-can-be-lost](last-message-can-be-lost.md), [level-triggered-closing](level-triggered-closing.md), [grants](grants.md) and [closure-format](closure-format.md).
- A replica: [replica-pipeline](replica-pipeline.md), [replica-recovery](replica-recovery.md) and [rules-upgrade](rules-upgrade.md).
- Testing: [simulation](simulation.md) and [history-checker](history-checker.md).
- Speed: [full-size-cohorts](full-size-cohorts.md), [full-size-baseline](full-size-baseline.md) and [steady-load](steady-load.md).

## Design decisions and measurements

### Closing rounds

- [applying-outcomes](applying-outcomes.md): the limit and the optimizations for a participant that applies thousands of outcomes at one deadline.
- [block-overhead](block-overhead.md): a profile on separate machines. Blocks became about 2 ms faster, and the CPU target is still missed.
- [certified-terms](certified-terms.md): a participant's `Applied` covers the summary and a hash chain over the round's events, so a home cannot rewrite them.
- [checkpoint-tail](checkpoint-tail.md): checkpoints caused a periodic p99 latency, so each is delayed by a random jitter.
- [closing-evaluation](closing-evaluation.md): messages only record, and a timer evaluates the round, so it is not solved again after each vote.
- [closure-format](closure-format.md): rules version 6 sends each owner one entry for a round, and the audience one summary. Has the profile and the design of cohorts.
- [cohorts](cohorts.md): an owner issues the effects of a burst first, and ends the holds and reads other rounds' summaries later. That gained less than planned.
- [common-deadline-at-the-home](common-deadline-at-the-home.md): the home prepares its decisions before a common deadline, and one probe of each peer serves all rounds.
- [common-deadline-collapse](common-deadline-collapse.md): a slow home collapses under 12,500 rounds. A virtual-time benchmark reproduces it, and a larger work limit is among the changes.
- [contended-rounds](contended-rounds.md): chains of contended rounds resolved serially. Covers precommit, yielding, and the priority inversions that remain.
- [early-requests](early-requests.md): the home requests votes one round trip before the deadline, and participants never vote unasked.
- [firm-confirmation](firm-confirmation.md): firm pledges are confirmed after the deadline by default, because confirming earlier left more rounds below their target.
- [fresh-confirmation](fresh-confirmation.md): a round finalizes only on recent answers, whose age counts from the request.
- [hard-limits](hard-limits.md): `max_kw` is a term separate from the cap, and a pledge that can never be chosen is refused.
- [home-cohorts](home-cohorts.md): why a slow home fell further behind at a common deadline, and what deciding and `Applied` cost it. Explains why a member certifies that it had no pledge.
- [large-rounds](large-rounds.md): large rounds are solved beside the fold thread. An owner still applies the outcome in one block.
- [level-triggered-closing](level-triggered-closing.md): rules version 4 replaces version 3's precommits, retries and reassignments with one level-triggered evaluator.
- [packing-search](packing-search.md): one bounded branch-and-bound search serves both the selection of contested pledges and the cap.
- [shared-batches](shared-batches.md): one batch of summaries is hashed and archived once for a whole audience, and each owner's part stays a leaf of its own.

### Conditions and caps

- [cap-selection](cap-selection.md): the cap rule removes pledges from the most expensive down, so the set stays feasible at every step.
- [condition-solver](condition-solver.md): counters and gates compute the greatest fixed point of the conditions, and each node changes at most once.
- [market-day](market-day.md): a solver outside the fold clears 96 intervals, and the fold verifies its selection and lower bound.
- [market-day-interfaces](market-day-interfaces.md): sheets in local time, stateless schedules, the audit of a biased home, and a day beside 96 rounds on real processes.
- [standby](standby.md): standby is a hold, and a call after a decline is a second resolution of the round.

### Resources and escrow

- [device-fleets](device-fleets.md): the memory layout, charges and remaining stalls of one organization with a million resources.
- [energy-history](energy-history.md): pruned commitments are stored as quarter-hour totals, so that a later energy budget counts them.
- [escrow-fold](escrow-fold.md): resources and participations are folds over their own events, and the resource owns its pledges.
- [escrow-limits](escrow-limits.md): bounds on the memory and work of resources and pledges at their owner, with a share for each subject.
- [grants](grants.md): from rules version 4, a resource grants kW to a round, and the home chooses the pledges.
- [meter-leases](meter-leases.md): the registrar starts a meter's lease and the owner ends it, so a partition only delays the next holder. Has the costs of 100,000 meters.
- [pooled-grant-schema](pooled-grant-schema.md): one grant for each home, deadline and resource: the exact rules, their model, and eight defects of the first schema.
- [pooled-grants](pooled-grants.md): the implementation's departures from that schema, the default priority wait, and what contention and a gate cost.
- [resource-ceiling](resource-ceiling.md): the admin's terms are a ceiling for an agent's puts, and the budgets of both stay in force.
- [retirement](retirement.md): how a lost organization is retired and its rounds are abandoned, through certified messages with receipts.

### Effects and notices

- [acknowledgement-batches](acknowledgement-batches.md): an owner reports a round's acknowledgements of one block in one message. That halves a gate's messages, and saves little CPU time.
- [declines-and-notices](declines-and-notices.md): a decline before the decision omits the pledge. After it, the outcome stands and dependents get notices.
- [last-message-can-be-lost](last-message-can-be-lost.md): no protocol can make a disconnected plant act with the others. Has the proof, and what Troth does instead.
- [late-acknowledgements](late-acknowledgements.md): late acknowledgements made a home create more work for itself, so it reassesses their rounds at a bounded rate.
- [silent-participants](silent-participants.md): what counts as assured, and when dependents are warned of a silent plant or home.
- [stand-down](stand-down.md): a stand-down is sent at once, and each owner declines its effects at the stated time.

### Replication

- [early-commit](early-commit.md): a block needs fewer network hops to commit, and starts on time. Has each change's gain.
- [leader-failover](leader-failover.md): where the time of a leader failover went, and the changes that shortened it.
- [leader-uplink](leader-uplink.md): a follower proxies the connections of a leader that cannot reach other organizations.
- [microraft-integration](microraft-integration.md): the behaviors of MicroRaft 0.9 that the adapter must correct, found by reading and by tests.
- [failure-detector](failure-detector.md): one detector compares a replica with its siblings' recent delays. It replaces a paused leader in about 200 ms, and lengthens the timeouts while all are slow.
- [replica-health](replica-health.md): one measure of a replica's health, to replace the handover rules. Built and measured, but not adopted.
- [replica-pipeline](replica-pipeline.md): the stages that replicate, verify, execute, certify, archive and checkpoint a block, and what stays off the fold thread.
- [two-hops-one-sync](two-hops-one-sync.md): a block again takes two hops and one sync, after two safety fixes had doubled its steps.

### Storage and backups

- [archive-scrub](archive-scrub.md): a replica reports known damage and scrubs on request, so an operator knows when a disk can be erased.
- [block-archive](block-archive.md): archive segments by height, whose records carry the durable height to distinguish torn writes from corruption.
- [certified-formats](certified-formats.md): the Merkle trees and certificates of blocks, and their hashing cost for each pledge.
- [history-storage](history-storage.md): sealed archive segments move to two independent stores, and old rounds stay exportable.
- [name-index](name-index.md): pledge names are stored in packs under a hash index, in place of one RocksDB row each.
- [pledge-state-pages](pledge-state-pages.md): a home stores its pledges' states apart from their offers, which a checkpoint then writes once. Has the profile of a gate's checkpoint.
- [raft-log-store](raft-log-store.md): Raft entries are handles whose data is evicted from the heap, and a snapshot keeps unarchived blocks.
- [state-digest](state-digest.md): a multiset hash (LtHash16) of logical entries lets a copy of the state be verified without a replay.
- [state-store](state-store.md): the RocksDB tuning, with the failed attempts at table ingestion and longer checkpoint intervals.
- [state-transfer](state-transfer.md): an empty replica votes before it has the history, by reading through to snapshots that the others retain.

### Membership and disk declarations

- [registrar](registrar.md): one organization orders signed changes of the membership, each member verifies them, and CAs rotate without a restart.
- [replica-recovery](replica-recovery.md): the handshake that readmits a replica whose disk may be empty or old, with its safety argument.
- [site-recovery](site-recovery.md): after a majority is lost, its identities run once more on empty disks, and one declaration resumes the group.
- [stale-groups](stale-groups.md): how empty, old and removed replicas are prevented from beginning a second history.

### Clocks

- [group-clock](group-clock.md): block time comes from a majority of clocks, so one wrong clock cannot close rounds early.

### Links between organizations

- [peer-links](peer-links.md): how streams detect a dead route, switch to another or a relay, and stay cheap when idle.
- [queued-route](queued-route.md): a route whose heartbeats fall behind starts a standby, which cut a delay of 3 s to about 0.5 s.

### Keys, tokens and access

- [agent-scope](agent-scope.md): which receipts, resources and effects an agent may read, and how its cursor catches up.
- [peer-authentication](peer-authentication.md): each organization has its own CA, and a replica's certificate is validated against that CA alone.
- [relay-encryption](relay-encryption.md): relayed streams are encrypted with HPKE to a one-time key that the receiver signs.
- [token-expiry](token-expiry.md): the fold checks a token's expiry against block time, and the API against the group's clock.
- [token-lease](token-lease.md): a lease of 5 s bounds how long a partitioned replica serves a revoked token.

### The API

- [abandoned-puts](abandoned-puts.md): a put without `if_version` can only create or repeat, so an abandoned request cannot undo a later one.
- [api-service](api-service.md): how the API turns certified blocks into responses, on one executor and in batches.
- [definite-errors](definite-errors.md): which errors of the server are definite, and which are retryable.
- [definite-results](definite-results.md): a client reports a refusal only for an allow list of errors in a replica's own format.
- [feed-at-a-deadline](feed-at-a-deadline.md): a profile of the path from a participant's block to its agents at a common deadline, and two optimizations.
- [idle-waiters](idle-waiters.md): long polls have their own memory pool. Includes an attempt at 10,000 polls a second.
- [reads-and-the-fold](reads-and-the-fold.md): measures and reduces the time that each read takes on the fold thread.
- [reads-cost-what-they-return](reads-cost-what-they-return.md): a local index of unended effects, history scans in turns, one encoding of each round update, and preloading a silent owner's rounds.
- [round-feed](round-feed.md): a feed of round updates replaces polling the list, and concurrent readers share one snapshot.

### Memory and overload

- [api-memory](api-memory.md): the API's memory pools, which charge requests, responses and connections.
- [bounded-memory](bounded-memory.md): bounds on request bodies, rounds and conditions, and memory measured under overload and a long partition.
- [crowded-resource](crowded-resource.md): lock requests are indexed, so that a resource with 100,000 live pledges needs no full scans.
- [overload](overload.md): a congestion window for each home makes excess load wait at the sender. Lists the cases that remain open.

### Upgrades

- [pinned-rules-version-3](pinned-rules-version-3.md): the checksums that pin the output of rules version 3, and how it differs from version 4.
- [pinned-rules-version-4](pinned-rules-version-4.md): the checksums that pin the output of rules version 4.
- [pinned-rules-version-5](pinned-rules-version-5.md): the checksums and fixtures that pin rules version 5 and the stored files of 0.5.0.
- [rules-upgrade](rules-upgrade.md): how rules change in a running federation. Newer fields are renumbered on the wire, so old blocks parse as they did.

### Audit

- [audit](audit.md): a bundle proves one round's complete events without disclosing other rounds. Also covers replay and the cross-log audit.
- [audit-without-the-home](audit-without-the-home.md): following a log into a backup, finding a round in it, and what a participant's bundle proves.
- [history-index](history-index.md): history is searched in an SQLite file that is built from an archive, at no cost to the replicas.
- [parallel-audit](parallel-audit.md): the history index verifies ahead and buffers rows. One archive cannot be replayed in parallel ranges, because it has no snapshots.

### Clients and example agents

- [batches](batches.md): batch calls put existing commands in one request, and one runner serves a fleet of resources.
- [client-hedging](client-hedging.md): the SDKs hedge a probe after 100 ms, and not the request, so equally slow replicas get no more load.
- [client-failover](client-failover.md): a client probes a silent replica, and fails over only if another is ready. Also covers safe retries.
- [effect-runner](effect-runner.md): the SDKs' effect runner, the list of active effects, and claims between redundant processes.
- [example-agents](example-agents.md): the example agents read the feed on its own thread, and have separate workers for each home.
- [load-balancers](load-balancers.md): HAProxy with TCP passthrough and readiness checks is the chosen setup. nginx's `grpc_pass` failed the test.
- [python-client](python-client.md): the Python verifier was written from the format document alone, as a test of that document.
- [runner-stored-schedule](runner-stored-schedule.md): the runner drives its device from a stored schedule, a redesign after nine faults.
- [sdk-trust-anchors](sdk-trust-anchors.md): clients take CAs and keys from the federation file, and a majority attests the key epoch. States the remaining exposure.

### The command and imports

- [csv-rows-mean-what-they-say](csv-rows-mean-what-they-say.md): the import reads complete rows as written, and refuses only ambiguous short rows.

### OpenADR

- [openadr-events](openadr-events.md): overlapping effects merge into one event, whose id and modification number derive from the log.
- [openadr-logged-answers](openadr-logged-answers.md): the adapter reads its logged answers back, so that it need not guess after losing its state file.

### Console

- [console](console.md): the console reads only the public API. Covers where it aggregates, how often it polls, and its limits.

### Performance

- [aligned-deadlines](aligned-deadlines.md): a profile of 12,500 rounds at one deadline. The busiest home's fold was the bottleneck, not the fan-out.
- [api-cost](api-cost.md): the CPU cost of a pledge and of a read in the API and the SDK, over gRPC and HTTP.
- [block-cost](block-cost.md): the CPU and disk cost of preparing, encoding, sealing and archiving a block.
- [block-latency](block-latency.md): the fixed cost of a block in context switches and system calls, and each change's gain.
- [block-pacing](block-pacing.md): the interval between blocks adapts to load and latency.
- [cheaper-rules-2](cheaper-rules-2.md): the optimizations that recovered part of the CPU cost of rules version 2.
- [closing-trace](closing-trace.md): closing is traced by joining the driver's timings with the times in certified blocks.
- [cost-of-release-0.5-fixes](cost-of-release-0.5-fixes.md): 0.4.0 against the fixes for 0.5.0. The last outcomes of a common deadline came about 40 ms later.
- [cost-of-rules-2](cost-of-rules-2.md): 0.1.0 against rules version 2, which no longer sustained 120,000 pledges/s.
- [cost-of-the-fixes](cost-of-the-fixes.md): 0.2.0 against successive sets of fixes. The first raised steady CPU time by 4 to 7%.
- [full-size-cohorts](full-size-cohorts.md): 60 organizations with cohorts and pooled grants. 12,500 rounds take 0.5 to 0.7 s, and the busiest fold is the bottleneck.
- [gate-on-replicas](gate-on-replicas.md): a trace of 50,000 rounds on 210 replicas. Every machine is saturated, and one block takes 173 to 1,518 ms on the five replicas of one organization.
- [fold-cost](fold-cost.md): two attempts to lower the fold's cost for a pledge. The first gained nothing, and the second halved it.
- [full-size-baseline](full-size-baseline.md): where the time goes at 60 organizations, for 0.5.0 and version 6, with up to 50,000 rounds at one deadline. The tail is one home.
- [growth](growth.md): in the simulation, a pledge costs 1.38 to 1.85 times as much CPU time with 200 organizations as with 60.
- [home-pledge-cost](home-pledge-cost.md): the home stores pledges in chunks of primitive arrays, which lowers the cost of folding and checkpoints.
- [jvm-options](jvm-options.md): the heap is pre-touched and the young generation has a fixed size, to shorten collection pauses.
- [one-machine-earlier-builds](one-machine-earlier-builds.md): benchmark results on one machine for builds before 0.4.0.
- [one-machine-earlier-releases](one-machine-earlier-releases.md): benchmark results on one machine for releases 0.1.0 and 0.2.0.
- [one-machine-throughput](one-machine-throughput.md): follows the throughput bottleneck through two passes of optimization, with each change's gain.
- [peer-cpu](peer-cpu.md): links between organizations take about 9% of the CPU time. The fixed cost of blocks dominates.
- [pledge-cost-version-4](pledge-cost-version-4.md): a profile of a pledge under rules version 4, which misses the target of 210,000 pledges/s by far.
- [pledge-layout](pledge-layout.md): a participant keeps pledges in pages on the heap, measured against objects and native memory.
- [recovery-time](recovery-time.md): measurements of a restart, a backlog, an empty disk, a replay and an export.
- [settled-round-reads](settled-round-reads.md): a profile near 100,000 pledges/s, and cheaper reads of settled rounds. The target is still missed by a factor of 2.
- [sixty-organizations](sixty-organizations.md): two measurements of 60 organizations on 240 machines, with where a block's time goes.
- [sixty-organizations-version-4](sixty-organizations-version-4.md): rules version 4 with 60 organizations, change by change and against 0.3.0.
- [slice-verification](slice-verification.md): followers verify slices while Raft commits the block, which lowers latency but not CPU time.
- [start-up](start-up.md): JVM start-up caches for replicas and commands, and how they are kept correct.
- [state-layout](state-layout.md): what the state machine keeps in memory, and what a checkpoint stores.
- [steady-load](steady-load.md): deferred background slices, outcomes without a rate limit, and small blocks on the event loops. Sixty organizations still overload one machine.
- [warm-up](warm-up.md): the first common deadline after a start was twice as slow. Measures what a JVM warm-up gains.
- [where-the-time-goes](where-the-time-goes.md): the time of each phase beside the hardware's limit, for 20 organizations on one machine.

### Testing and verification

- [closing-oracles](closing-oracles.md): oracles for the safety and liveness of closing under rules version 4, and what they found.
- [history-checker](history-checker.md): an independent checker judges each benchmark and simulation from the certified logs.
- [helm-chart](helm-chart.md): one StatefulSet for each replica, so that no pod has another's key, and what has run without a container engine.
- [single-sign-on](single-sign-on.md): a login registers an ordinary token on behalf of a named admin token, so it needs no rule.
- [webhook-relay](webhook-relay.md): one signed message for each page of the effect feed, repeated until it is accepted.
- [load-generator](load-generator.md): the workload is generated before the run and sent in an open loop, identically for Troth and PostgreSQL.
- [model-checking](model-checking.md): a Spin model of the closing protocol that follows the Java method by method.
- [mutation-points](mutation-points.md): planted bugs are constants that the code tests. Also the short test tier and `core.legacy`.
- [promise-check](promise-check.md): an independent check of what clients were told under real faults, with the result of each run.
- [simulation](simulation.md): the deterministic simulation of production code, and the bugs that it did and did not find.
- [streaming-checker](streaming-checker.md): the history checker looks ahead for each round's last mention, releases the round after it, and checks exported files.
- [version-2-oracles](version-2-oracles.md): the core's random tests also run the history checker, and one oracle knows no protocol rule.

### Releases, operations and reviews

- [first-version](first-version.md): the first working version, and its baseline against PostgreSQL.
- [new-user-trial](new-user-trial.md): two trials by a model that had only the README and the manual, and what obstructed it.
- [operations](operations.md): the manual's procedures run as tests. Also covers key set changes, backups, systemd units and alerts.
- [release-contents](release-contents.md): the changes of each release that require no action, and so are not in the changelog.
- [review-of-the-fast-core](review-of-the-fast-core.md): an independent review of the optimized `core`. It found gaps in the tests, and no bug.
- [review-of-the-fast-node](review-of-the-fast-node.md): an independent review of the optimized `node`, `client` and archive, and of the changed fault tests.
- [test-tools-archive](test-tools-archive.md): the test tools ship in an archive of their own, off the production class path.
- [unreleased-speed-work](unreleased-speed-work.md): commit bf289fd holds features and speed work after 0.2.0 that failed CI and were reverted.

## Bug reports

The status is the one that the journal records. A fix that changes the rules applies only from the rules version that its entry names.

### Closing rounds

- [avoidable-expiry](avoidable-expiry.md): three causes of a needless expiry in rules version 3. Version 4 has none of them.
- [confirmations-alternate-forever](confirmations-alternate-forever.md): a round on slow links repeated `Confirm` until it expired. Fixed.
- [early-lock-of-false-condition](early-lock-of-false-condition.md): an early lock for a pledge with a false condition aborted a round beside free capacity. Partly fixed.
- [early-request-blocks-a-sibling](early-request-blocks-a-sibling.md): the early request of a pledge with a false condition blocks its sibling's. The fix was reverted.
- [early-requests-exceed-a-slice](early-requests-exceed-a-slice.md): the early requests of one block had no size bound. Fixed.
- [early-taken-vote](early-taken-vote.md): an early `TAKEN` stayed final after the capacity became free. Fixed.
- [expiry-by-a-wait-for-priority](expiry-by-a-wait-for-priority.md): waits that keep priority in rules version 5 expired rounds with a short `decide_by`. Partly fixed.
- [finalization-at-window-end](finalization-at-window-end.md): a round finalized too late for its outcome to arrive. Fixed by a margin of 5 s, which earlier rules lack.
- [freshness-bound-doubles](freshness-bound-doubles.md): each `Confirm` doubled the freshness bound, so an unreachable organization counted as fresh. Fixed.
- [locks-preceded-grants](locks-preceded-grants.md): a later round of rules version 3 recalled an earlier round's grant. Fixed.
- [partition-changes-outcome](partition-changes-outcome.md): a long partition aborts a round, a shared pledge can be `UNCONFIRMED`, and declined capacity stays consumed. Limits of the design.
- [pledge-taken-by-an-intent](pledge-taken-by-an-intent.md): a rival's intent took a pledge, although the rival committed nothing. Fixed, but a round can still park for an intent and abort.
- [precommitted-round-over-a-slow-link](precommitted-round-over-a-slow-link.md): a precommitted round on a slow link issued 10 of its 100 MW. Fixed.
- [reason-counts-unconfirmed-pledges](reason-counts-unconfirmed-pledges.md): the reason of an unmet pledge counted unconfirmed pledges. Fixed.
- [reassignment-parks-during-confirmation](reassignment-parks-during-confirmation.md): a lock reassignment parked a round that awaited a confirmation. Fixed.
- [refresh-waits-for-unneeded-answer](refresh-waits-for-unneeded-answer.md): a round refreshed no answer while an unneeded one was awaited, so its effects expired. Fixed.
- [refresh-without-the-distant-owner](refresh-without-the-distant-owner.md): a vote just before the last refresh expired every effect. Remains in rules version 3; version 4 has no refresh.
- [slow-home-restarts-grace](slow-home-restarts-grace.md): a home with slow blocks restarted the grace period until its round expired. Fixed.
- [small-sibling-aborts-a-round](small-sibling-aborts-a-round.md): a small shared pledge excludes a larger sibling, and the round aborts. Remains in rules version 3; fixed in version 4.

### Conditions and caps

- [abort-omits-taken-capacity](abort-omits-taken-capacity.md): an abort did not name the round that took the capacity, and overstated `shortfall_kw`. Fixed.
- [cap-beside-a-slow-participant](cap-beside-a-slow-participant.md): a capped round expired while it waited for a distant, unneeded participant. Fixed.
- [cap-calls-most-expensive-pledges](cap-calls-most-expensive-pledges.md): a capped round called its most expensive pledges in place of cheaper ones. Fixed.
- [cap-expires-round](cap-expires-round.md): a capped round waited for a paused organization until `decide_by`. Fixed.
- [cap-expires-round-with-short-decide-by](cap-expires-round-with-short-decide-by.md): a capped round expired if `decide_by` was about two round trips after the deadline. Fixed.
- [cap-rule-misses-subset](cap-rule-misses-subset.md): the cap rule missed a subset that fits. Fixed for small rounds; the bounded search can still miss one.
- [cap-skips-own-pledge](cap-skips-own-pledge.md): a capped round with a short `decide_by` omitted its home's cheaper pledge. Fixed.
- [condition-on-withdrawn-replacement](condition-on-withdrawn-replacement.md): a condition could name a pledge whose replacement was withdrawn. Fixed.
- [earlier-loss-uses-up-standby-wait](earlier-loss-uses-up-standby-wait.md): an earlier loss used up the wait for a standby owner. Fixed.
- [home-outage-inverts-merit-order](home-outage-inverts-merit-order.md): after an outage of the home, a capped round released a healthy peer's cheaper pledge. Fixed.
- [max-kw-aborts-a-round-that-fits](max-kw-aborts-a-round-that-fits.md): `max_kw` aborted rounds that had a valid selection. Fixed.
- [stand-down-despite-sufficient-standby](stand-down-despite-sufficient-standby.md): a round stood down although its standby could restore the target. Fixed.
- [standby-call-misses-the-target](standby-call-misses-the-target.md): a standby call missed a target that standby could restore. Partly fixed.
- [standby-ignores-a-lost-condition](standby-ignores-a-lost-condition.md): standby was not called for a lost condition while the target held. Fixed.
- [standby-rests-on-an-unassured-effect](standby-rests-on-an-unassured-effect.md): a standby call depended on an expired acknowledgement or a retired owner. Fixed.
- [standby-rests-on-overdue-owner](standby-rests-on-overdue-owner.md): a standby call depended on an owner that the home had found overdue. Fixed.
- [standby-search-beside-an-unsupportive-effect](standby-search-beside-an-unsupportive-effect.md): the standby search is not exact beside an effect that cannot support a call. Open; it reports `search_limited`.
- [standby-search-with-total-conditions](standby-search-with-total-conditions.md): the standby search found no call if effects had conditions on the total. Fixed.
- [standby-wait-passes-the-start](standby-wait-passes-the-start.md): a plant started while its notice waited for a standby owner. Fixed.

### Resources and escrow

- [admin-put-lifts-limits](admin-put-lifts-limits.md): an admin's change of a budget raised a capacity that an agent had lowered. Fixed.
- [budget-changes](budget-changes.md): a put tested energy budgets against the wrong energy in three cases. Fixed.
- [departure-waits-for-uncommitted-window](departure-waits-for-uncommitted-window.md): an organization could not leave before a window in which it had no commitment. Fixed.
- [discarded-energy-locks](discarded-energy-locks.md): a shared pledge locked energy that rules version 1 had committed and discarded. Fixed.
- [empty-grant-blocks-deletion](empty-grant-blocks-deletion.md): a grant of 0 kW prevented a resource's deletion. Fixed.
- [final-refusal-beside-grants](final-refusal-beside-grants.md): a firm pledge got a final refusal because of grants that were about to be released. Fixed.
- [firm-pledge-displaces-shared-pledge](firm-pledge-displaces-shared-pledge.md): a firm pledge was admitted into the capacity of a shared pledge that still fitted. Fixed.
- [outage-blocks-pledges](outage-blocks-pledges.md): a plant could be pledged inside its own outage. Fixed by a step of 0 kW that a proxy agent puts.
- [partly-delivered-outcome](partly-delivered-outcome.md): a home is lost after only some members received its outcome. Members now forward it; several cases remain open.
- [resource-view-contradicts-write](resource-view-contradicts-write.md): a resource's view and check contradicted the result of a write. Fixed.
- [stale-admin-put](stale-admin-put.md): an admin's put with a stale `if_version` got 200 and changed nothing. Fixed.
- [unused-budget-blocks-round](unused-budget-blocks-round.md): an ample energy budget let a paused home's request block an unrelated round. Fixed.

### Effects and notices

- [acknowledgement-deadline-after-the-stand-down-limit](acknowledgement-deadline-after-the-stand-down-limit.md): a round accepted terms whose acknowledgement deadline was too late for a stand-down. Fixed.
- [acknowledgement-expiry](acknowledgement-expiry.md): a redundant pair that delivered nothing stayed assured. Fixed by acknowledgements with `valid_for`.
- [active-effects-omit-stand-down](active-effects-omit-stand-down.md): the list of active effects omitted a scheduled stand-down. Fixed.
- [called-notice-overstates-remaining-kw](called-notice-overstates-remaining-kw.md): the notice of a called pledge overstated `remaining_kw`. Fixed.
- [called-pledge-misses-target-lost](called-pledge-misses-target-lost.md): a called pledge got no notice when the target was lost again. Fixed.
- [decline-blocked-by-pending-change](decline-blocked-by-pending-change.md): a pending change of a pledge blocked its decline. Fixed.
- [deferred-effect-on-a-retired-owner](deferred-effect-on-a-retired-owner.md): a deferred effect was issued although it needed a retired owner. Fixed.
- [deferred-effect-waits-for-its-owner](deferred-effect-waits-for-its-owner.md): a deferred effect expired while it waited for an answer of its own organization. Fixed.
- [deferred-effect-waits-for-unrelated-organization](deferred-effect-waits-for-unrelated-organization.md): a deferred effect expired while an unrelated organization was down. Fixed.
- [deferred-effects-beside-contingencies](deferred-effects-beside-contingencies.md): faults of deferred effects beside standby and retirement. Fixed, except for a call that `max_kw` delays.
- [detection-on-a-slow-link](detection-on-a-slow-link.md): detecting an outage took over 12 s on a slow link. Fixed.
- [effect-on-own-declined-pledge](effect-on-own-declined-pledge.md): an owner issued an effect that required its own declined pledge. Fixed.
- [effects-after-a-recorded-decline](effects-after-a-recorded-decline.md): two ways to issue an effect after a recorded decline. Fixed, except with a home at rules version 1 or 2.
- [effects-overstated-remaining-power](effects-overstated-remaining-power.md): `troth effects` printed an upper bound as the round's remaining power. Fixed.
- [former-agent-listed-again](former-agent-listed-again.md): an agent that was removed and listed again never got the effects in between. Fixed.
- [former-agent-never-told-to-stop](former-agent-never-told-to-stop.md): the former agent of a deleted or reassigned resource never got its notice. Fixed.
- [healthy-plants-declined-as-unacknowledged](healthy-plants-declined-as-unacknowledged.md): throttling or a late activation made healthy plants time out as `UNACKNOWLEDGED`. Fixed.
- [home-delays-its-own-notice](home-delays-its-own-notice.md): the home delayed the notice of its own decline to its own plant by 15 s. Fixed.
- [moved-stand-down-is-erased](moved-stand-down-is-erased.md): moving a stand-down earlier erased it at an owner that was down. Fixed.
- [no-warning-while-an-early-notice-waits](no-warning-while-an-early-notice-waits.md): no warning was sent while a notice waited in a round's first 15 s. Fixed.
- [outage-after-a-stand-down](outage-after-a-stand-down.md): an outage that began after a scheduled stand-down declined the running effect. Fixed.
- [outage-leaves-pledges](outage-leaves-pledges.md): an outage report left some pledges of the tripped plant in force. Fixed.
- [responses-before-due-timers](responses-before-due-timers.md): the answer to an acknowledgement depended on whether a due timer had fired. Fixed.
- [stall-outlasts-window](stall-outlasts-window.md): a stalled owner logged an effect as timely that was readable only after its window. Fixed, unless its replicas restart.
- [unreachable-owners](unreachable-owners.md): an owner that the home could not reach stayed assured. Fixed by probes until the window ends.
- [warning-after-a-late-stand-down](warning-after-a-late-stand-down.md): an effect kept a cleared warning after a late stand-down. Fixed.
- [warning-ahead-of-its-notice](warning-ahead-of-its-notice.md): a warning was cleared just before the notice that its condition had failed. Fixed.
- [warning-between-two-calls](warning-between-two-calls.md): every organization rejected an honest home's warning between two standby calls. Fixed.
- [warnings-by-default](warnings-by-default.md): the feed and the SDKs omitted warnings by default. Fixed.

### Replication

- [alternating-leaders](alternating-leaders.md): two unfit replicas transferred leadership to each other repeatedly. Fixed.
- [blocked-log-output](blocked-log-output.md): a full pipe on standard error blocked a replica's halt, and it kept voting. Fixed.
- [catch-up-over-narrow-link](catch-up-over-narrow-link.md): repeated batches kept a follower on a narrow link from catching up. Fixed.
- [command-timeout-over-long-round-trip](command-timeout-over-long-round-trip.md): a write to a healthy majority timed out over a round trip of 1 s. Fixed.
- [early-voter-commit-loses-a-block](early-voter-commit-loses-a-block.md): committing a new voter on the previous majority lost a block. No release has it. Fixed.
- [election-over-long-round-trip](election-over-long-round-trip.md): no election completed over a round trip of 250 ms. Fixed.
- [false-rebuild-after-state-transfer](false-rebuild-after-state-transfer.md): a state transfer after a key change started a needless rebuild. Fixed.
- [handovers-on-equal-links](handovers-on-equal-links.md): groups with equally narrow links changed leaders needlessly. Partly fixed.
- [lagging-follower-is-ready](lagging-follower-is-ready.md): a follower was ready while 526 blocks behind. Fixed.
- [lossy-leader](lossy-leader.md): a leader that loses 5% of its packets kept leading, and delayed writes. Fixed by the failure detector.
- [narrow-leader-link](narrow-leader-link.md): a leader with a narrow link made a round abort. Fixed by a handover.
- [probe-decreases-commit-index](probe-decreases-commit-index.md): an empty append could decrease a follower's commit index. Fixed.
- [reads-through-the-leader](reads-through-the-leader.md): a ready follower that reached only the leader refused every read. Fixed.
- [restart-loop-stalls-sources](restart-loop-stalls-sources.md): a replica that kept crashing during its state transfer stalled its sources. Fixed.
- [slow-exit-after-sigterm](slow-exit-after-sigterm.md): a replica kept its connections open for 300 ms after `SIGTERM`. Fixed; pledges are still late if every replica lacks CPU time.
- [snapshot-over-long-round-trip](snapshot-over-long-round-trip.md): a Raft snapshot never installed over a round trip of 350 ms. Fixed.
- [source-restart-during-state-transfer](source-restart-during-state-transfer.md): a source's restart or removal stalled a state transfer. Fixed.
- [sources-lose-the-checkpoint](sources-lose-the-checkpoint.md): a replica exited if the sources of its state transfer lost their state. Partly fixed.
- [stale-rejection-logs-an-error](stale-rejection-logs-an-error.md): a stale rejection made a healthy leader log an error. Fixed.
- [stalled-disk-readiness](stalled-disk-readiness.md): a replica with a stalled disk stayed ready. Fixed.
- [stalled-leader-store](stalled-leader-store.md): a leader with a stalled archive or state store kept leading. Fixed.
- [state-transfer-pauses-execution](state-transfer-pauses-execution.md): a state transfer that could not be installed paused execution for 10 s. Fixed.
- [state-transfer-under-load](state-transfer-under-load.md): a replica that copied the history under load fell behind, and loaded open rounds slowly. Fixed.
- [sudden-round-trip-increase](sudden-round-trip-increase.md): a sudden increase of a group's round trip stops writes for seconds. The permanent case is fixed; the rest is a limit.
- [uncertified-stall](uncertified-stall.md): an organization with too few signers to certify a block reported ready. Fixed.

### Storage and backups

- [abandoned-archive-repair](abandoned-archive-repair.md): a restart abandoned an archive repair, and the replica was ready with blocks missing. Fixed.
- [abandoned-backup-blames-the-group](abandoned-backup-blames-the-group.md): a backup from before a site recovery reported that the healthy organization had lost blocks. Fixed.
- [abandoned-backup-confirmed](abandoned-backup-confirmed.md): a replica with abandoned blocks confirmed another replica's abandoned backup. Fixed.
- [abandoned-backup-sends-after-joining](abandoned-backup-sends-after-joining.md): a replica on an abandoned backup sent its messages to a peer. Partly fixed.
- [altered-backup](altered-backup.md): an altered backup was restored, and another organization's blocks replayed as valid. Fixed.
- [archive-read-error](archive-read-error.md): an unreadable archive sector gave status 500 and started no repair. Fixed.
- [block-discarded-before-spare-copy](block-discarded-before-spare-copy.md): a Raft snapshot discarded a block before it had a spare copy. Fixed.
- [block-transfer](block-transfer.md): a very large block could not be repaired or backed up, nor blocks transferred over a narrow link. Fixed.
- [correct-backup-halted](correct-backup-halted.md): one member's abandoned blocks halted a correctly restored replica. Fixed.
- [damaged-last-log-record](damaged-last-log-record.md): damage to the last synced Raft record was treated as a torn write. Fixed.
- [deleted-archive-segment](deleted-archive-segment.md): a scrub passed an archive whose last segment was deleted. Fixed.
- [deleted-spare-directory](deleted-spare-directory.md): a deleted `spare-blocks` directory halted the survivors of one crash. Fixed.
- [failed-archive-sync](failed-archive-sync.md): a failed sync of the archive later lost a block on every replica. Fixed.
- [failed-backup-sync](failed-backup-sync.md): a failed sync left a backup damaged, and later runs succeeded. Fixed.
- [failed-log-sync](failed-log-sync.md): a failed sync of the Raft log lost every later commit at the next reboot. Fixed.
- [frozen-store-blocks-exit](frozen-store-blocks-exit.md): a write to a frozen history store kept a replica from exiting. Fixed by writing in a child process.
- [interrupted-restore](interrupted-restore.md): an interrupted `backup restore` could not be repeated. Fixed.
- [last-certificate-damaged](last-certificate-damaged.md): a group stopped when a block's last certificate was damaged. Fixed by signing again or linking, within stated limits.
- [log-scrub-halt](log-scrub-halt.md): a scrub of a damaged Raft log stopped a group that had a dead member. Fixed.
- [lost-block-starved-repairs](lost-block-starved-repairs.md): reads of a lost block starved the repair of other blocks. Fixed.
- [needed-block-repaired-last](needed-block-repaired-last.md): a block that a read needed was repaired only after all earlier ones. Fixed.
- [overlapping-backups](overlapping-backups.md): overlapping or failed backup runs blocked later ones. Fixed.
- [read-outlasts-timeout](read-outlasts-timeout.md): a backup or an export on a narrow link always timed out. Fixed.
- [rebuilt-replica-readiness](rebuilt-replica-readiness.md): a rebuilt replica was ready before its blocks were durable. Fixed.
- [replacement-with-one-store-down](replacement-with-one-store-down.md): a replacement replica copied the offloaded history while one store was down. Fixed.
- [restored-abandoned-blocks](restored-abandoned-blocks.md): a backup from before a site recovery replaced certified blocks. Fixed.
- [restored-majority](restored-majority.md): replicas halted when a restored backup was ahead of the surviving log. Fixed.
- [restored-segment-not-adopted](restored-segment-not-adopted.md): the other replicas never adopted a segment that was uploaded again from a backup. Fixed.
- [scrub-findings-after-restart](scrub-findings-after-restart.md): a restart discarded a scrub's findings. Fixed.
- [scrub-leaked-direct-memory](scrub-leaked-direct-memory.md): a scrub leaked direct memory. Fixed.
- [scrub-of-unconfirmed-members](scrub-of-unconfirmed-members.md): a scrub used an unconfirmed member list, and passed without a member. Fixed.
- [scrub-passed-with-one-store](scrub-passed-with-one-store.md): a scrub passed with only one history store, or without reading a segment. Fixed.
- [scrub-races-log-retirement](scrub-races-log-retirement.md): a scrub could end just before a damaged log segment was renamed. Fixed.
- [scrub-skipped-state-store](scrub-skipped-state-store.md): no scrub verified the state store. Fixed.
- [slow-archive-stalls-stream](slow-archive-stalls-stream.md): one replica's slow archive stalled a stream to a peer. Fixed.
- [slow-syncs-at-new-segment](slow-syncs-at-new-segment.md): slow syncs at a new log segment deposed the leader. Fixed.
- [snapshot-drops-unarchived-blocks](snapshot-drops-unarchived-blocks.md): installing a snapshot could leave only one copy of a certified block. Fixed.
- [spare-copies-deleted-too-early](spare-copies-deleted-too-early.md): spare copies were deleted before the absent member had the blocks. Fixed.
- [spare-copies-fill-the-disk](spare-copies-fill-the-disk.md): spare copies and undo logs for a dead member filled the disks. Fixed.
- [stores-refused-uploads](stores-refused-uploads.md): nothing was offloaded to a bucket with Object Lock, or by replicas with different user ids. Fixed.
- [unnoticed-archive-damage](unnoticed-archive-damage.md): unnoticed archive damage and one lost disk destroyed a block. Fixed by spare copies and uncached scrubs.
- [unnoticed-log-damage](unnoticed-log-damage.md): a Raft log that was truncated at a damaged record counted as a kept disk. Fixed.
- [unreadable-state-files](unreadable-state-files.md): a truncated name index or a missing RocksDB file halted a replica instead of starting a rebuild. Fixed.

### Membership and disk declarations

- [abandoned-key-set-spreads](abandoned-key-set-spreads.md): a lost host spread a key set that a site recovery had abandoned. Fixed.
- [add-accepts-recreated-replica](add-accepts-recreated-replica.md): `replica add` reported success for a new replica with a member's id. Fixed.
- [add-ignores-replaces](add-ignores-replaces.md): `replica add --replaces` kept the old member, and `replica remove` could not be repeated. Fixed.
- [copied-cluster-directory](copied-cluster-directory.md): two copies of an unused cluster directory began two histories. Fixed.
- [corrected-address-stops-replica](corrected-address-stops-replica.md): correcting an address in the federation file stopped the organization's own replicas. Fixed.
- [damaged-owner-file](damaged-owner-file.md): a damaged `owner.json` failed every start. Fixed.
- [declaration-beside-a-silent-peer](declaration-beside-a-silent-peer.md): a disk declaration beside a silent peer allowed a second history, and a lost peer prevented a recovery. Fixed.
- [declaration-beside-a-survivor](declaration-beside-a-survivor.md): a disk declaration overrode the position that a survivor had reported. Fixed.
- [declaration-disk-error](declaration-disk-error.md): a disk error after a declaration did not halt the replica. Fixed.
- [declaration-of-a-cut-log](declaration-of-a-cut-log.md): a truncated log could be declared intact without a warning. Fixed.
- [first-launch-record-ignores-home](first-launch-record-ignores-home.md): the record of a first launch ignored `$HOME`. Fixed, and the record was later removed.
- [lost-log-halt](lost-log-halt.md): the halt for a lost log did not cover a survivor that had missed two elections. Fixed.
- [malformed-member-address](malformed-member-address.md): a malformed member address was logged, and could not be corrected. Fixed.
- [peer-refuses-readded-replicas](peer-refuses-readded-replicas.md): a peer refused replicas that had been removed and added again. Fixed.
- [removal-before-blocks-are-copied](removal-before-blocks-are-copied.md): a member was removed while it held the second copy of blocks. Fixed.
- [replacement-crash](replacement-crash.md): a crash of a dead member's replacement stopped a healthy majority. Fixed, except during its promotion.
- [replayed-declaration](replayed-declaration.md): a disk declaration could be replayed for a later start. Fixed.
- [replica-ignores-returned-members](replica-ignores-returned-members.md): a replica ignored returned members that it had once revoked. Fixed.
- [restart-beside-a-dead-member](restart-beside-a-dead-member.md): a replica that restarts beside a dead member waits for an operator. Fixed for a group of 4; a limit of a group of 3.
- [retired-peer-halts-recovered-site](retired-peer-halts-recovered-site.md): a retired peer returned and halted the recovered organization. Fixed.
- [returned-host-stops-recovered-site](returned-host-stops-recovered-site.md): a lost host that started again stopped the recovered organization. Partly fixed.
- [rollback-halt-after-restart](rollback-halt-after-restart.md): a restart undid the halt for lost blocks. Fixed.
- [rollback-with-equal-message-count](rollback-with-equal-message-count.md): equal message counts hid a second history from a peer. Fixed, except beside older peers.
- [second-first-start](second-first-start.md): reinstalled replicas repeated the first start, and began a second history. Fixed by `replica bootstrap`.
- [shared-membership-directory](shared-membership-directory.md): replicas that shared a `membership_directory` halted. Fixed.
- [site-recovery-waits-for-removed-replica](site-recovery-waits-for-removed-replica.md): a site recovery from a backup waited for a removed replica. Fixed; the entry leaves the case of a lost peer open.
- [snapshot-beside-a-removed-dead-member](snapshot-beside-a-removed-dead-member.md): one machine snapshot beside a removed member sufficed for a second history. Fixed, unless at least half of the machines are rolled back.
- [unfilled-disk-counted-as-kept](unfilled-disk-counted-as-kept.md): an erased disk counted as kept before it had a log entry. Fixed.
- [unlogged-declaration](unlogged-declaration.md): a disk declaration took effect without a leader, and was never logged. Fixed.
- [unused-first-start-permit](unused-first-start-permit.md): an unused first-start permit began a second history. Fixed.

### Clocks

- [backlog-as-clock-skew](backlog-as-clock-skew.md): a stream's backlog was reported as clock skew. Fixed.
- [clock-behind-certificates](clock-behind-certificates.md): one very wrong clock made a replica reject its TLS certificate, which kept the group down. Fixed, with a stated limit.
- [clock-source-jump](clock-source-jump.md): a joint jump of the leader's wall and monotonic clocks moved block time. Fixed.
- [drifting-clock](drifting-clock.md): block time followed one drifting clock. Fixed.
- [frozen-follower-clock](frozen-follower-clock.md): a follower whose clocks froze confirmed a stale time. Fixed, unless a majority's clocks freeze.
- [frozen-leader-clocks](frozen-leader-clocks.md): a leader whose clocks froze accepted a late pledge. Fixed.
- [leader-without-confirmed-time](leader-without-confirmed-time.md): a leader that could confirm no time kept leading, and stopped all writes. Fixed.
- [one-clock-decided-answers](one-clock-decided-answers.md): one replica's own clock decided active effects, outages and token expiry. Fixed.
- [samples-over-long-round-trip](samples-over-long-round-trip.md): a group whose round trips all exceeded 2 s certified nothing. Fixed.
- [suspended-group](suspended-group.md): a suspended group accepted a late pledge. Fixed.

### Links between organizations

- [admission-after-replacements](admission-after-replacements.md): a new organization could not reach a peer whose initial replicas were all replaced. Fixed.
- [answers-after-retirement](answers-after-retirement.md): admissions, reports and pledges got wrong answers after a retirement. Fixed.
- [backlog-on-narrow-link](backlog-on-narrow-link.md): a backlog never drained over a narrow link. Fixed.
- [distant-peer-unreachable](distant-peer-unreachable.md): a peer at a round trip of 4 s was intermittently `UNREACHABLE`. Fixed.
- [empty-replica-confirms-leader](empty-replica-confirms-leader.md): an empty or restarting replica hid from peers that its group had no leader. Fixed.
- [hosts-with-several-addresses](hosts-with-several-addresses.md): a replica used only the first address of a host name. Fixed.
- [idle-relay-unknown](idle-relay-unknown.md): an idle relayed peer was intermittently `UNKNOWN`. Fixed.
- [key-change-during-retirement](key-change-during-retirement.md): a key change during a retirement broke the retired peer's stream. Fixed.
- [large-packet-black-hole](large-packet-black-hole.md): a path that drops only large packets made a stream leave its working relay. Fixed.
- [oversized-vote-batch](oversized-vote-batch.md): too many votes in one block stopped a stream permanently. Fixed from rules version 3.
- [peer-flow-control](peer-flow-control.md): a home without memory refused pledges finally, and announcements ignored the heap. Fixed by flow control in rules versions 3 and 4.
- [peer-misses-replacements](peer-misses-replacements.md): a peer that missed the replacement of all replicas never reached that organization again. Fixed.
- [proxied-relay](proxied-relay.md): a leader that reached its relay through a follower tried only one of the relay's replicas. Fixed.
- [relay-on-delayed-link](relay-on-delayed-link.md): a relay never connected over a round trip of 650 ms. Fixed.
- [relay-on-narrow-link](relay-on-narrow-link.md): a relayed backlog never drained over 80 kbit/s. Fixed.
- [relay-with-one-replica](relay-with-one-replica.md): only one replica of a third organization was asked to relay. Fixed.
- [relayed-failover-on-a-saturated-link](relayed-failover-on-a-saturated-link.md): a relayed sender behind a saturated link is unreachable for seconds after it loses one replica. Open.
- [restarted-replica-withholds-outcome](restarted-replica-withholds-outcome.md): a restarted replica withheld a certified outcome that no other member had. Fixed.
- [stopped-home-reachable](stopped-home-reachable.md): a home that received nothing counted as reachable. Fixed.
- [stream-on-delayed-link](stream-on-delayed-link.md): two organizations never connected over a round trip above 2 s. Fixed.

### Keys, tokens and access

- [certificate-expiry-unannounced](certificate-expiry-unannounced.md): no metric or alert preceded the expiry of a TLS certificate. Fixed.
- [condition-inputs-in-a-receipt](condition-inputs-in-a-receipt.md): a receipt disclosed another agent's zone and kW. Fixed.
- [declaration-after-token-rotation](declaration-after-token-rotation.md): after a token rotation, only the revoked token could recover a lost majority. Fixed.
- [declaration-with-invented-token](declaration-with-invented-token.md): a recovering replica accepted a disk declaration with any unknown token. Fixed.
- [ended-tokens-exhaust-heap](ended-tokens-exhaust-heap.md): expired and revoked tokens filled the heap. Fixed.
- [errors-disclose-pledges](errors-disclose-pledges.md): errors disclosed the state of another agent's pledge. Fixed.
- [expired-token-declares-disk](expired-token-declares-disk.md): an expired token declared a disk intact. Fixed, but a lone replica whose clock is ahead refuses a valid token.
- [expiring-token-creates-permanent-token](expiring-token-creates-permanent-token.md): an expiring admin token could create a permanent one. Fixed.
- [forgery-with-a-majority-of-keys](forgery-with-a-majority-of-keys.md): three forgeries that a majority of an organization's keys permits, and the bugs of old releases. Open; a survey at restart narrows one.
- [fork-across-key-rotation](fork-across-key-rotation.md): a second history across a key rotation was not reported. Fixed.
- [key-epoch-durability](key-epoch-durability.md): a key epoch was visible before its certificate was durable. Fixed.
- [lagging-replica-confirms-key-set](lagging-replica-confirms-key-set.md): a lagging replica confirmed a key set, and the organization stopped certifying. Fixed.
- [lost-token-secret](lost-token-secret.md): `token create` could lose the new secret, and with it the last admin token. Fixed.
- [readded-replica-retired-key](readded-replica-retired-key.md): a replica that was added again got its retired key. Fixed.
- [removed-replica-gets-tokens](removed-replica-gets-tokens.md): a removed replica received tokens from plain HTTPS clients. Fixed for a replica that learns of its removal.
- [retired-keys-halt](retired-keys-halt.md): a header that retired keys had signed halted an organization. Fixed.
- [retired-keys-halt-restarting-replica](retired-keys-halt-restarting-replica.md): retired keys halted a replica that had been down during their rotation. Fixed.
- [revoked-token-admits-organization](revoked-token-admits-organization.md): a revoked admin token admitted an organization. Fixed.
- [revoked-token-recreated](revoked-token-recreated.md): creating a revoked token again returned its unusable secret. Fixed.
- [rollback-after-key-rotation](rollback-after-key-rotation.md): a key rotation hid a rollback from the organization's own replicas. Fixed.
- [stray-file-among-signing-keys](stray-file-among-signing-keys.md): an unparsable file among the signing keys halted replicas. Fixed.
- [suspended-token-lease](suspended-token-lease.md): a replica that resumed from a suspension served a revoked token. Fixed.
- [tls-renewal-checks](tls-renewal-checks.md): `renew-tls` issued certificates that could not work. Fixed.
- [token-sent-to-another-organization](token-sent-to-another-organization.md): a command sent the user's token to another organization. Fixed.
- [verify-keys-stale-status](verify-keys-stale-status.md): `backup verify-keys` accepted an outdated key backup. Fixed.

### The API

- [bare-http-errors](bare-http-errors.md): statuses 414 and 431 had no error body, so a client retried forever. Fixed.
- [dot-segment-names](dot-segment-names.md): HTTP could not address the names `.` and `..`. New ones are refused; existing ones remain unaddressable.
- [early-streams-close-the-connection](early-streams-close-the-connection.md): HTTP/2 streams that preceded the server's settings closed the connection. Fixed.
- [effect-page-without-byte-limit](effect-page-without-byte-limit.md): a page of the effect feed had no limit in bytes. Fixed.
- [home-view-omits-own-fields](home-view-omits-own-fields.md): the home's view of a round omitted fields of its own pledges. Fixed.
- [http-1-0-refused](http-1-0-refused.md): HTTP/1.0 health checks got 501. Fixed.
- [http2-writability](http2-writability.md): a large gRPC response sometimes never got its trailers. Fixed.
- [idle-connections](idle-connections.md): idle unauthenticated connections exhausted file descriptors, and halted a replica. Fixed.
- [outage-burst-blocks-reads](outage-burst-blocks-reads.md): a burst of outage reports blocked every read. Fixed.
- [outcome-cursor](outcome-cursor.md): `WatchOutcomes` follows the round feed. Streams ended because replicas were busy, and never for their backlog.
- [outcome-stream](outcome-stream.md): the SDK's flow control delayed `WatchOutcomes` by seconds. Fixed.
- [resource-checks-block-reads](resource-checks-block-reads.md): a burst of resource checks blocked every read. Fixed.
- [round-feed-relative-start](round-feed-relative-start.md): a round feed that started at `now` skipped updates after a failover. Fixed.
- [stale-last-page](stale-last-page.md): the Java effect feed treated a stale page as the end of the feed. Fixed.
- [stale-read-after-a-pause](stale-read-after-a-pause.md): a stale read after a pause could be of any age. Fixed.
- [stale-withdrawal-answer](stale-withdrawal-answer.md): a withdrawal was answered with an older copy of its pledge. Fixed.
- [stream-starves-healthy-home](stream-starves-healthy-home.md): pledges to a paused home starved a stream's pledges to other homes. Fixed.
- [stream-unreadable-pledge](stream-unreadable-pledge.md): one unparsable pledge failed a stream's valid ones. Fixed.

### Memory and overload

- [certificates-retain-blocks](certificates-retain-blocks.md): cached certificates retained whole blocks, so a restored replica ran out of heap. Fixed.
- [deferred-announcement-not-shown](deferred-announcement-not-shown.md): a round's opener did not learn that a member's announcement was deferred. Fixed.
- [exit-during-the-warm-up](exit-during-the-warm-up.md): one of 210 replicas exited during its warm-up. The cause is unknown.
- [heap-too-small-for-the-group](heap-too-small-for-the-group.md): a replica whose heap was too small for the group ran out of memory without naming the required size. Fixed.
- [limits-exceed-heap](limits-exceed-heap.md): input within the documented limits exhausted a small heap. Fixed.
- [one-subject-fills-round-limit](one-subject-fills-round-limit.md): one subject could use a home's whole limit of rounds. Fixed.
- [overload-makes-pledges-late](overload-makes-pledges-late.md): overload and large rounds make timely pledges late. Partly fixed.
- [oversized-condition-parsed-whole](oversized-condition-parsed-whole.md): an oversized JSON condition was parsed completely on an event loop. Fixed.
- [repeated-keys-exhaust-heap](repeated-keys-exhaust-heap.md): repeats of one request in a committed block exhausted the heap at every start. Fixed.
- [retired-rounds-exhaust-heap](retired-rounds-exhaust-heap.md): acknowledging the effects of many large settled rounds exhausted the heap at every start. Fixed.
- [round-reads-exhaust-heap](round-reads-exhaust-heap.md): 4,000 agents that polled one round exhausted the heap. Fixed.

### Upgrades

- [admission-lowers-rules](admission-lowers-rules.md): an admission lowered new rounds to the federation's first rules version. Fixed.
- [agent-grants-lost-in-upgrade](agent-grants-lost-in-upgrade.md): an upgraded replica omitted an effect for an agent that was added during the upgrade. Fixed.
- [bootstrap-at-an-old-replica](bootstrap-at-an-old-replica.md): a replica of 0.2.0 applied `bootstrap` as a disk declaration. Fixed.
- [ignored-request-field](ignored-request-field.md): a replica silently ignored request fields that it did not know. Fixed.
- [retired-keys-halt-after-upgrade](retired-keys-halt-after-upgrade.md): an upgrade made a halt for retired keys permanent. Fixed.
- [silent-expiry-in-old-round](silent-expiry-in-old-round.md): an upgraded participant expired an effect of a version 1 round without a report. Fixed; two related cases remain open.
- [stand-down-at-the-activation](stand-down-at-the-activation.md): activating rules version 5 withheld a deferred effect without standing its round down. Fixed.
- [upgrade-check-unacknowledged-effects](upgrade-check-unacknowledged-effects.md): the upgrade check failed on a round whose log had grown. Fixed.

### Audit

- [audit-after-a-retirement](audit-after-a-retirement.md): `explain` and `history` contradicted the API after a retirement. Fixed.
- [audit-beside-running-backup](audit-beside-running-backup.md): an audit beside a running backup reported damage. Fixed.
- [audit-ignores-abandoned-grant](audit-ignores-abandoned-grant.md): `cross-check` missed a double count of an abandoned grant. Fixed.
- [audit-of-an-abandoned-round](audit-of-an-abandoned-round.md): the audit rejected an abandoned round's response, and omitted the abandonment. Fixed.
- [audit-selects-archive-with-gaps](audit-selects-archive-with-gaps.md): an audit with `--dir` could select an archive with gaps. Fixed.
- [control-characters-in-csv](control-characters-in-csv.md): another organization's text could inject terminal escapes and spreadsheet formulas into reports. Fixed.
- [cut-bundle-height](cut-bundle-height.md): `verify` overstated the height that a truncated bundle covers. Fixed; omitted later declines remain undetectable.
- [delayed-notice-accusation](delayed-notice-accusation.md): `cross-check` accused an honest home whose notices were delayed by a timer backlog. Fixed.
- [explanation-ignores-lost-activation](explanation-ignores-lost-activation.md): `explain` described a cancelled effect as activated. Fixed.
- [explanation-inherited-decline](explanation-inherited-decline.md): `explain` omitted a replacement's inherited decline. Fixed.
- [export-refused-by-its-own-charge](export-refused-by-its-own-charge.md): a home with little free heap refused every export with 429. Fixed.
- [failed-export-destroyed-bundle](failed-export-destroyed-bundle.md): a failed export overwrote an existing bundle. Fixed.
- [false-reasons-in-explain](false-reasons-in-explain.md): `explain` gave two false reasons for excluded pledges. Fixed.
- [history-index-locks](history-index-locks.md): the history index failed after a kill, beside a pager, with a shorter archive or on a hardened host. Fixed.
- [index-of-an-earlier-release](index-of-an-earlier-release.md): an index that release 0.4.0 had updated made an export omit messages. Fixed.
- [notice-audit-beside-standby](notice-audit-beside-standby.md): the cross-log audit misjudged how long a notice may wait for standby. Fixed.
- [participant-bundle-blames-wrong-pledge](participant-bundle-blames-wrong-pledge.md): the explanation of a participant's bundle attributed a decline to the wrong pledge. Fixed.
- [participant-bundle-settles-early](participant-bundle-settles-early.md): a participant's bundle counted as settled while its pledge was on standby. Fixed.
- [substituted-archive](substituted-archive.md): `cross-check` accepted a substituted history. Fixed.
- [unissued-effects-in-audit](unissued-effects-in-audit.md): the audit showed effects that were never issued as executed. Fixed.

### Clients and example agents

- [example-agents-late-terms-change](example-agents-late-terms-change.md): the example agents missed a round after a late change of their resource's terms. Fixed.
- [example-agents-locked-energy](example-agents-locked-energy.md): another round's lock permanently lowered an example agent's offer. Fixed.
- [example-agents-lost-condition](example-agents-lost-condition.md): a restarted example agent scheduled an effect whose condition was lost. Fixed.
- [example-agents-refused-offer](example-agents-refused-offer.md): the example agents never repeated a refused offer. Fixed.
- [example-agents-slow-start](example-agents-slow-start.md): a starting example agent pledged up to 87 s late beside 30,000 open rounds. Fixed.
- [example-agents-stale-terms](example-agents-stale-terms.md): the example agents kept an old product, and ignored the capacity schedule. Fixed.
- [example-agents-stop](example-agents-stop.md): four ordinary conditions stopped the example agents from pledging or reading effects. Fixed.
- [example-agents-truncated-view](example-agents-truncated-view.md): the example agents computed offers from truncated lists. Fixed by `free_shared_kw`.
- [example-agents-zero-offer](example-agents-zero-offer.md): the example agents kept a pledge whose offer had fallen to 0. Fixed.
- [pair-claims-twice-after-site-recovery](pair-claims-twice-after-site-recovery.md): both instances of a pair started one effect after a site recovery. Fixed.
- [python-cut-off-replica](python-cut-off-replica.md): a replica that was partitioned from its group delayed the Python client by 3 s. Fixed.
- [python-read-after-write](python-read-after-write.md): Python reported a successful withdrawal as a definite error. Fixed.
- [python-request-during-shutdown](python-request-during-shutdown.md): a Python request at interpreter shutdown could raise `RuntimeError` after it was sent. Fixed.
- [python-short-timeout](python-short-timeout.md): the Python client with a short timeout never left a paused replica. Fixed.
- [python-tuple-condition](python-tuple-condition.md): a tuple of conditions always gave an unknown result. Fixed.
- [runner-acknowledges-without-delivery](runner-acknowledges-without-delivery.md): the runner acknowledged effects that nothing delivered. Fixed.
- [runner-declines-across-site-recovery](runner-declines-across-site-recovery.md): a runner declined effects on evidence that a site recovery had changed. Fixed.
- [runner-declines-by-local-clock](runner-declines-by-local-clock.md): a runner with a fast clock declined live effects. Fixed.
- [runner-declines-delivered-effect](runner-declines-delivered-effect.md): a pair's runner with an outdated cursor file declined an effect that it had delivered. Fixed.
- [runner-dies-before-start](runner-dies-before-start.md): no dependent was warned if a single runner died before the start. Fixed.
- [runner-errors-stop-timers](runner-errors-stop-timers.md): an expired token or a full disk ended the runner's timers, and left the device running. Fixed.
- [runner-keeps-lost-effect](runner-keeps-lost-effect.md): after a site recovery, a runner delivered the lost effect's power. Fixed.
- [runner-lost-acknowledgement-response](runner-lost-acknowledgement-response.md): a runner that lost its acknowledgement's response delivered nothing, and stayed assured. Fixed.
- [runner-own-warning-after-restart](runner-own-warning-after-restart.md): a restarted runner never cleared its own warning. Fixed.
- [runner-replay-delays-notices](runner-replay-delays-notices.md): a runner that replayed a long feed kept a cancelled effect running. Fixed.
- [runner-restart-leaves-device-running](runner-restart-leaves-device-running.md): a restarted runner never stopped the device of an ended effect. Fixed.
- [runner-starts-cancelled-effect](runner-starts-cancelled-effect.md): the runner started a cancelled effect during or after an outage. Fixed.
- [sdk-dead-connections](sdk-dead-connections.md): the Java SDK kept dead connections. Fixed.
- [sdk-frame-log-race](sdk-frame-log-race.md): a race let the Java SDK write its token to gRPC's frame log. Fixed.
- [sdk-probe-with-revoked-token](sdk-probe-with-revoked-token.md): the Java SDK probed with a revoked token, which delayed its failover. Fixed.
- [sdk-returns-to-paused-replica](sdk-returns-to-paused-replica.md): the Java SDK kept returning to a paused replica. Fixed.
- [sdk-slow-link-failover](sdk-slow-link-failover.md): the Java SDK treated a slow link as a failed replica. Fixed.
- [sdk-update-lifts-agent-limits](sdk-update-lifts-agent-limits.md): an admin's update through an SDK lifted an agent's limits. Fixed.
- [unverified-response-fields](unverified-response-fields.md): the clients returned fields that no receipt proved. Fixed.

### The command and imports

- [cluster-commands-after-token-rotation](cluster-commands-after-token-rotation.md): `cluster status` showed ready replicas as down after the first admin token was revoked. Fixed.
- [command-empty-values](command-empty-values.md): an empty option value selected the default. Fixed.
- [command-misread-options](command-misread-options.md): the command misread window offsets, zero amounts, repeated options and decimal points. Fixed.
- [command-newer-than-replicas](command-newer-than-replicas.md): commands that replicas of 0.1.0 lack reported an unknown result. Fixed.
- [command-short-timeout](command-short-timeout.md): the command with a short `--timeout` never left a paused replica. Fixed.
- [documented-leave-command](documented-leave-command.md): the manual's example of `organization leave` was refused. Fixed.
- [expired-acknowledgement-not-shown](expired-acknowledgement-not-shown.md): `troth show` and the console hid an expired acknowledgement. Fixed.
- [federation-endpoint-dropped-ca](federation-endpoint-dropped-ca.md): `GET /v1/federation` served a dropped CA. Fixed.
- [host-name-with-trailing-dot](host-name-with-trailing-dot.md): a host name with a trailing dot made an organization unreachable. Fixed.
- [import-misread-rows](import-misread-rows.md): the import silently misread separators, units, sum rows and owners. Fixed.
- [import-of-a-deleted-resource](import-of-a-deleted-resource.md): an import refused a file that names a deleted resource. Fixed.
- [import-preview-ignores-agent-limits](import-preview-ignores-agent-limits.md): an import's dry run printed the ceiling as the capacity. Fixed.
- [import-reads-placeholders](import-reads-placeholders.md): the import read `NULL` and `-` as names. Fixed.
- [import-refused-valid-exports](import-refused-valid-exports.md): the import refused valid exports that 0.2.0 accepts. Fixed.
- [import-second-header](import-second-header.md): the import ignored a second header with another unit. Fixed.
- [import-titles-and-shifted-cells](import-titles-and-shifted-cells.md): the import stored wrong resources for misread titles and shifted cells. Fixed.
- [outage-of-another-organizations-resource](outage-of-another-organizations-resource.md): `troth outage` for another organization's resource declined the caller's own plant. Fixed.
- [relative-resume-cursor](relative-resume-cursor.md): `troth updates` printed a resume cursor that skips rounds. Fixed.
- [resource-commands-and-the-ceiling](resource-commands-and-the-ceiling.md): `resource put` and `resource show` ignored the ceiling's rules. Fixed.
- [scheduled-stand-down-hides-lost-target](scheduled-stand-down-hides-lost-target.md): a scheduled stand-down hid `BELOW TARGET` in the command's output. Fixed.
- [stand-down-at-a-past-time](stand-down-at-a-past-time.md): `troth end --at` with a past time stopped every plant at once. Fixed.
- [status-body-timeout](status-body-timeout.md): `replica status` had no timeout for a response's body. Fixed; a status request without a majority still fails.
- [token-creation-with-relative-expiry](token-creation-with-relative-expiry.md): a repeat of `token create --expires +90d` never printed the secret. Fixed.
- [updates-unknown-home](updates-unknown-home.md): `troth updates` accepted an unknown home. Fixed.
- [valid-times-refused](valid-times-refused.md): valid RFC 3339 times and ISO 8601 durations were refused. Fixed.

### OpenADR

- [openadr-acknowledged-withheld-effect](openadr-acknowledged-withheld-effect.md): another client's acknowledgement of a withheld effect blocked a controller's events. Fixed.
- [openadr-answer-size](openadr-answer-size.md): a controller's required answer exceeded the adapter's body limit. Fixed.
- [openadr-changed-settings](openadr-changed-settings.md): a corrected `sign` did not reach the controller. Fixed.
- [openadr-clock](openadr-clock.md): one poll with a wrong clock dropped events permanently. Fixed.
- [openadr-conformance](openadr-conformance.md): modification numbers, event order and registration ids departed from OpenADR 2.0b. Fixed, with stated exceptions.
- [openadr-deleted-resource](openadr-deleted-resource.md): one deleted resource stopped the adapter. Fixed.
- [openadr-earlier-ids](openadr-earlier-ids.md): a lost state file left a controller with two events for one effect. Partly fixed.
- [openadr-early-stand-down](openadr-early-stand-down.md): a withheld effect was declined 5 minutes before its own stand-down. Fixed.
- [openadr-ended-withheld-effect](openadr-ended-withheld-effect.md): an event whose withheld first effect had ended was never cancelled. Fixed.
- [openadr-extension-over-decline](openadr-extension-over-decline.md): an extension over an old decline replaced a running event. Fixed.
- [openadr-hidden-stand-down](openadr-hidden-stand-down.md): a withheld effect hid a scheduled stand-down from the controller. Fixed.
- [openadr-late-replacement-answer](openadr-late-replacement-answer.md): an accepted answer to a replacement event did not prevent its decline. Fixed.
- [openadr-line-pledge](openadr-line-pledge.md): the adapter declined a line's effect because its product was not the round's. Fixed.
- [openadr-lost-opt-out](openadr-lost-opt-out.md): an `optOut` that failed once was lost. Fixed.
- [openadr-old-state-number](openadr-old-state-number.md): after an old state file, an event's number stayed below the controller's. Fixed.
- [openadr-opt-out-across-restart](openadr-opt-out-across-restart.md): an `optOut` that crossed a restart was discarded. Fixed.
- [openadr-product-change](openadr-product-change.md): a change of product reversed the sign of a dispatch. Fixed.
- [openadr-receipt-page](openadr-receipt-page.md): the adapter's page limit made it skip a receipt's verification. Fixed.
- [openadr-refused-warning](openadr-refused-warning.md): a controller that refused a warning's modification had its effect declined. Fixed.
- [openadr-remapped-controller](openadr-remapped-controller.md): a remapped controller kept the events of its former resource. Fixed.
- [openadr-restart-decline](openadr-restart-decline.md): a restart declined a running, acknowledged effect. Fixed.
- [openadr-restart-raises-number](openadr-restart-raises-number.md): a restart modified every event that had ever had a warning. Fixed.
- [openadr-restored-mapping](openadr-restored-mapping.md): a controller that returned to its first resource ran the wrong events. Fixed.
- [openadr-revived-event](openadr-revived-event.md): a late effect reused the id of an ended event. Fixed.
- [openadr-site-recovery](openadr-site-recovery.md): after a site recovery, late answers applied to another effect with the same id. Fixed.
- [openadr-stale-replies](openadr-stale-replies.md): the adapter answered from a stale time and a stale cache, and queued requests outlasted their timeout. Fixed.
- [openadr-unanswered-replacement](openadr-unanswered-replacement.md): an unanswered replacement event was never requested again. Fixed.
- [openadr-unconfirmed-delivery](openadr-unconfirmed-delivery.md): an effect in delivery was declined if its controller did not answer again. It now gets a warning, with stated exceptions.
- [openadr-unknown-home](openadr-unknown-home.md): one unverifiable effect blocked all of a controller's events. Fixed.
- [openadr-unknown-home-responses](openadr-unknown-home-responses.md): the adapter could not read the response to an effect of an unknown home. Fixed.
- [openadr-unknown-version](openadr-unknown-version.md): after a lost state file, an `optOut` declined too few or too many effects. Fixed.
- [openadr-unsent-cancellation](openadr-unsent-cancellation.md): an answer consumed a cancellation that was never sent. Fixed.
- [openadr-warnings](openadr-warnings.md): the adapter dropped every warning. Fixed.
- [openadr-withheld-cancellation](openadr-withheld-cancellation.md): a withheld effect was declined without a cancellation. Fixed.
- [openadr-withheld-decline](openadr-withheld-decline.md): declining a withheld effect cancelled an event that never included it. Fixed, except across a restart.

### Console

- [console-after-standby-and-retirement](console-after-standby-and-retirement.md): the console misled after a standby call, a stand-down or a retirement. Fixed.
- [console-causes](console-causes.md): the console's lists contradicted its pages, and its reasons misled. Fixed.
- [console-double-click](console-double-click.md): a double-click declined another pledge. Fixed.
- [console-false-statements](console-false-statements.md): the console and the resource view stated false amounts and states. Fixed.
- [console-omitted-organizations](console-omitted-organizations.md): the console said "All" for an audience that omits members. Fixed.
- [console-pending-pledge](console-pending-pledge.md): the console could not decline a pending pledge. Fixed.
- [texts-after-a-retirement](texts-after-a-retirement.md): three texts and controls of the console and the audit were wrong. Fixed.

### Testing and verification

- [bit-flip-undone-by-sync](bit-flip-undone-by-sync.md): the simulator's sync undid an injected bit flip on the device only. Fixed.
- [checker-accepts-premature-loss](checker-accepts-premature-loss.md): the history checker accepted a loss that only a later decline justified. Fixed.
- [checker-drops-votes-at-parking](checker-drops-votes-at-parking.md): the history checker dropped votes that a parked round kept. Fixed.
- [checker-rejects-declined-replacement](checker-rejects-declined-replacement.md): the history checker rejected a valid declined replacement. Fixed.
- [checks-outside-ci](checks-outside-ci.md): CI ran neither the operations manual nor the promise check. Fixed.
- [client-test-failover-race](client-test-failover-race.md): the SDK's tests raced its failover timeout. Fixed.
- [clock-step-beside-dead-member](clock-step-beside-dead-member.md): the fault injector skipped a leader's clock step beside a dead member. Fixed.
- [late-warning-passes-the-checker](late-warning-passes-the-checker.md): the history checker accepted a warning of any delay. Fixed.
- [planted-bugs-older-java](planted-bugs-older-java.md): the audit step of the planted bugs did not run with an older default Java. Fixed.
- [promise-check-ignores-answer-lifetime](promise-check-ignores-answer-lifetime.md): the promise check lacked two rules of version 3. Fixed.
- [promise-check-verdict](promise-check-verdict.md): the promise check's verdict depended on its random order of faults. Fixed.
- [rejected-random-histories](rejected-random-histories.md): the history checker rejected some valid random histories with administrative changes. Fixed.
- [tests-that-race-deadlines](tests-that-race-deadlines.md): tests on real processes raced their rounds' deadlines. Fixed; lists what still depends on speed.
- [unpinned-rules-version-2](unpinned-rules-version-2.md): no test pinned rules version 2. Fixed; also lists how it differs from version 3.
- [unreported-unreachable-home](unreported-unreachable-home.md): the history checker accepted an owner that never reported an unreachable home. Fixed.
- [upgrade-check-compares-wording](upgrade-check-compares-wording.md): the upgrade check failed on a reworded verdict. Fixed.

### Releases, operations and reviews

- [contradictory-documents](contradictory-documents.md): the documents contradicted each other in 17 statements. Fixed.
- [damaged-start-up-cache](damaged-start-up-cache.md): a damaged JVM start-up cache crashed every start. Fixed by a checksum.
- [files-of-another-user](files-of-another-user.md): commands that rewrite a replica's files replaced symbolic links, and reset owners and modes. Fixed.
- [infrastructure-failures](infrastructure-failures.md): DNS outages, JDK updates, nginx's defaults and bursts of handshakes. Partly fixed.
