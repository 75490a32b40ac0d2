package dev.troth.core.rules;

/** A difference between rules versions. A version has every feature that it or an earlier one introduced. */
public enum Feature {
    // These follow the version that a round opened with.

    /** A decision rests only on organizations that have answered a recent request. */
    FRESH_CONFIRMATION(2),

    /** A round is settled only when each Activate has been answered. */
    ACKNOWLEDGED_ACTIVATION(2),

    /** A round that has not precommitted aborts when its window ends. */
    WINDOW_EXPIRY(2),

    /** A decline can precede the outcome, and the home sends a notice for one that follows it. */
    ANNOUNCED_DECLINES(2),

    /** A required pledge or resource must hold with an amount. */
    CONDITION_AMOUNTS(2),

    /** Offers and answers cover the terms, Applied covers the outcome, and a round's events form a hash chain. */
    CERTIFIED_TERMS(2),

    /** The home asks each participant one round trip before the deadline. */
    EARLY_REQUESTS(2),

    /** The home takes the decline of a withdrawn pledge, so a decline is sent directly behind a pending change. */
    DECLINES_BEHIND_CHANGES(3),

    /** Owners grant kW and the home selects the pledges. Probes replace Confirm, and there are no votes or locks. */
    GRANT_CLOSING(4),
    /** The leader logs each block's timer work as a number. */
    LOGGED_TIMER_WORK(4),
    /** Announcements have a window at any heap. A full one delays the member's announcement, and refuses no round. */
    DEFERRED_ANNOUNCEMENTS(4),
    /** A round can have standby and hard limits, and can stand down. Declines have a cause and a reason. */
    CONTINGENCIES(4),

    // These follow the version of the block, in a round of any version. A sender uses their fields only if the
    // receiver has certified that version too.

    /** The home may ask again for a pledge that only its own round's locks made TAKEN. */
    VOTE_RETRIES(3),
    /** An outcome has what its receiver needs to evaluate its own conditions again. */
    CONDITION_INPUTS(3),
    /** In a round without notices, an Activate names the effects that have lost their condition. */
    LOST_ACTIVATIONS(3),

    // These follow the version of the block.

    /** An early request is never TAKEN, and a home releases the lock of a pledge whose condition cannot hold. */
    PROVISIONAL_EARLY_LOCKS(3),

    /** A decline is recorded while the pledge or a change of it awaits the home's answer. */
    DECLINES_WHILE_PENDING(3),
    /** A Confirm from after the deadline closes a participation, so that its delayed declines precede the answer. */
    DECLINES_BEFORE_ANSWERS(3),
    /** A command on another agent's pledge gets PERMISSION_DENIED, whatever the pledge's state. */
    PERMISSION_BEFORE_STATE(3),
    /** A withdrawal also marks the pledges that the withdrawn one replaced, so a condition cannot name them. */
    WITHDRAWN_REPLACEMENTS(3),
    /** A block with a timer backlog also fires the timers that became due last. */
    RECENT_TIMERS(3),
    /** The last part of a home's round budget is for the subjects that use little of it. */
    ROUND_BUDGET_RESERVE(3),

    /** A home leaves time to deliver an outcome or an activation before the window ends, and ends its waits before an expiry. */
    DELIVERY_MARGIN(3),

    /** The timeout of a Confirm starts no earlier than the grace period, and restarts after the home's own outage. */
    CONFIRMATION_GRACE(3),

    /** An answer is fresh only for a short time after its arrival, however often the bound has doubled. */
    ANSWER_LIFETIME(3),

    /** A deferred effect does not wait for a Confirmed that its condition does not need. */
    INDEPENDENT_ACTIVATION(3),

    /** An owner issues no effect whose condition its own declines have made false. */
    CHECKED_EFFECTS(3),

    /** An owner reports an expired effect as declined if the round's version has no report of an expiry. */
    REPORTED_EXPIRY(3),

