package dev.troth.core.escrow;

import dev.troth.core.actor.Actor;
import dev.troth.core.state.ChunkedList;
import dev.troth.core.state.Prefetcher;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One round as an organization in its audience knows it. It also stores that organization's pledges in the round, in
 * the order in which they were offered; the events of their resources' escrow actors change them.
 */
public final class Participation extends Actor {
    /** The order in which rounds get shared capacity: earliest deadline first. */
    public static final Comparator<Participation> PRIORITY =
            Comparator.comparingLong(Participation::getDeadlineMillis).thenComparing(Actor::getId);

    private record PledgeFormat(StateReader store, Participation round) implements ChunkedList.Format<OwnPledge> {
        @Override
        public List<OwnPledge> readChunk(int chunkIndex, int firstIndex) {
            List<OwnPledge> pledges = new ArrayList<>();
            for (PledgeRecord row : Table.PLEDGE_CHUNK
                    .getRow(store, PledgeChunk.parser(), round.getId(), chunkIndex)
                    .getPledgesList()) {
                pledges.add(new OwnPledge(round, firstIndex + pledges.size(), row));
            }
            return pledges;
        }

        @Override
        public RowSource captureChunk(int chunkIndex, List<OwnPledge> pledges) {
            String roundId = round.getId();
            List<PledgeState> snapshots = new ArrayList<>(pledges.size());
            for (OwnPledge pledge : pledges) {
                snapshots.add(new PledgeState(pledge));
            }
            return output -> {
                PledgeChunk.Builder chunk = PledgeChunk.newBuilder();
                snapshots.forEach(pledge -> chunk.addPledges(pledge.toRow()));
                output.accept(Table.PLEDGE_CHUNK.encodeRow(chunk.build(), roundId, chunkIndex));
            };
        }
    }

    private final String homeId;
    private final String name;
    private final ChunkedList<OwnPledge> pledges;
    private RoundTerms terms;
    private String product;
    private Window window;
    private boolean closing;
    private @Nullable OutcomeSummary outcome;
    private @Nullable MessageLocation outcomeLocation;
    private int acceptedCount;
    private long pledgedKw;

    // Derived from the pledges, and not rebuilt for a retired round, which accepts no message.
    private OwnPledge[] accepted = {};
    private int[] acceptedNumbers = {};
    private int lastNumber;
    private int answeredCount;
    private int unfinishedCount;

    Participation(ParticipationRow row, StateReader store) {
        super(row.getRoundId(), row.getLog());
        // Interned, like the product: every pledge reads both, and a string that all rounds share stays in the cache.
        homeId = Identifiers.getOrganizationId(row.getRoundId()).intern();
        name = Identifiers.getName(row.getRoundId());
        pledges = new ChunkedList<>(new PledgeFormat(store, this), row.getOfferedCount());
        setTerms(row.getTerms());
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
            OwnPledge pledge = pledges.get(index);
            unfinishedCount += pledge.isFinished() ? 0 : 1;
            if (!pledge.isPending()) {
                indexAnswer(pledge);
            }
        }
    }

    void applyEvent(ParticipationEvent event, long height) {
        switch (event.getKindCase()) {
            case ANNOUNCED -> setTerms(event.getAnnounced());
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

    void addPledge(OwnPledge pledge) {
        pledges.add(pledge);
        unfinishedCount++;
    }

    /** Accounts for a change to {@code pledge}. */
    void updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        pledges.markChanged(pledge.getIndex());
        unfinishedCount += (before.finished() ? 1 : 0) - (after.finished() ? 1 : 0);
        pledgedKw += after.countedKw() - before.countedKw();
        if (before.pending() && !after.pending()) {
            indexAnswer(pledge);
        }
    }

    /** Prefetches what recording a pledge and applying its answer read. */
    public void prefetchPledges(Prefetcher prefetcher) {
        pledges.prefetchEnd(prefetcher);
        prefetcher.touch(window.getStartMillis());
        if (acceptedCount < accepted.length) {
            prefetcher.touch(acceptedNumbers[acceptedCount]);
            prefetcher.touchReference(accepted[acceptedCount]);
        }
    }

    /** Prefetches what checking and applying the home's next answer reads. */
    public void prefetchAnswer(Prefetcher prefetcher) {
        if (outcome == null && answeredCount < pledges.size()) {
            prefetchPledges(prefetcher);
            OwnPledge pledge = pledges.get(answeredCount);
            prefetcher.touch(pledge.getName());
            prefetcher.touch(pledge.getTerms().getResource());
        }
    }

    /** Returns whether a pledge of this organization can still be committed. */
    public boolean hasLivePledge() {
        return IntStream.range(0, pledges.size())
                .anyMatch(index -> pledges.get(index).isLive());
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
        return window;
    }

    String getProduct() {
        return product;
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

    OwnPledge getPledge(int index) {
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
        return lastNumber;
    }

    /** Returns the pledge to which the home gave {@code number}, or null. */
    @Nullable
    OwnPledge findPledge(int number) {
        int position = Arrays.binarySearch(acceptedNumbers, 0, acceptedCount, number);
        return position < 0 ? null : accepted[position];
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

    private void setTerms(RoundTerms announced) {
        terms = announced;
        product = announced.getProduct().intern();
        window = announced.getWindow();
    }

    private void indexAnswer(OwnPledge pledge) {
        answeredCount++;
        if (pledge.getNumber() == 0) {
            return;
        }
        if (acceptedCount == accepted.length) {
            accepted = Arrays.copyOf(accepted, 2 * acceptedCount + 8);
            acceptedNumbers = Arrays.copyOf(acceptedNumbers, accepted.length);
        }
        lastNumber = pledge.getNumber();
        accepted[acceptedCount] = pledge;
        acceptedNumbers[acceptedCount] = lastNumber;
        acceptedCount++;
    }
}
