package dev.troth.core.round;

import static dev.troth.core.round.PledgeChunk.CAPACITY;

import dev.troth.core.actor.EffectResponses;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Solver;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.StoredBytes;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.PledgeRange;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.Disposition;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundRow;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The pledges of one round, in order of acceptance. A pledge's index is its number minus 1.
 *
 * <p>A full chunk is written once. Before rules version 6 it also has the states, and is written again if one changes. The last, partial chunk is
 * stored in the round's row, so most rounds have one row. A stored chunk is decoded on first use.
 */
public final class AcceptedPledges implements ClosingPledges {
    static final int ABSENT = PledgeIndex.ABSENT;
    private static final int ORDINARY_OFFER_BYTES = 128;
    private static final long HEAP_BYTES_PER_PLEDGE = 32;
    private static final int MIN_LARGE_SIZE = 1_024;
    private static final PledgeChunk[] NO_CHUNKS = {};

    private final String roundId;
    private final String product;
    private final Audience audience;
    private final StateReader store;

    /** Null if the chunks have the states. */
    private @Nullable PledgeStatePages statePages;

    /** A chunk that was not read yet is null. */
    private @Nullable PledgeChunk[] fullChunks;

    private @Nullable BitSet changedFullChunks;

    /** The full chunks that the last checkpoint has. */
    private int storedChunkCount;
    /** Null if it is empty or was not decoded yet. */
    private @Nullable PledgeChunk partialChunk;

    private @Nullable AcceptedPledgeChunk storedPartialChunk;
    /** Built on first use, and dropped when the round stops accepting pledges. */
    private @Nullable PledgeIndex nameIndex;

    /** Extended when it is read, and in a large round with each full chunk. */
    private @Nullable PledgeSummary summary;

    private int size;
    private long offerBytes;
    /** Set only once the round accepts no more pledges. */
    private @Nullable Solver solver;

    /** Only while {@link #reusesSolver} is set, because no memory is charged for it. */
    private @Nullable Solver reusedSolver;

    private boolean reusesSolver;

    private long stateChangeCount;

    /** Whether chunks drop their large offers from the heap. */
    private boolean released;

    AcceptedPledges(RoundRow row, Audience audience, StateReader store) {
        this(row.getRoundId(), row.getTerms().getProduct().intern(), audience, store, row.getPledgeCount());
        storedPartialChunk = row.hasPartialChunk() ? row.getPartialChunk() : null;
        offerBytes = row.getOfferBytes();
        if (Rules.decode(row.getRulesVersion()).has(Feature.PLEDGE_STATE_PAGES)) {
            statePages = new PledgeStatePages(row, store);
        }
        // A settled round has no charge, even while a due notice keeps it live.
        if (row.getSettled()) {
            releaseStoredBytes();
        }
    }

    private AcceptedPledges(String roundId, String product, Audience audience, StateReader store, int size) {
        this.roundId = roundId;
        this.product = product;
        this.audience = audience;
        this.store = store;
        this.size = size;
        storedChunkCount = size / CAPACITY;
        fullChunks = size < CAPACITY ? NO_CHUNKS : new PledgeChunk[size / CAPACITY];
    }

    @Override
    public int size() {
        return size;
    }

    /** Returns the serialized size of all offers. */
    long getOfferBytes() {
        return offerBytes;
    }

    /** Returns the estimated heap size of all chunks. Their arrays grow by doubling. */
    long estimateChunkBytes() {
        return 2 * offerBytes + HEAP_BYTES_PER_PLEDGE * size;
    }

    /** Returns the work of solving the round, in ordinary pledges. A large condition counts as many. */
    @Override
    public int estimateSolverWork() {
        return (int) Math.max(size, offerBytes / ORDINARY_OFFER_BYTES);
    }

    /** Requires a validated offer whose name is new for its owner. Returns the pledge's index. */
    int addOffer(int ownerIndex, Offer offer) {
        getPartialChunk().addOffer(ownerIndex, offer, product);
        return indexAddedOffer(ownerIndex, offer.getName().hashCode(), offer.getSerializedSize());
    }

