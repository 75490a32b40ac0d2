# Journal index

## Closing rounds

[applying-outcomes](applying-outcomes.md), [avoidable-expiry](avoidable-expiry.md), [block-overhead](block-overhead.md), [certified-terms](certified-terms.md),
[checkpoint-tail](checkpoint-tail.md), [closing-evaluation](closing-evaluation.md), [common-deadline-at-the-home](common-deadline-at-the-home.md),
[common-deadline-collapse](common-deadline-collapse.md), [confirmations-alternate-forever](confirmations-alternate-forever.md), [contended-rounds](contended-rounds.md),
[early-lock-of-false-condition](early-lock-of-false-condition.md), [early-request-blocks-a-sibling](early-request-blocks-a-sibling.md), [early-requests](early-requests.md),
[early-requests-exceed-a-slice](early-requests-exceed-a-slice.md), [early-taken-vote](early-taken-vote.md), [expiry-by-a-wait-for-priority](expiry-by-a-wait-for-priority.md),
[finalization-at-window-end](finalization-at-window-end.md), [firm-confirmation](firm-confirmation.md), [fresh-confirmation](fresh-confirmation.md),
[freshness-bound-doubles](freshness-bound-doubles.md), [hard-limits](hard-limits.md), [idle-waiters](idle-waiters.md), [large-rounds](large-rounds.md),
[level-triggered-closing](level-triggered-closing.md), [locks-preceded-grants](locks-preceded-grants.md), [packing-search](packing-search.md),
[partition-changes-outcome](partition-changes-outcome.md), [pinned-rules-version-3](pinned-rules-version-3.md), [pledge-taken-by-an-intent](pledge-taken-by-an-intent.md),
[precommitted-round-over-a-slow-link](precommitted-round-over-a-slow-link.md), [reason-counts-unconfirmed-pledges](reason-counts-unconfirmed-pledges.md),
[reassignment-parks-during-confirmation](reassignment-parks-during-confirmation.md), [refresh-waits-for-unneeded-answer](refresh-waits-for-unneeded-answer.md),
[refresh-without-the-distant-owner](refresh-without-the-distant-owner.md), [slow-home-restarts-grace](slow-home-restarts-grace.md),
[small-sibling-aborts-a-round](small-sibling-aborts-a-round.md), [stand-down](stand-down.md), [standby](standby.md), [warm-up](warm-up.md)

- [closure-format](closure-format.md): version 6 sends each owner one entry for a round, and the audience one summary. It gains little by itself; has the profile and the design of cohorts.
- [shared-batches](shared-batches.md): one batch of summaries is hashed and archived once for a whole audience, and each owner's part stays a leaf of its own.

## Conditions and caps

[abort-omits-taken-capacity](abort-omits-taken-capacity.md), [cap-beside-a-slow-participant](cap-beside-a-slow-participant.md),
[cap-calls-most-expensive-pledges](cap-calls-most-expensive-pledges.md), [cap-expires-round](cap-expires-round.md),
[cap-expires-round-with-short-decide-by](cap-expires-round-with-short-decide-by.md), [cap-rule-misses-subset](cap-rule-misses-subset.md), [cap-selection](cap-selection.md),
[cap-skips-own-pledge](cap-skips-own-pledge.md), [condition-on-withdrawn-replacement](condition-on-withdrawn-replacement.md), [condition-solver](condition-solver.md),
[earlier-loss-uses-up-standby-wait](earlier-loss-uses-up-standby-wait.md), [home-outage-inverts-merit-order](home-outage-inverts-merit-order.md),
[max-kw-aborts-a-round-that-fits](max-kw-aborts-a-round-that-fits.md), [stand-down-despite-sufficient-standby](stand-down-despite-sufficient-standby.md),
[standby-call-misses-the-target](standby-call-misses-the-target.md), [standby-ignores-a-lost-condition](standby-ignores-a-lost-condition.md),
[standby-rests-on-an-unassured-effect](standby-rests-on-an-unassured-effect.md), [standby-rests-on-overdue-owner](standby-rests-on-overdue-owner.md),
[standby-search-beside-an-unsupportive-effect](standby-search-beside-an-unsupportive-effect.md),
[standby-search-with-total-conditions](standby-search-with-total-conditions.md), [standby-wait-passes-the-start](standby-wait-passes-the-start.md)

- [market-day](market-day.md): a solver outside the fold clears 96 intervals, and the fold verifies its selection and lower bound. Lists the wiring that remains.

