package dev.troth.core.participation;

import dev.troth.core.actor.Actor;
import dev.troth.core.state.ChunkedList;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgeChunk;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One round as an organization in its audience knows it. It also stores that organization's pledges in the round, in
 * the order in which they were offered; the events of their resources' escrow actors change them.
 */
public final class Participation extends Actor {
    /** The order in which rounds get shared capacity: earliest deadline first. */
    public static final Comparator<Participation> PRIORITY =
            Comparator.comparingLong(Participation::getDeadlineMillis).thenComparing(Actor::getId);

    private static final ChunkedList.Format<PledgeRecord, PledgeChunk> PLEDGE_FORMAT = new ChunkedList.Format<>(
            Table.PLEDGE_CHUNK,
            PledgeChunk.parser(),
            pledges -> PledgeChunk.newBuilder().addAllPledges(pledges).build(),
            PledgeChunk::getPledgesList);

    private final String homeId;
    private final String name;
    private final ChunkedList<PledgeRecord> pledges;
    private RoundTerms terms;
    private boolean closing;
    private @Nullable OutcomeSummary outcome;
    private @Nullable MessageLocation outcomeLocation;
    private int acceptedCount;
    private long pledgedKw;

    // Derived from the pledges, and not rebuilt for a retired round, which accepts no message.
    private int[] acceptedIndexes = {};
    private int[] acceptedNumbers = {};
    private int answeredCount;
    private int unfinishedCount;

    Participation(ParticipationRow row, StateReader store) {
        super(row.getRoundId(), row.getLog());
        homeId = Identifiers.getOrganizationId(row.getRoundId());
        name = Identifiers.getName(row.getRoundId());
        pledges = new ChunkedList<>(PLEDGE_FORMAT, store, row.getRoundId(), row.getOfferedCount());
        terms = row.getTerms();
        closing = row.getClosing();
        outcome = row.hasOutcome() ? row.getOutcome() : null;
        outcomeLocation = row.hasOutcome() ? row.getOutcomeLocation() : null;
        acceptedCount = row.getAcceptedCount();
        pledgedKw = row.getPledgedKw();
    }

    /** Reads every pledge of a round that was stored as live. */
    void indexPledges() {
        acceptedCount = 0;
        for (int index = 0; index < pledges.size(); index++) {
            PledgeRecord pledge = pledges.get(index);
            unfinishedCount += isFinished(pledge) ? 0 : 1;
            if (!PledgeRecords.isPending(pledge)) {
                indexAnswer(index, pledge);
            }
        }
    }

    void applyEvent(ParticipationEvent event, long height) {
        switch (event.getKindCase()) {
            case ANNOUNCED -> terms = event.getAnnounced();
            case CLOSING_OBSERVED -> closing = true;
            case OUTCOME_APPLIED -> {
                outcome = event.getOutcomeApplied();
                outcomeLocation = MessageLocation.newBuilder()
                        .setSender(homeId)
                        .setSequence(event.getSequence())
                        .setHeight(height)
                        .build();
            }
            case KIND_NOT_SET -> throw new InvariantViolation("event without a kind: roundId=" + getId());
        }
    }

    public void addPledge(PledgeRecord pledge) {
        pledges.add(pledge);
        unfinishedCount++;
    }

    public void setPledge(int index, PledgeRecord pledge) {
        PledgeRecord previous = pledges.get(index);
        pledges.set(index, pledge);
        unfinishedCount += (isFinished(previous) ? 1 : 0) - (isFinished(pledge) ? 1 : 0);
        pledgedKw += getCountedKw(pledge) - getCountedKw(previous);
        if (PledgeRecords.isPending(previous) && !PledgeRecords.isPending(pledge)) {
            indexAnswer(index, pledge);
        }
    }

    public String getHomeId() {
        return homeId;
    }

    public String getName() {
        return name;
    }

    public RoundTerms getTerms() {
        return terms;
    }

    public Window getWindow() {
        return terms.getWindow();
    }

    public long getDeadlineMillis() {
        return terms.getDeadlineMillis();
    }

    /** Returns whether the home has shown, by a Prepare or an Outcome, that it accepts no more changes. */
    public boolean isClosed() {
        return closing || outcome != null;
    }

    public @Nullable OutcomeSummary getOutcome() {
        return outcome;
    }

    public @Nullable MessageLocation getOutcomeLocation() {
        return outcomeLocation;
    }

    public PledgeRecord getPledge(int index) {
        return pledges.get(index);
    }

    public int getOfferedCount() {
        return pledges.size();
    }

    /** The home answers offers in order, so this is also the index of the pledge that its next answer concerns. */
    public int getAnsweredCount() {
        return answeredCount;
    }

    public int getAcceptedCount() {
        return acceptedCount;
    }

    /** Returns the highest number that the home gave to a pledge of this organization, or 0. */
    public int getLastNumber() {
        return acceptedCount == 0 ? 0 : acceptedNumbers[acceptedCount - 1];
    }

    /** Returns the index of the pledge to which the home gave {@code number}, or -1. */
    public int findIndex(int number) {
        int position = Arrays.binarySearch(acceptedNumbers, 0, acceptedCount, number);
        return position < 0 ? -1 : acceptedIndexes[position];
    }

    long getPledgedKw() {
        return pledgedKw;
    }

    @Override
    public boolean isRetired() {
        return outcome != null && unfinishedCount == 0;
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        ParticipationRow.Builder row = ParticipationRow.newBuilder()
                .setRoundId(getId())
                .setTerms(terms)
                .setClosing(closing)
                .setOfferedCount(pledges.size())
                .setAcceptedCount(acceptedCount)
                .setPledgedKw(pledgedKw);
        if (outcome != null) {
            row.setOutcome(outcome).setOutcomeLocation(outcomeLocation);
        }
        sources.add(captureRow(log -> row.setLog(log).build(), Table.LIVE_PARTICIPATION, Table.RETIRED_PARTICIPATION));
        pledges.captureChanges(sources);
    }

    private void indexAnswer(int index, PledgeRecord pledge) {
        answeredCount++;
        if (pledge.getNumber() == 0) {
            return;
        }
        if (acceptedCount == acceptedIndexes.length) {
            acceptedIndexes = Arrays.copyOf(acceptedIndexes, 2 * acceptedCount + 8);
            acceptedNumbers = Arrays.copyOf(acceptedNumbers, acceptedIndexes.length);
        }
        acceptedIndexes[acceptedCount] = index;
        acceptedNumbers[acceptedCount] = pledge.getNumber();
        acceptedCount++;
    }

    /** Returns whether the pledge expects no further message from the home. */
    private static boolean isFinished(PledgeRecord pledge) {
        if (PledgeRecords.isPending(pledge) || pledge.getWithdrawalPending()) {
            return false;
        }
        return pledge.getNumber() == 0 || (pledge.hasResolution() && !PledgeRecords.isDeferred(pledge));
    }

    private static long getCountedKw(PledgeRecord pledge) {
        return pledge.getNumber() != 0 && !pledge.getWithdrawn() && !pledge.getOtherProduct()
                ? pledge.getTerms().getKw()
                : 0;
    }
}