    int addOffer(int ownerIndex, FastPathPledgeMessage offer) {
        getPartialChunk().addOffer(ownerIndex, offer, product);
        return indexAddedOffer(ownerIndex, offer.nameHash(), offer.getBodySize());
    }

    private int indexAddedOffer(int ownerIndex, int nameHash, int offerSize) {
        PledgeIndex names = getNameIndex();
        PledgeChunk chunk = getPartialChunk();
        offerBytes += offerSize;
        if (chunk.size() == CAPACITY) {
            int chunkIndex = size / CAPACITY;
            if (chunkIndex == fullChunks.length) {
                fullChunks = Arrays.copyOf(fullChunks, 2 * chunkIndex + 2);
            }
            fullChunks[chunkIndex] = chunk;
            markChanged(chunkIndex);
            partialChunk = null;
        }
        int index = size++;
        if (size % CAPACITY == 0 && size >= MIN_LARGE_SIZE) {
            updateSummary();
        }
        names.add(audience.getOrganizationId(ownerIndex), nameHash);
        return index;
    }

    /** Returns the pledge's index, or {@link #ABSENT}. */
    int findIndex(String organizationId, String name) {
        return getNameIndex().find(organizationId, name.hashCode(), () -> name);
    }

    int findIndex(FastPathPledgeMessage offer) {
        return getNameIndex().find(offer.sender(), offer.nameHash(), offer::decodeName);
    }

    void dropNameIndex() {
        nameIndex = null;
    }

    /** Prefetches the objects through which {@link #prefetchOffer} reaches the arrays. */
    void prefetchHeaders(Prefetcher prefetcher) {
        prefetcher.touch(nameIndex == null ? 0 : nameIndex.size());
        prefetcher.touch(partialChunk == null ? 0 : partialChunk.size());
    }

    /** Prefetches what {@link #findIndex} and {@link #addOffer} access. */
    void prefetchOffer(String organizationId, int nameHash, Prefetcher prefetcher) {
        if (nameIndex != null) {
            nameIndex.prefetch(organizationId, nameHash, prefetcher);
        }
        if (partialChunk != null) {
            partialChunk.prefetchEnd(prefetcher);
        }
    }

    /** Prefetches the owners, and the kW and flags of the pledges in the first chunk and the last. */
    void prefetchEntries(Prefetcher prefetcher) {
        prefetcher.touch(summary == null ? 0 : summary.owners.length());
        PledgeChunk firstChunk = fullChunks.length == 0 ? null : fullChunks[0];
        if (firstChunk != null) {
            firstChunk.prefetchEntries(prefetcher);
        }
        if (partialChunk != null) {
            partialChunk.prefetchEntries(prefetcher);
        }
    }

    /** Appends the first {@code length} bytes of a serialized offer to {@code output}. */
    void copyOffer(int index, int length, WireWriter output) {
        getChunk(index).copyOffer(index % CAPACITY, length, output);
    }

    @Override
    public Offer parseOffer(int index) {
        return getChunk(index).parseOffer(index % CAPACITY);
    }

    @Override
    public Solver compileSolver(RoundTerms terms, Rules rules) {
        if (solver != null) {
            return solver;
        }
        if (reusedSolver != null) {
            return reusedSolver;
        }
        Solver compiled = terms.getCapKw() == 0 && !hasConditions()
                ? Solver.compileUnconditional(terms, size, this::getKw, index -> getCountedKw(index) > 0)
                : Solver.compile(terms, rules, viewCandidates());
        reusedSolver = reusesSolver ? compiled : null;
        return compiled;
    }

    /** While {@code isReused} is set, the solver is compiled at most once, and no pledge may be added. */
    void setSolverReuse(boolean isReused) {
        reusesSolver = isReused;
        reusedSolver = null;
    }

    @Nullable
    Solver findSolver() {
        return solver;
    }