## Resources and escrow

- [pooled-grant-schema](pooled-grant-schema.md): one grant for each home, deadline and resource, as cumulative step functions.

[admin-put-lifts-limits](admin-put-lifts-limits.md), [budget-changes](budget-changes.md), [departure-waits-for-uncommitted-window](departure-waits-for-uncommitted-window.md),
[device-fleets](device-fleets.md), [discarded-energy-locks](discarded-energy-locks.md), [empty-grant-blocks-deletion](empty-grant-blocks-deletion.md),
[energy-history](energy-history.md), [escrow-fold](escrow-fold.md), [escrow-limits](escrow-limits.md), [final-refusal-beside-grants](final-refusal-beside-grants.md),
[firm-pledge-displaces-shared-pledge](firm-pledge-displaces-shared-pledge.md), [grants](grants.md), [partly-delivered-outcome](partly-delivered-outcome.md),
[resource-ceiling](resource-ceiling.md), [resource-view-contradicts-write](resource-view-contradicts-write.md), [retirement](retirement.md),
[stale-admin-put](stale-admin-put.md), [unused-budget-blocks-round](unused-budget-blocks-round.md)

- [outage-blocks-pledges](outage-blocks-pledges.md): an outage lowers the schedule through a proxy agent, which every released fold enforces.

## Effects and notices

[acknowledgement-deadline-after-the-stand-down-limit](acknowledgement-deadline-after-the-stand-down-limit.md), [acknowledgement-expiry](acknowledgement-expiry.md),
[active-effects-omit-stand-down](active-effects-omit-stand-down.md), [called-notice-overstates-remaining-kw](called-notice-overstates-remaining-kw.md),
[called-pledge-misses-target-lost](called-pledge-misses-target-lost.md), [decline-blocked-by-pending-change](decline-blocked-by-pending-change.md),
[declines-and-notices](declines-and-notices.md), [deferred-effect-on-a-retired-owner](deferred-effect-on-a-retired-owner.md),
[deferred-effect-waits-for-its-owner](deferred-effect-waits-for-its-owner.md),
[deferred-effect-waits-for-unrelated-organization](deferred-effect-waits-for-unrelated-organization.md),
[deferred-effects-beside-contingencies](deferred-effects-beside-contingencies.md), [detection-on-a-slow-link](detection-on-a-slow-link.md),
[effect-on-own-declined-pledge](effect-on-own-declined-pledge.md), [effect-runner](effect-runner.md),
[effects-after-a-recorded-decline](effects-after-a-recorded-decline.md), [effects-overstated-remaining-power](effects-overstated-remaining-power.md),
[former-agent-listed-again](former-agent-listed-again.md), [former-agent-never-told-to-stop](former-agent-never-told-to-stop.md),
[healthy-plants-declined-as-unacknowledged](healthy-plants-declined-as-unacknowledged.md), [home-delays-its-own-notice](home-delays-its-own-notice.md),
[last-message-can-be-lost](last-message-can-be-lost.md), [moved-stand-down-is-erased](moved-stand-down-is-erased.md),
[no-warning-while-an-early-notice-waits](no-warning-while-an-early-notice-waits.md), [outage-after-a-stand-down](outage-after-a-stand-down.md),
[outage-leaves-pledges](outage-leaves-pledges.md), [responses-before-due-timers](responses-before-due-timers.md), [silent-participants](silent-participants.md),
[stall-outlasts-window](stall-outlasts-window.md), [unreachable-owners](unreachable-owners.md), [warning-after-a-late-stand-down](warning-after-a-late-stand-down.md),
[warning-ahead-of-its-notice](warning-ahead-of-its-notice.md), [warning-between-two-calls](warning-between-two-calls.md), [warnings-by-default](warnings-by-default.md)

## Replication