    /** Each reason of a finalized round counts only the pledges that hold. */
    FINAL_SET_REASONS(3),

    /** If no pass fits the cap, the cap rule searches the subsets of the pledges. */
    CAP_SUBSET_SEARCH(3),
    /** If that search finds no fit either, the cap rule uses branch and bound over amounts and conditions. */
    CAP_PACKING_SEARCH(4),
    /** In a round with grants, caps and {@code max_kw} take the cheapest valid selection, and an abort states only what is proven. */
    MERIT_ORDER_SEARCH(5),
    /** A standby call is the cheapest valid one, and rests on no overdue owner. */
    STANDBY_SEARCH(5),

    /** A header's digest covers the whole state, in a logical encoding. Version 1 chains the changed rows. */
    WHOLE_STATE_DIGEST(2),

    /** An organization records its peers' versions, and opens each round with the newest that its audience has. */
    ROUND_VERSIONS(2),

    /** An effect that is declined, or whose window has ended, is not issued, and the feed has notices. */
    EFFECT_NOTICES(2),

    /** The log of a resource or a participation determines its state. */
    COMPLETE_ESCROW_LOG(2),

    /** Withdrawing a pledge that was replaced is refused. */
    CHECKED_WITHDRAWALS(2),

    /** A participant refuses an outcome that contradicts the round's terms or the condition of its own pledge. */
    CHECKED_OUTCOMES(2),

    /** A condition that names what can never hold is refused. */
    CHECKED_REFERENCES(2),

    /** The limit on a home's rounds falls as the federation grows. A receiver applies it by the round's version. */
    FEDERATION_ROUND_BUDGET(2),

    /** A home bounds the memory of the pledges that it has accepted, for each organization and in total. */
    OFFER_BUDGET(2),

    /** A receiver limits its peers' offers and announcements to its memory, which a block's {@code max_charged_bytes} bounds. */
    FLOW_CONTROL(3),
    /** Before a home pauses an owner, that owner refuses its largest pledges and its heaviest subjects. */
    OFFER_PRESSURE(4),
    /** A home with free memory extends its windows for offers, and honours a window until its reduction is acknowledged. */
    ELASTIC_OFFER_WINDOW(4),
    /** A home keeps all of an earlier, larger budget's window free until its reduction is acknowledged. */
    RESERVED_OFFER_WINDOWS(5),
    /** The last of an organization's memory for pledges is for the subjects that use little. */
    SUBJECT_SHARES(4),
    /** A block's {@code pledge_memory_gib} sets that memory. */
    PLEDGE_MEMORY_SETTING(4),
    /** Resources and their windows are charged for their compact layout. */
    COMPACT_CHARGES(4),

    /** A block can have {@code behind_stall}. */
    STALL_BLOCKS(3),

    /** A block can have {@code throttles_timers}. */
    THROTTLED_TIMERS(3),

    /** A timer prunes commitments and logs that. Version 1 prunes while it captures a checkpoint. */
    LOGGED_PRUNING(2),

    /** An organization's resources and pledges are charged for their memory, and a block's commands for their work. */
    ESCROW_LIMITS(2),

    /** The commands between two checkpoints are charged for the large rows of retired rounds that they name. */
    RETIRED_ROW_BUDGET(3),

    /** The TAKEN votes of one block have a bounded size. Further ones follow in later blocks. */
    BOUNDED_VOTE_BYTES(3),

    /** Early grant requests count as timer work, which bounds their size in one block. */
    EARLY_REQUEST_WORK(5),