    void setSolver(@Nullable Solver compiled) {
        solver = compiled;
    }

    /** Returns how often a pledge's state has changed since this object was created. */
    long getStateChangeCount() {
        return stateChangeCount;
    }

    /** Returns a list that parses a pledge each time that it is read. */
    List<Candidate> viewCandidates() {
        return new AbstractList<>() {
            @Override
            public Candidate get(int index) {
                Offer offer = parseOffer(index);
                return new Candidate(
                        Identifiers.join(getOwnerId(index), offer.getName()),
                        offer.getTerms(),
                        offer.getProduct(),
                        offer.getZone());
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    @Override
    public int getOwnerIndex(int index) {
        return getChunk(index).getOwnerIndex(index % CAPACITY);
    }

    String getOwnerId(int index) {
        return audience.getOrganizationId(getOwnerIndex(index));
    }

    @Override
    public long getKw(int index) {
        return getChunk(index).getKw(index % CAPACITY);
    }

    @Override
    public boolean isShared(int index) {
        return getChunk(index).hasFlag(index % CAPACITY, PledgeChunk.SHARED);
    }

    @Override
    public boolean isConditional(int index) {
        return getChunk(index).hasFlag(index % CAPACITY, PledgeChunk.CONDITIONAL);
    }

    /** Returns what the pledge adds to the round's total: 0 for another product than the round's. */
    @Override
    public long getCountedKw(int index) {
        PledgeChunk chunk = getChunk(index);
        return chunk.hasFlag(index % CAPACITY, PledgeChunk.COUNTED) ? chunk.getKw(index % CAPACITY) : 0;
    }

    @Override
    public boolean isWithdrawn(int index) {
        return getState(index).getWithdrawn();
    }

    @Override
    public boolean isActive(int index) {
        AcceptedPledgeState state = getState(index);
        return !state.getWithdrawn() && state.getDispositionValue() != Disposition.DISPOSITION_DECLINED_VALUE;
    }

    @Override
    public boolean isRemovedByDecline(int index) {
        return getState(index).getDispositionValue() == Disposition.DISPOSITION_DECLINED_VALUE;
    }

    /** Returns whether the pledge was declined, or its effect has expired. */
    @Override
    public boolean isDeclined(int index) {
        return EffectResponses.isCancelling(getState(index).getEffectResponse());
    }

    @Override
    public BitSet getOwners() {
        return updateSummary().owners;
    }

    @Override
    public BitSet getShared() {
        return updateSummary().shared;
    }

    @Override
    public boolean hasConditions() {
        return updateSummary().hasConditions;
    }

    int getSharedCount() {
        return updateSummary().sharedCount;
    }

    @Override
    public BitSet selectDeclined() {
        return PledgeSets.select(size, this::isDeclined);
    }

    @Override
    public BitSet selectByOwner(IntPredicate isSelectedOwner) {
        return PledgeSets.select(size, index -> isSelectedOwner.test(getOwnerIndex(index)));
    }

    /** Returns the indexes in the audience of the organizations that made {@code pledges}. */
    @Override
    public BitSet findOwners(BitSet pledges) {
        BitSet ownerIndexes = new BitSet();
        int remainingCount = audience.size();
        if (summary != null) {
            remainingCount = getOwners().cardinality();
        }
        for (int index = pledges.nextSetBit(0);
                index >= 0 && remainingCount > 0;
                index = pledges.nextSetBit(index + 1)) {
            int ownerIndex = getOwnerIndex(index);
            remainingCount -= ownerIndexes.get(ownerIndex) ? 0 : 1;
            ownerIndexes.set(ownerIndex);
        }
        return ownerIndexes;
    }

    @Override
    public int[] countByOwner() {
        int[] counts = new int[audience.size()];
        for (int index = 0; index < size; index += CAPACITY) {
            getChunk(index).countByOwner(counts);
        }
        return counts;
    }

    AcceptedPledgeState getState(int index) {
        return statePages != null
                ? statePages.getState(Objects.checkIndex(index, size))
                : getChunk(index).getState(index % CAPACITY);
    }

    void updateState(int index, Consumer<AcceptedPledgeState.Builder> update) {
        AcceptedPledgeState.Builder state = getState(index).toBuilder();
        update.accept(state);
        setState(index, state.build());
    }

    void setState(int index, AcceptedPledgeState state) {
        stateChangeCount++;
        if (statePages != null) {
            statePages.setState(Objects.checkIndex(index, size), state);
            return;
        }
        getChunk(index).setState(index % CAPACITY, state);
        if (index / CAPACITY < size / CAPACITY) {
            markChanged(index / CAPACITY);
        }
    }

    /** Returns a read-only copy that any thread may use. It takes time proportional to the number of chunks. */
    AcceptedPledges createSnapshot() {
        AcceptedPledges snapshot = new AcceptedPledges(roundId, product, audience, store, size);
        for (int chunkIndex = 0; chunkIndex < size / CAPACITY; chunkIndex++) {
            snapshot.fullChunks[chunkIndex] = getFullChunk(chunkIndex).createSnapshot();
        }
        snapshot.partialChunk = capturePartialChunk();
        snapshot.statePages = statePages == null ? null : statePages.createSnapshot(size);
        snapshot.summary = summary == null ? null : new PledgeSummary(summary);
        return snapshot;
    }

    /** Drops large offers from the heap, also of chunks that are read later. The store must have the round as settled. */
    void releaseStoredBytes() {
        if (released) {
            return;
        }
        released = true;
        for (int chunkIndex = 0; chunkIndex < size / CAPACITY; chunkIndex++) {
            PledgeChunk chunk = fullChunks[chunkIndex];
            if (chunk != null) {
                chunk.releaseOffers(createChunkReader(store, roundId, chunkIndex));
            }
        }
        if (size % CAPACITY != 0 && offerBytes >= StoredBytes.MIN_LENGTH) {
            getPartialChunk().releaseOffers(createPartialChunkReader(store, roundId));
        }
    }

    /** Captures one chunk for any thread. A chunk that is not in memory stays so, and the result holds no large offers of it. */
    PledgeRange.Chunk<PledgeChunk> captureChunk(int chunkIndex) {
        PledgeRange.Chunk<PledgeChunk> offers = captureOffers(chunkIndex);
        if (statePages == null) {
            return offers;
        }
        var states = new AcceptedPledgeState[CAPACITY];
        Arrays.setAll(
                states, position -> Objects.requireNonNull(statePages).getState(chunkIndex * CAPACITY + position));
        return new PledgeRange.Chunk<>(() -> offers.decoder().get().withStates(states), offers.byteCount());
    }

    private PledgeRange.Chunk<PledgeChunk> captureOffers(int chunkIndex) {
        PledgeChunk chunk = chunkIndex < size / CAPACITY ? fullChunks[chunkIndex] : getPartialChunk();
        if (chunk == null) {
            byte[] value = Table.ACCEPTED_PLEDGE_CHUNK.getValue(store, roundId, chunkIndex);
            Supplier<PledgeChunk> decoder = createDecoder(value, product);
            if (value.length < StoredBytes.MIN_LENGTH) {
                return new PledgeRange.Chunk<>(decoder, value.length);
            }
            chunk = decoder.get();
            chunk.releaseOffers(createChunkReader(store, roundId, chunkIndex));
        }
        PledgeChunk snapshot = chunk.createSnapshot();
        return new PledgeRange.Chunk<>(() -> snapshot, snapshot.getOfferBytes());
    }

    /** Returns a snapshot of the chunk that belongs in the round's row, or null if all chunks are full. */
    @Nullable
    PledgeChunk capturePartialChunk() {
        return size % CAPACITY == 0 ? null : getPartialChunk().createSnapshot();
    }

    /** Captures the states that belong in the round's row. The result adds them to it, on any thread. */
    UnaryOperator<RoundRow.Builder> captureFirstStates() {
        if (statePages == null) {
            return UnaryOperator.identity();
        }
        PledgeStatePage page = statePages.copyFirstPage();
        return row -> row.setFirstStates(page.toRow());
    }

    /** Adds the rows of the full chunks and of the further pages of states that changed since the previous call. */
    void captureFullChunks(List<RowSource> sources) {
        if (statePages != null) {
            statePages.captureChanges(sources);
        }
        BitSet changed = changedFullChunks;
        if (changed == null) {
            return;
        }
        changedFullChunks = null;
        changed.stream().forEach(chunkIndex -> {
            PledgeChunk snapshot = getFullChunk(chunkIndex).createSnapshot();
            boolean isNewKey = chunkIndex >= storedChunkCount;
            sources.add(output -> output.accept(Table.ACCEPTED_PLEDGE_CHUNK
                    .createRow(snapshot::toRow, snapshot.isReleased(), roundId, chunkIndex)
                    .withNewKey(isNewKey)));
        });
        storedChunkCount = size / CAPACITY;
    }

    private PledgeSummary updateSummary() {
        if (summary == null) {
            summary = new PledgeSummary();
        }
        while (summary.pledgeCount < size) {
            summary.addPledges(getChunk(summary.pledgeCount));
        }
        return summary;
    }

    private void markChanged(int chunkIndex) {
        if (changedFullChunks == null) {
            changedFullChunks = new BitSet();
        }
        changedFullChunks.set(chunkIndex);
    }

    private PledgeIndex getNameIndex() {
        if (nameIndex == null) {
            nameIndex = new PledgeIndex(index ->
                    Identifiers.join(getOwnerId(index), parseOffer(index).getName()));
            for (int index = 0; index < size; index++) {
                nameIndex.add(getOwnerId(index), parseOffer(index).getName().hashCode());
            }
        }
        return nameIndex;
    }

    private PledgeChunk getChunk(int index) {
        int chunkIndex = Objects.checkIndex(index, size) / CAPACITY;
        return chunkIndex < size / CAPACITY ? getFullChunk(chunkIndex) : getPartialChunk();
    }

    private PledgeChunk getFullChunk(int chunkIndex) {
        PledgeChunk chunk = fullChunks[chunkIndex];
        if (chunk == null) {
            Supplier<AcceptedPledgeChunk> reader = createChunkReader(store, roundId, chunkIndex);
            chunk = PledgeChunk.fromRow(reader.get(), product);
            if (released) {
                chunk.releaseOffers(reader);
            }
            fullChunks[chunkIndex] = chunk;
        }
        return chunk;
    }

    private static Supplier<PledgeChunk> createDecoder(byte[] value, String product) {
        return () -> PledgeChunk.fromRow(
                Table.ACCEPTED_PLEDGE_CHUNK.parseValue(AcceptedPledgeChunk.parser(), value), product);
    }

    /** Static, so that a view of one chunk does not retain the others. */
    private static Supplier<AcceptedPledgeChunk> createChunkReader(StateReader store, String roundId, int chunkIndex) {
        return () -> Table.ACCEPTED_PLEDGE_CHUNK.getRow(store, AcceptedPledgeChunk.parser(), roundId, chunkIndex);
    }

    /** The write that deletes the live row adds the retired one, which is never deleted, so this order finds one of them. */
    private static Supplier<AcceptedPledgeChunk> createPartialChunkReader(StateReader store, String roundId) {
        return () -> Objects.requireNonNullElseGet(
                        Table.LIVE_ROUND.findRow(store, RoundRow.parser(), roundId),
                        () -> Table.ARCHIVED_ROUND.getRow(store, RoundRow.parser(), roundId))
                .getPartialChunk();
    }

    private PledgeChunk getPartialChunk() {
        if (partialChunk == null) {
            partialChunk =
                    storedPartialChunk == null ? new PledgeChunk() : PledgeChunk.fromRow(storedPartialChunk, product);
            storedPartialChunk = null;
        }
        return partialChunk;
    }
}