[alternating-leaders](alternating-leaders.md), [blocked-log-output](blocked-log-output.md), [catch-up-over-narrow-link](catch-up-over-narrow-link.md),
[early-commit](early-commit.md), [early-voter-commit-loses-a-block](early-voter-commit-loses-a-block.md), [election-over-long-round-trip](election-over-long-round-trip.md),
[false-rebuild-after-state-transfer](false-rebuild-after-state-transfer.md), [handovers-on-equal-links](handovers-on-equal-links.md),
[lagging-follower-is-ready](lagging-follower-is-ready.md), [leader-failover](leader-failover.md), [leader-uplink](leader-uplink.md), [lossy-leader](lossy-leader.md),
[microraft-integration](microraft-integration.md), [narrow-leader-link](narrow-leader-link.md), [probe-decreases-commit-index](probe-decreases-commit-index.md),
[queued-route](queued-route.md), [reads-through-the-leader](reads-through-the-leader.md), [replica-health](replica-health.md), [replica-pipeline](replica-pipeline.md),
[restart-loop-stalls-sources](restart-loop-stalls-sources.md), [slow-exit-after-sigterm](slow-exit-after-sigterm.md),
[snapshot-over-long-round-trip](snapshot-over-long-round-trip.md), [source-restart-during-state-transfer](source-restart-during-state-transfer.md),
[sources-lose-the-checkpoint](sources-lose-the-checkpoint.md), [stale-rejection-logs-an-error](stale-rejection-logs-an-error.md),
[stalled-disk-readiness](stalled-disk-readiness.md), [stalled-leader-store](stalled-leader-store.md), [state-transfer-pauses-execution](state-transfer-pauses-execution.md),
[state-transfer-under-load](state-transfer-under-load.md), [sudden-round-trip-increase](sudden-round-trip-increase.md), [uncertified-stall](uncertified-stall.md)

## Storage and backups

[abandoned-archive-repair](abandoned-archive-repair.md), [abandoned-backup-blames-the-group](abandoned-backup-blames-the-group.md),
[abandoned-backup-confirmed](abandoned-backup-confirmed.md), [abandoned-backup-sends-after-joining](abandoned-backup-sends-after-joining.md),
[altered-backup](altered-backup.md), [archive-read-error](archive-read-error.md), [archive-scrub](archive-scrub.md), [block-archive](block-archive.md),
[block-discarded-before-spare-copy](block-discarded-before-spare-copy.md), [block-transfer](block-transfer.md), [certified-formats](certified-formats.md),
[correct-backup-halted](correct-backup-halted.md), [damaged-last-log-record](damaged-last-log-record.md), [deleted-archive-segment](deleted-archive-segment.md),
[deleted-spare-directory](deleted-spare-directory.md), [failed-archive-sync](failed-archive-sync.md), [failed-backup-sync](failed-backup-sync.md),
[failed-log-sync](failed-log-sync.md), [frozen-store-blocks-exit](frozen-store-blocks-exit.md), [history-storage](history-storage.md),
[interrupted-restore](interrupted-restore.md), [last-certificate-damaged](last-certificate-damaged.md), [log-scrub-halt](log-scrub-halt.md),
[lost-block-starved-repairs](lost-block-starved-repairs.md), [name-index](name-index.md), [needed-block-repaired-last](needed-block-repaired-last.md),
[overlapping-backups](overlapping-backups.md), [raft-log-store](raft-log-store.md), [read-outlasts-timeout](read-outlasts-timeout.md),
[rebuilt-replica-readiness](rebuilt-replica-readiness.md), [replacement-with-one-store-down](replacement-with-one-store-down.md),
[restored-abandoned-blocks](restored-abandoned-blocks.md), [restored-majority](restored-majority.md), [restored-segment-not-adopted](restored-segment-not-adopted.md),
[scrub-findings-after-restart](scrub-findings-after-restart.md), [scrub-leaked-direct-memory](scrub-leaked-direct-memory.md),
[scrub-of-unconfirmed-members](scrub-of-unconfirmed-members.md), [scrub-passed-with-one-store](scrub-passed-with-one-store.md),
[scrub-races-log-retirement](scrub-races-log-retirement.md), [scrub-skipped-state-store](scrub-skipped-state-store.md),
[slow-archive-stalls-stream](slow-archive-stalls-stream.md), [slow-syncs-at-new-segment](slow-syncs-at-new-segment.md),
[snapshot-drops-unarchived-blocks](snapshot-drops-unarchived-blocks.md), [spare-copies-deleted-too-early](spare-copies-deleted-too-early.md),
[spare-copies-fill-the-disk](spare-copies-fill-the-disk.md), [state-digest](state-digest.md), [state-store](state-store.md), [state-transfer](state-transfer.md),
[stores-refused-uploads](stores-refused-uploads.md), [two-hops-one-sync](two-hops-one-sync.md), [unnoticed-archive-damage](unnoticed-archive-damage.md),
[unnoticed-log-damage](unnoticed-log-damage.md), [unreadable-state-files](unreadable-state-files.md)

