package dev.troth.core.escrow;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.RoundBudget;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.state.WriteOnceIndex;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.RoundOptions;
import dev.troth.core.view.RoundChanges;
import dev.troth.core.view.RoundUpdates;
import dev.troth.proto.Announce;
import dev.troth.proto.DecidedRoundRow;
import dev.troth.proto.Event;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundTimerRow;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Holds every round that was announced to this organization, and records their participation events. */
public final class ParticipationHost {

    /** It precedes every valid id. */
    private static final String LOWEST_ROUND_ID = " : ";

    private static final int MAX_IMMEDIATE_REMOVAL_COUNT = 64;

    /** Searching the undecided rounds for one costs as much as visiting this many. */
    private static final int VISITS_PER_SEARCH = 16;

    private final WindowInterner windows = new WindowInterner();

    private final String organizationId;
    private final StateReader store;
    private final IntFunction<ResourceActor> resourcesByNumber;
    private final EventLog log;
    private final ActorTable<Participation> rounds;
    private final NavigableSet<Participation> undecided = new TreeSet<>(Participation.PRIORITY);
    /** Still in {@link #undecided}, from which a read or a checkpoint removes them together. */
    private final List<Participation> newlyDecided = new ArrayList<>();
    /** Round ids, keyed by the position, from 1, at which this organization applied the round's outcome. */
    private final WriteOnceIndex<String, DecidedRoundRow> decided;

    /** The last decided rounds, which the next checkpoint adds to {@link #decided}. */
    private final List<String> unindexedIds = new ArrayList<>();

    private final long maxRoundBytes;
    private final UndecidedCounts undecidedCounts;
    /** Of the undecided rounds, by home. */
    private final Map<String, RoundBudget> budgets = new HashMap<>();

    /** Of the executing block. */
    private final List<RoundUpdate> updates = new ArrayList<>();

    private final List<String> changedIds = new ArrayList<>();
    private @Nullable Participation lastChanged;
    private int homeNoticeCount;
    private int homeWarningCount;

    /** The rounds that have an outcome and an unanswered OutcomeRequest, in the order in which they got both. */
    private final StoredTimers unforwarded = new StoredTimers(Table.UNFORWARDED_OUTCOME);

    /** The partly abandoned rounds whose losses the executing block may have changed. */
    private final SequencedSet<Participation> changedLosses = new LinkedHashSet<>();

    private final DeliveryEnd deliveryEnd = new DeliveryEnd();
    private long decidedCount;

    /**
     * Loads the live rounds.
     *
     * @param liveRoundVisitor is called with each round that the store holds as live
     */
    public ParticipationHost(
            String organizationId,
            StateReader store,
            EventLog log,
            Resources resources,
            long decidedCount,
            long maxRoundBytes,
            Consumer<Participation> liveRoundVisitor) {
        this.organizationId = organizationId;
        this.store = store;
        this.log = log;
        resourcesByNumber = resources::getResource;
        this.decidedCount = decidedCount;
        this.maxRoundBytes = maxRoundBytes;
        undecidedCounts = new UndecidedCounts(resources.getLimits().minCommonDeadlineRoundCount());
        decided = new WriteOnceIndex<>(
                Table.DECIDED_ROUND,
                DecidedRoundRow.parser(),
                (roundId, output) -> output.writeString(DecidedRoundRow.ROUND_ID_FIELD_NUMBER, roundId),
                DecidedRoundRow::getRoundId,
                store);
        rounds = new ActorTable<>(roundId -> {
            ParticipationRow row = Table.RETIRED_PARTICIPATION.findRow(store, ParticipationRow.parser(), roundId);
            return row == null ? null : createRound(row);
        });
        Table.UNFORWARDED_OUTCOME.scanRows(store, RoundTimerRow.parser(), unforwarded::restoreTimer);
        Table.LIVE_PARTICIPATION.scanRows(store, ParticipationRow.parser(), row -> {
            Participation round = createRound(row);
            round.getPledges().indexPledges();
            rounds.add(round);
            if (round.getOutcome() == null) {
                addUndecided(round);
            }
            liveRoundVisitor.accept(round);
        });
    }

    public ActorTable<Participation> getTable() {
        return rounds;
    }