    /** A finalized round warns of effects that are not acknowledged, and an owner of a home that does not answer. */
    WARNINGS(4),
    /** A home probes the owners of the effects that it finalizes, and assures none of an unreachable or retired owner. */
    OWNER_MONITORING(5),
    /** An acknowledgement can have {@code valid_for}, and a home assures no effect whose acknowledgement has expired. */
    ACKNOWLEDGEMENT_EXPIRY(5),
    /** While a notice waits for a standby call, the effects that it would cancel have a warning. */
    STANDBY_WAIT_WARNINGS(5),
    /** A deferred effect does not time out while its activation awaits only the answers of owners that are not overdue. */
    ACTIVATION_BEFORE_TIMEOUT(5),
    /** In a round with grants, a deferred effect that rests on a retired owner is withheld, and omitted from {@code required_kw}. */
    UNSUPPORTIVE_RETIRED_OWNERS(5),
    /** A member that abandons a round without its outcome makes false the leaves that name its pledges or resources. */
    ABANDONED_REFERENCES(5),
    /** After an abandonment, members report their lost pledges to each other, and keep the inputs of their conditions. */
    LOSS_REPORTS(5),
    /** A member that has abandoned a round gets the home's certified outcome from any member that has it. */
    OUTCOME_FORWARDING(5),
    /**
     * The budget for retired rows refuses no acknowledgement whose {@code acknowledge_within} or {@code valid_for} is running,
     * and charges neither it nor a decline beyond the token's share. It refuses a command on small rows only if its token has
     * named a large one beyond its share.
     */
    UNTHROTTLED_ACKNOWLEDGEMENTS(5),
    /** An owner probes a home more often over a slow link, whose longer timeout would delay the detection of an outage. */
    SLOW_LINK_PROBES(5),
    /** A response follows its effect's due timers, and an outage until the window's end skips no stand-down or warning. */
    CHECKED_DEADLINES(5),
    /** A default audience omits the members that are not known to have warnings. */
    MINIMUM_ROUND_VERSION(5),
    /**
     * A home refuses an {@code acknowledge_within} that would end too late for the stand-down of {@code required_kw},
     * and sets a default {@code decide_by} that keeps it in time.
     */
    CHECKED_ACKNOWLEDGEMENT_LEAD(5),
    /** The TARGET_LOST notice of a called pledge has the call's {@code remaining_kw}, not the round's earlier one. */
    CALL_REMAINING_KW(5),
    /** A notice that precedes the home's answer has a lower bound as its {@code remaining_kw}. */
    NOTICE_LOWER_BOUND(4),
    /** Applied and Activated list the effects that were not issued, so a bundle shows the state of each. */
    CERTIFIED_ISSUANCE(4),
    /** The state digest has one sum for the live state and one for the history, so each can be verified alone. */
    LIVE_STATE_DIGEST(4),
    /** In a burst of outcomes, Applied can follow in a later block. */
    POSTPONED_APPLIED(4),