## Membership and disk declarations

[abandoned-key-set-spreads](abandoned-key-set-spreads.md), [add-accepts-recreated-replica](add-accepts-recreated-replica.md),
[add-ignores-replaces](add-ignores-replaces.md), [copied-cluster-directory](copied-cluster-directory.md),
[corrected-address-stops-replica](corrected-address-stops-replica.md), [damaged-owner-file](damaged-owner-file.md),
[declaration-beside-a-silent-peer](declaration-beside-a-silent-peer.md), [declaration-beside-a-survivor](declaration-beside-a-survivor.md),
[declaration-disk-error](declaration-disk-error.md), [declaration-of-a-cut-log](declaration-of-a-cut-log.md),
[first-launch-record-ignores-home](first-launch-record-ignores-home.md), [lost-log-halt](lost-log-halt.md), [malformed-member-address](malformed-member-address.md),
[peer-refuses-readded-replicas](peer-refuses-readded-replicas.md), [removal-before-blocks-are-copied](removal-before-blocks-are-copied.md),
[replacement-crash](replacement-crash.md), [replayed-declaration](replayed-declaration.md), [replica-ignores-returned-members](replica-ignores-returned-members.md),
[replica-recovery](replica-recovery.md), [restart-beside-a-dead-member](restart-beside-a-dead-member.md),
[retired-peer-halts-recovered-site](retired-peer-halts-recovered-site.md), [returned-host-stops-recovered-site](returned-host-stops-recovered-site.md),
[rollback-halt-after-restart](rollback-halt-after-restart.md), [rollback-with-equal-message-count](rollback-with-equal-message-count.md),
[second-first-start](second-first-start.md), [shared-membership-directory](shared-membership-directory.md),
[site-recovery-waits-for-removed-replica](site-recovery-waits-for-removed-replica.md), [snapshot-beside-a-removed-dead-member](snapshot-beside-a-removed-dead-member.md),
[stale-groups](stale-groups.md), [unfilled-disk-counted-as-kept](unfilled-disk-counted-as-kept.md), [unlogged-declaration](unlogged-declaration.md),
[unused-first-start-permit](unused-first-start-permit.md)

## Clocks

[backlog-as-clock-skew](backlog-as-clock-skew.md), [clock-behind-certificates](clock-behind-certificates.md), [clock-source-jump](clock-source-jump.md),
[drifting-clock](drifting-clock.md), [frozen-follower-clock](frozen-follower-clock.md), [frozen-leader-clocks](frozen-leader-clocks.md),
[group-clock](group-clock.md), [leader-without-confirmed-time](leader-without-confirmed-time.md), [one-clock-decided-answers](one-clock-decided-answers.md),
[samples-over-long-round-trip](samples-over-long-round-trip.md), [suspended-group](suspended-group.md)

## Links between organizations

[admission-after-replacements](admission-after-replacements.md), [answers-after-retirement](answers-after-retirement.md),
[backlog-on-narrow-link](backlog-on-narrow-link.md), [distant-peer-unreachable](distant-peer-unreachable.md),
[empty-replica-confirms-leader](empty-replica-confirms-leader.md), [hosts-with-several-addresses](hosts-with-several-addresses.md),
[idle-relay-unknown](idle-relay-unknown.md), [key-change-during-retirement](key-change-during-retirement.md), [large-packet-black-hole](large-packet-black-hole.md),
[oversized-vote-batch](oversized-vote-batch.md), [peer-flow-control](peer-flow-control.md), [peer-links](peer-links.md),
[peer-misses-replacements](peer-misses-replacements.md), [proxied-relay](proxied-relay.md), [relay-on-delayed-link](relay-on-delayed-link.md),
[relay-on-narrow-link](relay-on-narrow-link.md), [relay-with-one-replica](relay-with-one-replica.md),
[relayed-failover-on-a-saturated-link](relayed-failover-on-a-saturated-link.md), [restarted-replica-withholds-outcome](restarted-replica-withholds-outcome.md),
[stopped-home-reachable](stopped-home-reachable.md), [stream-on-delayed-link](stream-on-delayed-link.md)

## Keys, tokens and access