    /**
     * Starts the participation in a round.
     *
     * @param retiredRoundIds the prefetched ids of stored rounds, which spare a store read for a new round
     */
    public void handleAnnounce(InboundMessage inbound, Set<String> retiredRoundIds, int memberCount)
            throws InvalidMessageException {
        String roundId = inbound.roundId();
        if (rounds.isResident(roundId) || retiredRoundIds.contains(roundId)) {
            throw new InvalidMessageException("round " + roundId + " was already announced");
        }
        Announce announce = inbound.message().getAnnounce();
        Rules rules = Rules.find(announce.getRulesVersion());
        if (rules == null
                || rules.encode() != announce.getRulesVersion()
                || !log.getRules().includes(rules)) {
            throw new InvalidMessageException("rules_version=" + Integer.toUnsignedString(announce.getRulesVersion())
                    + " is not valid for a receiver at version "
                    + log.getRules().getVersion());
        }
        if (!inbound.message().getTermsHash().isEmpty()) {
            throw new InvalidMessageException("terms_hash is set with kind=ANNOUNCE");
        }
        RoundTerms terms = announce.getTerms();
        String newerField = RoundOptions.findNewerField(terms, rules);
        if (newerField != null) {
            throw new InvalidMessageException(newerField + " does not exist in rules_version=" + rules.getVersion());
        }
        RoundBudget budget = getBudget(inbound.sender());
        // The home may not have added the newest members yet, so it is allowed the limit of half as many.
        int homeCount = rules.has(Feature.FEDERATION_ROUND_BUDGET) ? memberCount / 2 : 1;
        if (!budget.hasCapacityFor(terms, homeCount)) {
            throw new InvalidMessageException(
                    "the undecided rounds of " + inbound.sender() + " have reached " + budget.describeLimit(homeCount));
        }
        Participation round = createRound(ParticipationRow.newBuilder()
                .setRoundId(roundId)
                .setTerms(terms)
                .setRulesVersion(rules.encode())
                .build());
        rounds.add(round);
        recordEvent(
                round,
                ParticipationEvent.newBuilder()
                        .setSequence(inbound.sequence())
                        .setAnnounced(terms)
                        .setRulesVersion(rules.encode())
                        .build());
    }

    /** Logs and applies {@code event}, and updates the indexes of rounds. */
    public void recordEvent(Participation round, ParticipationEvent event) {
        ParticipationEvent logged = log.getRules().has(Feature.COMPLETE_ESCROW_LOG) ? event : toIncompleteLog(event);
        if (logged == null) {
            // The event changes nothing, and a checkpoint of version 1 must not write the row again.
            return;
        }
        log.append(round, Event.KindCase.PARTICIPATION, logged);
        round.applyEvent(event, log.getHeight());
        markChanged(round);
        if (round.isPartlyAbandoned()) {
            changedLosses.add(round);
        }
        if (event.hasOutcomeForwarded()) {
            unforwarded.removeTimer(round.getId());
        } else if (!round.getOutcomeRequestedBy().isEmpty() && round.knowsOutcome()) {
            unforwarded.addTimer(new StoredTimers.Timer(log.getTimeMillis(), round.getId()));
        }
        if (event.hasOutcomeApplied()) {
            indexOutcome(round);
            return;
        }
        if (round.getHomeId().equals(organizationId)) {
            homeNoticeCount += event.hasNoticeReceived() ? 1 : 0;
            homeWarningCount += event.getWarningReceived().getUnconfirmedOrganizationsCount() > 0 ? 1 : 0;
        }
        RoundUpdate update = RoundUpdates.fromEvent(round.getId(), round.getTerms(), event, isParticipant(round));
        if (update != null) {
            updates.add(update);
        }
        if (event.hasAnnounced()) {
            addUndecided(round);
        }
    }

    /** Updates the indexes of rounds after {@code round} has applied its {@code outcome_applied}. */
    void indexOutcome(Participation round) {
        markChanged(round);
        updates.add(RoundUpdates.createOutcome(
                round.getId(), round.getTerms(), Objects.requireNonNull(round.getOutcome()), isParticipant(round)));
        newlyDecided.add(round);
        undecidedCounts.removeRound(round.getTerms().getDeadlineMillis());
        if (log.getRules().has(Feature.RETIREMENT)) {
            deliveryEnd.addRound(round, !log.getRules().has(Feature.COMMITTED_DELIVERY_END));
        }
        getBudget(round.getHomeId()).removeRound(round.getTerms());
        unindexedIds.add(round.getId());
        decidedCount++;
    }

    /** Returns whether {@link #handleAnnounce} is certain to find the memory for a round of {@code homeId} with {@code terms}. */
    public boolean hasCapacityFor(String homeId, RoundTerms terms, int memberCount) {
        return getBudget(homeId).hasCapacityFor(terms, memberCount / 2);
    }

    private boolean isParticipant(Participation round) {
        return round.getPledges().getAcceptedCount() > 0 || round.getHomeId().equals(organizationId);
    }

    private void markChanged(Participation round) {
        rounds.markChanged(round);
        if (changedIds.isEmpty() || !round.equals(lastChanged)) {
            changedIds.add(round.getId());
            lastChanged = round;
        }
    }