    /** A revoked token admits no organization, although the API accepted the command before the revocation. */
    AUTHENTICATED_ADMISSIONS(3),
    /** A token can have {@code expires_at}. */
    TOKEN_EXPIRY(4),
    /** The effect feed stores a resource's former agents. No event depends on it, but all replicas must store equal rows. */
    FORMER_AGENTS(5),
    /** The state has a row for each new token's secret, so the test for a reused secret needs no memory. */
    TOKEN_SECRET_ROWS(5),
    /** An organization can leave, and can retire a peer. It applies to the rounds of every version. */
    RETIREMENT(4),
    /** The stream to a retiring peer carries each END_OF_EPOCH, without which that peer cannot verify the stream's end. */
    RETIRING_EPOCH_ENDS(5),
    /** A delivery report is refused once no message can reach the round's home. */
    REFUSED_UNSENDABLE_REPORTS(5),
    /** A registrar orders the changes of members and leases meters, and an organization certifies its own CAs. */
    REGISTRY(6),
    /** The admission of a member has a receipt. */
    ADMISSION_RECEIPTS(4),
    /** An admin's put with a stale version leaves an agent's limits in force only if it repeats the admin's last put. */
    CHECKED_PUT_REPEATS(3),
    /** A put tests exactly the budgets that it adds or lowers, against all energy of their periods that is not declined. */
    CHECKED_BUDGET_CHANGES(3),
    /** Each budget in force records which part of its pruned energy is declined, wherever its period starts. */
    DECLINED_BUDGET_ENERGY(4),
    /** Lock requests for disjoint windows compete only in a budget period that may lack the energy for all of them. */
    SCARCE_ENERGY_CONFLICTS(3),
    /** A budget whose consumed energy version 1 may have discarded counts as overdrawn, for new locks and in views. */
    DISCARDED_ENERGY_OVERDRAWS(3),
    /** A firm pledge leaves room for every set of a round's shared pledges that fits, in whichever order they arrived. */
    PROTECTED_SUBSETS(5),
    /** An intent prevents no recall, and only capacity that is not attainable makes a pledge CAPACITY_TAKEN. */
    ADVISORY_INTENTS(5),
    /** The rounds of a chain yield only if one of them could otherwise reach its limit or outlast its grace. */
    YIELDS_ONLY_NEAR_LIMIT(5),
    /** The prediction of a chain counts the kW that a capped round needs for its target as committed. */
    CAPPED_PREDICTIONS(5),
    /** The searches of a chain's prediction have a bounded number of steps. */
    BOUNDED_PREDICTION_STEPS(5),
    /** Locks and grants have one order of priority. */
    MERGED_PRIORITY(5),
    /** A firm pledge that only grants or recallable locks exclude gets a retryable refusal. */
    RETRYABLE_GRANT_CONFLICTS(5),
    /** A grant that is empty or all declined prevents no deletion. */
    DELETION_BESIDE_EMPTY_GRANTS(5),
    /** A participant's departure waits only for the windows in which it has a commitment. */
    COMMITTED_DELIVERY_END(5),
    /** A commitment names as many of its rounds as a resource's view can list. */
    NAMED_COMMITMENTS(5),
    /** Any operator may cancel a round, not only its opener. */
    SHARED_CANCELLATION(4),
    /** An operator may withdraw a pledge, which an outage needs while the pledge's round is open. */
    OPERATOR_WITHDRAWALS(5),
    /** The refusal of a firm pledge recommends shared escrow only if a shared pledge would be admitted. */
    CHECKED_SHARING_ADVICE(6),
    /** The terms that an admin sets bound those that an agent sets. */
    RESOURCE_CEILING(2),
    /** A home's rounds of one deadline share a grant on each resource. The round's version decides, never the block's. */
    POOLED_GRANTS(6),
    /** In a burst, the summary of a round without a pledge of the receiver is applied in a later block. */
    POSTPONED_SUMMARIES(6),
    /** A home's outcome alone makes an owner probe that home at most every 4 s. */
    SPARSE_OUTCOME_PROBES(6),
    /** A common deadline's round that lacks a probe answer postpones its evaluation. The round's version decides. */
    ANSWER_WAIT(6),
    /** While the rounds of a common deadline are due, monitoring and warnings get a tenth of their work. */
    CLOSING_PRIORITY(6),
    /** An Applied states a hash of its pledges in place of their lists. The round's version decides. */
    HASHED_APPLIED(6),
    /** The rounds with one window that a block finalizes share the row that monitors their owners. */
    SHARED_MONITORING_ROWS(6),
    /** A round's owners report a block's acknowledgements in one message, which repeats no search. The round's version decides. */
    BATCHED_ACKNOWLEDGEMENTS(6),
    /** A home stores the states of a round's pledges apart from their offers. The round's version decides. */
    PLEDGE_STATE_PAGES(6),
    /** The decisions of a common deadline cite one statement of their block's freshness. The round's version decides. */
    CITED_FRESHNESS(6),
    /** A round's outcome is a {@code ClosureEntry} and a shared summary. The round's version decides, never the block's. */
    CLOSURES(6);

    final int firstVersion;

    Feature(int firstVersion) {
        this.firstVersion = firstVersion;
    }

    public int getFirstVersion() {
        return firstVersion;
    }
}