[agent-scope](agent-scope.md), [certificate-expiry-unannounced](certificate-expiry-unannounced.md), [condition-inputs-in-a-receipt](condition-inputs-in-a-receipt.md),
[declaration-after-token-rotation](declaration-after-token-rotation.md), [declaration-with-invented-token](declaration-with-invented-token.md),
[ended-tokens-exhaust-heap](ended-tokens-exhaust-heap.md), [errors-disclose-pledges](errors-disclose-pledges.md), [expired-token-declares-disk](expired-token-declares-disk.md),
[expiring-token-creates-permanent-token](expiring-token-creates-permanent-token.md), [forgery-with-a-majority-of-keys](forgery-with-a-majority-of-keys.md),
[fork-across-key-rotation](fork-across-key-rotation.md), [key-epoch-durability](key-epoch-durability.md),
[lagging-replica-confirms-key-set](lagging-replica-confirms-key-set.md), [lost-token-secret](lost-token-secret.md), [peer-authentication](peer-authentication.md),
[readded-replica-retired-key](readded-replica-retired-key.md), [relay-encryption](relay-encryption.md), [removed-replica-gets-tokens](removed-replica-gets-tokens.md),
[retired-keys-halt](retired-keys-halt.md), [retired-keys-halt-restarting-replica](retired-keys-halt-restarting-replica.md),
[revoked-token-admits-organization](revoked-token-admits-organization.md), [revoked-token-recreated](revoked-token-recreated.md),
[rollback-after-key-rotation](rollback-after-key-rotation.md), [stray-file-among-signing-keys](stray-file-among-signing-keys.md),
[suspended-token-lease](suspended-token-lease.md), [tls-renewal-checks](tls-renewal-checks.md), [token-expiry](token-expiry.md), [token-lease](token-lease.md),
[token-sent-to-another-organization](token-sent-to-another-organization.md), [verify-keys-stale-status](verify-keys-stale-status.md)

## The API

[abandoned-puts](abandoned-puts.md), [api-service](api-service.md), [bare-http-errors](bare-http-errors.md), [definite-errors](definite-errors.md),
[definite-results](definite-results.md), [dot-segment-names](dot-segment-names.md), [early-streams-close-the-connection](early-streams-close-the-connection.md),
[effect-page-without-byte-limit](effect-page-without-byte-limit.md), [feed-at-a-deadline](feed-at-a-deadline.md), [home-view-omits-own-fields](home-view-omits-own-fields.md),
[http-1-0-refused](http-1-0-refused.md), [http2-writability](http2-writability.md), [idle-connections](idle-connections.md),
[outage-burst-blocks-reads](outage-burst-blocks-reads.md), [outcome-stream](outcome-stream.md), [reads-and-the-fold](reads-and-the-fold.md),
[resource-checks-block-reads](resource-checks-block-reads.md), [round-feed](round-feed.md), [round-feed-relative-start](round-feed-relative-start.md),
[stale-last-page](stale-last-page.md), [stale-read-after-a-pause](stale-read-after-a-pause.md), [stale-withdrawal-answer](stale-withdrawal-answer.md),
[stream-starves-healthy-home](stream-starves-healthy-home.md), [stream-unreadable-pledge](stream-unreadable-pledge.md)

- [reads-cost-what-they-return](reads-cost-what-they-return.md): a local index of unended effects, history scans in turns, one encoding of each round update, and preloading a silent owner's rounds.

## Memory and overload

[api-memory](api-memory.md), [bounded-memory](bounded-memory.md), [certificates-retain-blocks](certificates-retain-blocks.md), [crowded-resource](crowded-resource.md),
[deferred-announcement-not-shown](deferred-announcement-not-shown.md), [exit-during-the-warm-up](exit-during-the-warm-up.md),
[heap-too-small-for-the-group](heap-too-small-for-the-group.md), [limits-exceed-heap](limits-exceed-heap.md),
[one-subject-fills-round-limit](one-subject-fills-round-limit.md), [overload](overload.md), [overload-makes-pledges-late](overload-makes-pledges-late.md),
[oversized-condition-parsed-whole](oversized-condition-parsed-whole.md), [repeated-keys-exhaust-heap](repeated-keys-exhaust-heap.md),
[retired-rounds-exhaust-heap](retired-rounds-exhaust-heap.md), [round-reads-exhaust-heap](round-reads-exhaust-heap.md)

## Upgrades

