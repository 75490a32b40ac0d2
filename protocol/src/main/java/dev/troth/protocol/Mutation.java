package dev.troth.protocol;

import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * The planted bugs, which show that the checks can fail. The code tests {@link #isActive} at each bug's mutation point,
 * and {@code testkit/planted-bugs/checks.txt} names the checks that must catch it. A release has no {@link Selector}, so
 * no option can activate one, and the compilers remove the tests.
 */
public enum Mutation {
    /** The holds of an abandoned round become free. */
    ABANDONED_HOLD_RELEASED,
    /** An abort marks as taken only what does not fit beside the pledges that hold. */
    ABORT_OMITS_TAKEN_CAPACITY,
    /** A round of pooled grants aborts for capacity that an undecided rival has requested. */
    ABORT_ON_AVAILABLE,
    /** A round aborts for capacity that a rival only intends to commit. */
    ABORT_ON_EXPECTED,
    /** An owner reports only the last of a block's acknowledgements in one round. */
    ACKNOWLEDGEMENT_NOT_REPORTED,
    /** A leader activates the next rules version once one other member has confirmed it. */
    ACTIVATION_BY_ANY_MEMBER,
    /** An organization does not tell idle peers that it has activated a rules version. */
    ACTIVATION_NOT_ANNOUNCED,
    /** A capped round requests every available pledge, and not only its selection. */
    ALL_PLEDGES_REQUESTED,
    /** A home takes an Applied whose pledges_hash contradicts the outcome. */
    APPLIED_HASH_UNCHECKED,
    /** Standby that misses required_kw is called before an overdue owner's, which then exceeds max_kw. */
    CALL_BEFORE_STAND_DOWN,
    /** A call that would restore an effect beyond max_kw is rejected, although it fits without that effect. */
    CALL_DISPLACES_NO_EFFECT,
    /** A called condition may rest on the standby of an overdue owner. */
    CALL_RESTS_ON_OVERDUE_OWNER,
    /** Blocks of version 5 finalize with the cap rule of version 4. */
    CAP_RULE_OF_VERSION_4,
    /** An agent may raise a capacity above the admin's. */
    CEILING_IGNORED,
    /** A notice that a closure entry causes ignores the entry's conditional kW. */
    CLOSURE_CONDITIONAL_KW_IGNORED,
    /** One invalid closure entry discards the rest of its delivery. */
    CLOSURE_DISCARDED_AFTER_DEFECT,
    /** A round's summary stays pending until the block ends, while the round sends its next message. */
    CLOSURE_FOLLOWS_NEXT_MESSAGE,
    /** A summary takes the oldest closure entry, so one missing entry shifts those of the later rounds. */
    CLOSURE_PAIRED_BY_POSITION,
    /** A follower commits each entry of the current term that it has synced, without a majority. */
    COMMIT_WITHOUT_MAJORITY,
    /** A home counts a report that crossed its later request. */
    CROSSED_REPORT_COUNTED,
    /** A day's lower bound allows each group one member, whatever its max_count. */
    DAY_BOUND_CALLS_ONE_MEMBER,
    /** A day's lower bound requires the target although the round prices a shortfall. */
    DAY_BOUND_IGNORES_SHORTFALL,
    /** A day's lower bound omits the pledges that the home has excluded. */
    DAY_BOUND_OMITS_EXCLUDED,
    /** A condition is checked only in the first interval of its pledge. */
    DAY_CONDITION_CHECKED_ONCE,
    /** A day's lower bound treats a required pledge under any_of as a link. */
    DAY_OPTIONAL_LINK_PRICED,
    /** A decision reads a resource without ending its deferred holds. */
    DECISION_READS_DEFERRED_HOLD,
    /** A group holds the energy of its largest member, whatever its max_count. */
    GROUP_HOLDS_ONE_MEMBER,
    /** An owner applies an outcome that exceeds one of its groups. */
    OUTCOME_BEYOND_GROUP_APPLIED,
    /** An effect with its own window is late, or expires, by the round's window. */
    EFFECT_EXPIRES_WITH_ROUND,
    /** A day is finalized although an owner that it calls is not fresh. */
    DAY_IGNORES_FRESHNESS,
    /** A day commits a pledge that was declined during the search. */
    DAY_CALLS_DECLINED_PLEDGE,
    /** A day takes a valid proposal although the baseline is cheaper. */
    DAY_IGNORES_BASELINE,
    /** A standby call ignores the zone limits. */
    CALL_IGNORES_ZONE_LIMITS,
    /** A decline before the outcome releases the capacity of a firm pledge. */
    DECLINED_CAPACITY_RELEASED,
    /** The completion of a deadline releases the kW of outcomes that the owner has not applied. */
    COMPLETE_RELEASES_ALL,
    /** The granted kW of a declined pledge become free when the grant falls. */
    DECLINED_GRANT_RELEASED,
    /** A decline lowers the grant at once. */
    DECLINE_LOWERS_GRANT,
    /** A restart counts a committed pledge whose hold is deferred both as held and as committed. */
    DEFERRED_HOLD_RESTORED_AS_COMMITTED,
    /** A limit that the owner reported before the deadline aborts a round. */
    EARLY_LIMIT_ABORTS,
    /** A notice subtracts the declined pledges, but not those that rest on them. */
    DEPENDENTS_NOT_NOTIFIED,
    /** The state digest subtracts a row's stored value although a later checkpoint has replaced it. */
    DIGEST_OF_STALE_ROW,
    /** A home counts a pledge that was declined before its decision. */
    EARLY_DECLINE_IGNORED,
    /** An agent is told to act for a window that has ended. */
    EFFECT_AFTER_WINDOW,
    /** A round's hash chain omits the time of each event. */
    EVENT_TIME_NOT_HASHED,
    /** A round keeps closing after its window has ended. */
    FINALIZED_AFTER_WINDOW,
    /** A grant ends with its first deferred hold, and the claim's other commitments follow later. */
    GRANT_ENDS_BEFORE_ITS_HOLDS,
    /** A resource raises a grant to its share before the recalled rival has released it. */
    GRANT_IGNORES_RIVALS,
    /** The selection never drops a pledge that fits. */
    GREEDY_SELECTION,
    /** A replica that is copying the history takes a row that it lacks for absent. */
    HISTORY_NOT_READ,
    /** An outcome defers the end of a hold although another round waits for its capacity. */
    HOLD_DEFERRED_FOR_WAITER,
    /** An owner does not notice that the home of its effect is unreachable. */
    HOME_NOT_PROBED,
    /** An owner logs an unreachable home 30 s late. */
    HOME_REPORTED_LATE,
    /** A replica reads only the membership record that was rolled back with its data directory. */
    HOST_RECORD_IGNORED,
    /** A resource reports what another round holds or intends as capacity that cannot be attained. */
    INTENT_ABORTS_RIVAL,
    /** A round sends its first warning 3 s after the timeout. */
    LATE_WARNING,
    /** A resource releases a lock 1 s after the round's deadline, without a message from the home. */
    LOCK_RELEASED_ON_TIMEOUT,
    /** The answers of all voters end a recovery, however many of them have lost their disks. */
    LOST_DISKS_COUNTED,
    /** Agents are not told that their round has fallen below its target. */
    LOST_TARGET_NOT_NOTIFIED,
    /** A home's later message is executed before the postponed summary of its round. */
    MESSAGE_PASSES_POSTPONED_SUMMARY,
    /** A lease request that a release has crossed still grants its meters at the owner. */
    METER_ANSWER_CROSSES_RELEASE,
    /** The registrar leases a meter that another resource holds. */
    METER_LEASED_TWICE,
    /** An owner admits a pledge outside its resource's leases. */
    METER_LEASE_IGNORED,
    /** An owner releases a meter that a pledge or a commitment still uses. */
    METER_RELEASED_IN_USE,
    /** A row of several rounds logs an unreachable owner only in its first round. */
    MONITOR_VISITS_FIRST_ROUND,
    /** A call under max_kw waits for its owners, and probes none that has answered before. */
    NO_PROBE_BEFORE_CALL,
    /** A closing round probes an owner only if none has before. */
    NO_PROBE_WHEN_CLOSING,
    /** A round that awaits an answer before its first attempt requests no probe. */
    NO_PROBE_WHILE_WAITING,
    /** A leader never subscribes through its followers. */
    NO_PROXY_ROUTES,
    /** The home takes expected_kw from a report that crossed a later request. */
    OLD_ESTIMATE_COUNTED,
    /** A decision cites the freshness that an earlier block has stated. */
    OLD_FRESHNESS_CITED,
    /** An answer from long before the round became ready is fresh. */
    OLD_PROBE_COUNTED,
    /** One failed owner counts as the home's own lag, and prolongs the wait for its answer. */
    ONE_STALE_PEER_IS_LAG,
    /** A home applies only the first number of an {@code effects_acknowledged}. */
    ONLY_FIRST_ACKNOWLEDGEMENT_APPLIED,
    /** The home's own outage counts toward a round's grace. */
    OUTAGE_COUNTS_AS_GRACE,
    /** A decision that was solved in the background outlasts a decline. */
    OUTDATED_BACKGROUND_DECISION,
    /** A call under max_kw follows the merit order, even if a cheaper owner is overdue. */
    OVERDUE_OWNER_CALLED_FIRST,
    /** A member with accepted pledges also certifies that it has none. */
    OWNER_CERTIFIES_NO_PLEDGE,
    /** An owner gives no notice for the issued effects that require its own declined pledge. */
    OWN_DEPENDENTS_NOT_NOTIFIED,
    /** A round of pooled grants does not wait for the rounds that have priority. */
    NO_PRIORITY_WAIT,
    /** An overdue owner's answer does not wake a parked round. */
    PARKED_ROUND_NOT_WOKEN,
    /** A parked round selects only among the owners that are not overdue. */
    PARKED_ROUND_TESTS_ONCE,
    /** An outcome leaves its pool as large as it was. */
    POOL_NOT_DEBITED,
    /** A home lets each of its rounds select all that their pool holds. */
    POOL_SHARED_BY_ALL_ROUNDS,
    /** A round opens with its home's rules version, whatever its audience has. */
    PEER_VERSION_IGNORED,
    /** A new energy budget does not count the commitments that were pruned. */
    PRUNED_ENERGY_FORGOTTEN,
    /** An acknowledgement that leaves others outstanding updates no warning and enables no call. */
    REASSESSMENT_OMITTED,
    /** A reassessment is due after the shortest delay, however many others are pending. */
    REASSESSMENT_WITHOUT_BACKLOG,
    /** The home keeps a recalled grant. */
    RECALL_IGNORED,
    /** A change of the registry is accepted again. */
    REGISTRY_CHANGE_REPLAYED,
    /** A governance key counts once for each of its signatures. */
    REGISTRY_SIGNER_COUNTED_TWICE,
    /** A suspended member still pledges, and homes accept that. */
    REGISTRY_SUSPENSION_IGNORED,
    /** Any replacement satisfies a condition that names a pledge. */
    REQUIRED_AMOUNT_IGNORED,
    /** The search may release an effect that every call of the target restores. */
    RESTORED_EFFECTS_RELEASED,
    /** Messages are still sent to a retired organization. */
    RETIRED_STREAM_EXTENDED,
    /** A capped round releases its cheapest pledges first. */
    REVERSED_MERIT_ORDER,
    /** A selection that a block of version 4 has cached serves blocks of version 5. */
    SELECTION_CACHED_ACROSS_ACTIVATION,
    /** A replica publishes a block on its own signature, without waiting for a majority. */
    SEND_BEFORE_CERTIFICATION,
    /** A round is settled as soon as it has sent Activate. */
    SETTLED_BEFORE_ACTIVATION,
    /** The inbox delivers a slice again instead of dropping it as stale. */
    SKIPPED_DUPLICATE_CHECK,
    /** The Raft log reports its records as durable without syncing them. */
    SKIPPED_FSYNC,
    /** The last receiver of a shared batch does not get it. */
    SKIPPED_SHARED_BATCH,
    /** A probe answer stays fresh for ever. */
    STALE_PROBE_COUNTED,
    /** An answer stays fresh for ever. */
    STALE_VOTE_COUNTED,
    /** A wait for a probe answer times out in a block behind a stall. */
    STALL_BLOCK_ENDS_WAIT,
    /** A round searches for no call if each standby pledge exceeds {@code max_kw} at its full kW. */
    STANDBY_MINIMUM_IGNORED,
    /** A checkpoint omits the changes to a page of pledge states that an earlier one has written. */
    STATE_PAGE_WRITTEN_ONCE,
    /** An organization that has never answered its early request counts as fresh. */
    UNANSWERED_EARLY_REQUEST_COUNTED,
    /** The further work of a common deadline ignores the size of the batches. */
    UNBOUNDED_COMMON_DEADLINE,
    /** A shared pledge's lock holds power, but no energy. */
    UNCOUNTED_LOCKED_ENERGY,
    /** A resource tests each pledge against its energy budget, but forgets what earlier ones have reserved. */
    UNCOUNTED_RESERVED_ENERGY,
    /** An acknowledged effect is assured although its condition needs one that is not. */
    UNMET_CONDITION_ASSURED,
    /** A resource's view shows a deferred hold as undecided. */
    VIEW_COUNTS_DEFERRED_HOLD,
    /** A starting replica trusts its disk, and votes without the recovery handshake. */
    VOTE_AFTER_DISK_LOSS,
    /** A round waits for all of its claims after grace. */
    WAIT_AFTER_GRACE,
    /** A pledge that is withdrawn after its early request keeps its lock. */
    WITHDRAWN_PLEDGE_KEEPS_LOCK;

    /** A service that only the test tools provide. */
    public interface Selector {
        /** Returns the one mutation of this process, or null. */
        @Nullable
        Mutation selectMutation();
    }

    private static final @Nullable Mutation ACTIVE = ServiceLoader.load(Selector.class)
            .findFirst()
            .map(Selector::selectMutation)
            .orElse(null);

    public boolean isActive() {
        return this == ACTIVE;
    }
}