    SequencedSet<Participation> getChangedLosses() {
        return changedLosses;
    }

    List<String> listUnforwardedIds(int maxCount) {
        return unforwarded.isEmpty()
                ? List.of()
                : unforwarded.listFirst(maxCount).stream()
                        .map(StoredTimers.Timer::roundId)
                        .toList();
    }

    public RoundChanges endBlock() {
        changedLosses.clear();
        if (newlyDecided.size() <= MAX_IMMEDIATE_REMOVAL_COUNT) {
            removeDecided();
        }
        if (changedIds.isEmpty()) {
            return RoundChanges.NONE;
        }
        var changes =
                new RoundChanges(List.copyOf(updates), List.copyOf(changedIds), homeNoticeCount, homeWarningCount);
        updates.clear();
        changedIds.clear();
        lastChanged = null;
        homeNoticeCount = 0;
        homeWarningCount = 0;
        return changes;
    }

    /** Returns the undecided rounds in priority order. The caller must not change the set. */
    public NavigableSet<Participation> getUndecided() {
        removeDecided();
        return undecided;
    }

    /** Returns the undecided rounds that follow the given position, whether or not a round is still there. */
    public NavigableSet<Participation> getUndecidedAfter(long deadlineMillis, String roundId) {
        ParticipationRow position = ParticipationRow.newBuilder()
                .setRoundId(roundId)
                .setTerms(RoundTerms.newBuilder().setDeadlineMillis(deadlineMillis))
                .build();
        return getUndecided().tailSet(createRound(position, Window.getDefaultInstance()), false);
    }

    /** Returns the undecided rounds with this deadline or a later one. */
    public NavigableSet<Participation> getUndecidedFrom(long deadlineMillis) {
        return getUndecidedAfter(deadlineMillis, LOWEST_ROUND_ID);
    }

    public UndecidedCounts getUndecidedCounts() {
        return undecidedCounts;
    }

    /** Returns the estimated memory of the undecided rounds, without pledges. */
    public long getChargedBytes() {
        return unforwarded.getChargedBytes()
                + budgets.values().stream().mapToLong(RoundBudget::getUsedBytes).sum();
    }

    public long getDecidedCount() {
        return decidedCount;
    }

    /** Requires {@code 1 <= position <= getDecidedCount()}. */
    public Participation peekDecided(long position) {
        long index = position - 1 - (decidedCount - unindexedIds.size());
        String roundId = index >= 0
                ? unindexedIds.get((int) index)
                : Objects.requireNonNull(decided.find(Long.toString(position)));
        return Objects.requireNonNull(rounds.peek(roundId));
    }

    public void captureChanges(long height, List<RowSource> sources) {
        removeDecided();
        rounds.captureChanges(height, sources);
        long position = decidedCount - unindexedIds.size();
        for (String roundId : unindexedIds) {
            decided.put(Long.toString(++position), roundId);
        }
        unindexedIds.clear();
        decided.captureChanges(height, sources);
        unforwarded.captureChanges(sources);
    }

    public void evictStored(long storedHeight, long maxRetainedBytes) {
        rounds.evictStored(storedHeight, log.getTimeMillis(), maxRetainedBytes);
        decided.evictStored(storedHeight);
    }

    Rules getBlockRules() {
        return log.getRules();
    }

    public DeliveryEnd getDeliveryEnd() {
        return deliveryEnd;
    }

    private Participation createRound(ParticipationRow row) {
        return createRound(row, windows.internWindow(row.getTerms().getWindow()));
    }

    private Participation createRound(ParticipationRow row, Window window) {
        return new Participation(row, new RoundPledges(row, window, store, resourcesByNumber));
    }

    private void removeDecided() {
        if (newlyDecided.size() > undecided.size() / VISITS_PER_SEARCH) {
            undecided.removeIf(round -> round.getOutcome() != null);
        } else {
            newlyDecided.forEach(undecided::remove);
        }
        newlyDecided.clear();
    }

    private void addUndecided(Participation round) {
        undecided.add(round);
        undecidedCounts.addRound(round.getTerms().getDeadlineMillis());
        getBudget(round.getHomeId()).addRound(round.getTerms());
    }

    private RoundBudget getBudget(String homeId) {
        return budgets.computeIfAbsent(homeId, _ -> new RoundBudget(maxRoundBytes));
    }

    /** Returns {@code event} without what only determines a message, or null if nothing else remains. */
    private static @Nullable ParticipationEvent toIncompleteLog(ParticipationEvent event) {
        if (event.hasPrepareAnswered()) {
            return null;
        }
        return event.getHasDeferredEffects()
                ? event.toBuilder().clearHasDeferredEffects().build()
                : event;
    }
}