[admission-lowers-rules](admission-lowers-rules.md), [agent-grants-lost-in-upgrade](agent-grants-lost-in-upgrade.md),
[bootstrap-at-an-old-replica](bootstrap-at-an-old-replica.md), [ignored-request-field](ignored-request-field.md), [pinned-rules-version-4](pinned-rules-version-4.md),
[pinned-rules-version-5](pinned-rules-version-5.md), [retired-keys-halt-after-upgrade](retired-keys-halt-after-upgrade.md), [rules-upgrade](rules-upgrade.md),
[silent-expiry-in-old-round](silent-expiry-in-old-round.md), [stand-down-at-the-activation](stand-down-at-the-activation.md),
[upgrade-check-unacknowledged-effects](upgrade-check-unacknowledged-effects.md)

## Audit

[audit](audit.md), [audit-after-a-retirement](audit-after-a-retirement.md), [audit-beside-running-backup](audit-beside-running-backup.md),
[audit-ignores-abandoned-grant](audit-ignores-abandoned-grant.md), [audit-of-an-abandoned-round](audit-of-an-abandoned-round.md),
[audit-selects-archive-with-gaps](audit-selects-archive-with-gaps.md), [audit-without-the-home](audit-without-the-home.md),
[control-characters-in-csv](control-characters-in-csv.md), [cut-bundle-height](cut-bundle-height.md), [delayed-notice-accusation](delayed-notice-accusation.md),
[explanation-ignores-lost-activation](explanation-ignores-lost-activation.md), [explanation-inherited-decline](explanation-inherited-decline.md),
[export-refused-by-its-own-charge](export-refused-by-its-own-charge.md), [failed-export-destroyed-bundle](failed-export-destroyed-bundle.md),
[false-reasons-in-explain](false-reasons-in-explain.md), [history-index](history-index.md), [history-index-locks](history-index-locks.md),
[index-of-an-earlier-release](index-of-an-earlier-release.md), [notice-audit-beside-standby](notice-audit-beside-standby.md),
[participant-bundle-blames-wrong-pledge](participant-bundle-blames-wrong-pledge.md), [participant-bundle-settles-early](participant-bundle-settles-early.md),
[substituted-archive](substituted-archive.md), [unissued-effects-in-audit](unissued-effects-in-audit.md)

- [parallel-audit](parallel-audit.md): the history index verifies ahead and buffers rows. One archive cannot be replayed in parallel ranges, because it has no snapshots.

## Clients and example agents

[batches](batches.md): batch calls without a new rule, one runner for 100,000 effects, listings, and the Python client's connections.

[client-failover](client-failover.md), [example-agents](example-agents.md), [example-agents-late-terms-change](example-agents-late-terms-change.md),
[example-agents-locked-energy](example-agents-locked-energy.md), [example-agents-lost-condition](example-agents-lost-condition.md),
[example-agents-refused-offer](example-agents-refused-offer.md), [example-agents-slow-start](example-agents-slow-start.md),
[example-agents-stale-terms](example-agents-stale-terms.md), [example-agents-stop](example-agents-stop.md), [example-agents-truncated-view](example-agents-truncated-view.md),
[example-agents-zero-offer](example-agents-zero-offer.md), [load-balancers](load-balancers.md),
[pair-claims-twice-after-site-recovery](pair-claims-twice-after-site-recovery.md), [python-client](python-client.md), [python-cut-off-replica](python-cut-off-replica.md),
[python-read-after-write](python-read-after-write.md), [python-request-during-shutdown](python-request-during-shutdown.md), [python-short-timeout](python-short-timeout.md),
[python-tuple-condition](python-tuple-condition.md), [runner-acknowledges-without-delivery](runner-acknowledges-without-delivery.md),
[runner-declines-across-site-recovery](runner-declines-across-site-recovery.md), [runner-declines-by-local-clock](runner-declines-by-local-clock.md),
[runner-declines-delivered-effect](runner-declines-delivered-effect.md), [runner-dies-before-start](runner-dies-before-start.md),
[runner-errors-stop-timers](runner-errors-stop-timers.md), [runner-keeps-lost-effect](runner-keeps-lost-effect.md),
[runner-lost-acknowledgement-response](runner-lost-acknowledgement-response.md), [runner-own-warning-after-restart](runner-own-warning-after-restart.md),
[runner-replay-delays-notices](runner-replay-delays-notices.md), [runner-restart-leaves-device-running](runner-restart-leaves-device-running.md),
[runner-starts-cancelled-effect](runner-starts-cancelled-effect.md), [runner-stored-schedule](runner-stored-schedule.md), [sdk-dead-connections](sdk-dead-connections.md),
[sdk-frame-log-race](sdk-frame-log-race.md), [sdk-probe-with-revoked-token](sdk-probe-with-revoked-token.md),
[sdk-returns-to-paused-replica](sdk-returns-to-paused-replica.md), [sdk-slow-link-failover](sdk-slow-link-failover.md), [sdk-trust-anchors](sdk-trust-anchors.md),
[sdk-update-lifts-agent-limits](sdk-update-lifts-agent-limits.md), [unverified-response-fields](unverified-response-fields.md)

## The command and imports

[cluster-commands-after-token-rotation](cluster-commands-after-token-rotation.md), [command-empty-values](command-empty-values.md),
[command-misread-options](command-misread-options.md), [command-newer-than-replicas](command-newer-than-replicas.md), [command-short-timeout](command-short-timeout.md),
[command-timeout-over-long-round-trip](command-timeout-over-long-round-trip.md), [csv-rows-mean-what-they-say](csv-rows-mean-what-they-say.md),
[documented-leave-command](documented-leave-command.md), [expired-acknowledgement-not-shown](expired-acknowledgement-not-shown.md),
[federation-endpoint-dropped-ca](federation-endpoint-dropped-ca.md), [host-name-with-trailing-dot](host-name-with-trailing-dot.md),
[import-misread-rows](import-misread-rows.md), [import-of-a-deleted-resource](import-of-a-deleted-resource.md),
[import-preview-ignores-agent-limits](import-preview-ignores-agent-limits.md), [import-reads-placeholders](import-reads-placeholders.md),
[import-refused-valid-exports](import-refused-valid-exports.md), [import-second-header](import-second-header.md),
[import-titles-and-shifted-cells](import-titles-and-shifted-cells.md), [outage-of-another-organizations-resource](outage-of-another-organizations-resource.md),
[relative-resume-cursor](relative-resume-cursor.md), [resource-commands-and-the-ceiling](resource-commands-and-the-ceiling.md),
[scheduled-stand-down-hides-lost-target](scheduled-stand-down-hides-lost-target.md), [stand-down-at-a-past-time](stand-down-at-a-past-time.md),
[status-body-timeout](status-body-timeout.md), [token-creation-with-relative-expiry](token-creation-with-relative-expiry.md), [updates-unknown-home](updates-unknown-home.md),
[valid-times-refused](valid-times-refused.md)

## OpenADR

[openadr-acknowledged-withheld-effect](openadr-acknowledged-withheld-effect.md), [openadr-answer-size](openadr-answer-size.md),
[openadr-changed-settings](openadr-changed-settings.md), [openadr-clock](openadr-clock.md), [openadr-conformance](openadr-conformance.md),
[openadr-deleted-resource](openadr-deleted-resource.md), [openadr-earlier-ids](openadr-earlier-ids.md), [openadr-early-stand-down](openadr-early-stand-down.md),
[openadr-ended-withheld-effect](openadr-ended-withheld-effect.md), [openadr-events](openadr-events.md), [openadr-extension-over-decline](openadr-extension-over-decline.md),
[openadr-hidden-stand-down](openadr-hidden-stand-down.md), [openadr-late-replacement-answer](openadr-late-replacement-answer.md), [openadr-line-pledge](openadr-line-pledge.md),
[openadr-logged-answers](openadr-logged-answers.md), [openadr-lost-opt-out](openadr-lost-opt-out.md), [openadr-old-state-number](openadr-old-state-number.md),
[openadr-opt-out-across-restart](openadr-opt-out-across-restart.md), [openadr-product-change](openadr-product-change.md), [openadr-receipt-page](openadr-receipt-page.md),
[openadr-refused-warning](openadr-refused-warning.md), [openadr-remapped-controller](openadr-remapped-controller.md), [openadr-restart-decline](openadr-restart-decline.md),
[openadr-restart-raises-number](openadr-restart-raises-number.md), [openadr-restored-mapping](openadr-restored-mapping.md), [openadr-revived-event](openadr-revived-event.md),
[openadr-site-recovery](openadr-site-recovery.md), [openadr-stale-replies](openadr-stale-replies.md), [openadr-unanswered-replacement](openadr-unanswered-replacement.md),
[openadr-unconfirmed-delivery](openadr-unconfirmed-delivery.md), [openadr-unknown-home](openadr-unknown-home.md),
[openadr-unknown-home-responses](openadr-unknown-home-responses.md), [openadr-unknown-version](openadr-unknown-version.md),
[openadr-unsent-cancellation](openadr-unsent-cancellation.md), [openadr-warnings](openadr-warnings.md), [openadr-withheld-cancellation](openadr-withheld-cancellation.md),
[openadr-withheld-decline](openadr-withheld-decline.md)

## Console

[console](console.md), [console-after-standby-and-retirement](console-after-standby-and-retirement.md), [console-causes](console-causes.md),
[console-double-click](console-double-click.md), [console-false-statements](console-false-statements.md),
[console-omitted-organizations](console-omitted-organizations.md), [console-pending-pledge](console-pending-pledge.md),
[texts-after-a-retirement](texts-after-a-retirement.md)

## Performance

[aligned-deadlines](aligned-deadlines.md), [api-cost](api-cost.md), [block-cost](block-cost.md), [block-latency](block-latency.md), [block-pacing](block-pacing.md),
[cheaper-rules-2](cheaper-rules-2.md), [closing-trace](closing-trace.md), [cost-of-release-0.5-fixes](cost-of-release-0.5-fixes.md), [cost-of-rules-2](cost-of-rules-2.md),
[cost-of-the-fixes](cost-of-the-fixes.md), [damaged-start-up-cache](damaged-start-up-cache.md), [fold-cost](fold-cost.md), [growth](growth.md),
[home-pledge-cost](home-pledge-cost.md), [jvm-options](jvm-options.md), [one-machine-earlier-builds](one-machine-earlier-builds.md),
[one-machine-earlier-releases](one-machine-earlier-releases.md), [one-machine-throughput](one-machine-throughput.md), [peer-cpu](peer-cpu.md),
[pledge-cost-version-4](pledge-cost-version-4.md), [pledge-layout](pledge-layout.md), [recovery-time](recovery-time.md), [settled-round-reads](settled-round-reads.md),
[sixty-organizations](sixty-organizations.md), [sixty-organizations-version-4](sixty-organizations-version-4.md), [slice-verification](slice-verification.md),
[start-up](start-up.md), [state-layout](state-layout.md), [where-the-time-goes](where-the-time-goes.md)

- [steady-load](steady-load.md): deferred background slices, outcomes without a rate limit, and small blocks on the event loops. Sixty organizations still overload one machine.

## Testing and verification

[bit-flip-undone-by-sync](bit-flip-undone-by-sync.md), [checker-accepts-premature-loss](checker-accepts-premature-loss.md),
[checker-drops-votes-at-parking](checker-drops-votes-at-parking.md), [checker-rejects-declined-replacement](checker-rejects-declined-replacement.md),
[checks-outside-ci](checks-outside-ci.md), [client-test-failover-race](client-test-failover-race.md), [clock-step-beside-dead-member](clock-step-beside-dead-member.md),
[closing-oracles](closing-oracles.md), [history-checker](history-checker.md), [late-warning-passes-the-checker](late-warning-passes-the-checker.md),
[load-generator](load-generator.md), [model-checking](model-checking.md), [planted-bugs-older-java](planted-bugs-older-java.md), [promise-check](promise-check.md),
[promise-check-ignores-answer-lifetime](promise-check-ignores-answer-lifetime.md), [promise-check-verdict](promise-check-verdict.md),
[rejected-random-histories](rejected-random-histories.md), [simulation](simulation.md), [tests-that-race-deadlines](tests-that-race-deadlines.md),
[unpinned-rules-version-2](unpinned-rules-version-2.md), [unreported-unreachable-home](unreported-unreachable-home.md),
[upgrade-check-compares-wording](upgrade-check-compares-wording.md), [version-2-oracles](version-2-oracles.md)

- [streaming-checker](streaming-checker.md): the history checker looks ahead for each round's last mention, releases the round after it, and checks exported files.

## Releases, operations and reviews

[contradictory-documents](contradictory-documents.md), [files-of-another-user](files-of-another-user.md), [first-version](first-version.md),
[new-user-trial](new-user-trial.md), [operations](operations.md), [release-contents](release-contents.md), [review-of-the-fast-core](review-of-the-fast-core.md),
[review-of-the-fast-node](review-of-the-fast-node.md), [site-recovery](site-recovery.md), [test-tools-archive](test-tools-archive.md), [unreleased-speed-work](unreleased-speed-work.md)
