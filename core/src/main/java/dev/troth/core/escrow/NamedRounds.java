package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundCommitment;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rounds that one organization's commitments name in views and refusals. A fleet commits many resources to one round,
 * so each id is stored and charged once.
 */
final class NamedRounds {
    /** The first rounds of one commitment, up to the limit of the rules. Immutable, so a capture shares it. */
    sealed interface Names {
        /** {@code committedKw} is that of the whole commitment. */
        List<RoundCommitment> listRounds(long committedKw);
    }

    /** As {@link Names}, it has the whole commitment. */
    private static final class Entry implements Names {
        final String roundId;
        int referenceCount;

        Entry(String roundId) {
            this.roundId = roundId;
        }

        @Override
        public List<RoundCommitment> listRounds(long committedKw) {
            return List.of(describeCommitment(committedKw));
        }

        RoundCommitment describeCommitment(long kw) {
            return RoundCommitment.newBuilder().setRoundId(roundId).setKw(kw).build();
        }
    }

    private static final class Amounts implements Names {
        final Entry[] entries;
        final long[] amountsKw;

        Amounts(Entry[] entries, long[] amountsKw) {
            this.entries = entries;
            this.amountsKw = amountsKw;
        }

        @Override
        public List<RoundCommitment> listRounds(long committedKw) {
            // A refusal reads only the first few.
            return new AbstractList<>() {
                @Override
                public RoundCommitment get(int index) {
                    return entries[index].describeCommitment(amountsKw[index]);
                }

                @Override
                public int size() {
                    return entries.length;
                }
            };
        }
    }

    /** Apart from the characters of the id. It includes the round's window. */
    private static final long ENTRY_BYTES = 160;

    /** It covers {@link Holders#MAX_NAMED_ROUNDS} rounds. */
    private static final long AMOUNTS_BYTES = 104;

    /** A reference and an amount, for each further round. */
    private static final long EXTRA_AMOUNT_BYTES = 16;

    private final Map<String, Entry> entriesById = new HashMap<>();
    private long chargedBytes;
    private int maxRoundCount = Holders.MAX_NAMED_ROUNDS;

    /** A view lists no more holders than a commitment names, so it truncates the holder of the unnamed rounds. */
    void applyRules(Rules rules) {
        maxRoundCount =
                rules.has(Feature.NAMED_COMMITMENTS) ? ResourceSnapshot.MAX_ENTRY_COUNT : Holders.MAX_NAMED_ROUNDS;
    }

    /** Returns the names of a commitment of {@code previousKw} after a round has added {@code kw}. */
    Names addRound(@Nullable Names names, long previousKw, String roundId, long kw) {
        Entry entry = entriesById.get(roundId);
        return switch (names) {
            case null -> retainEntry(entry, roundId);
            case Entry only when only.equals(entry) -> only;
            case Entry only -> {
                chargedBytes += AMOUNTS_BYTES;
                yield new Amounts(new Entry[] {only, retainEntry(entry, roundId)}, new long[] {previousKw, kw});
            }
            case Amounts amounts -> addAmount(amounts, entry, roundId, kw);
        };
    }

    /** Returns the names of a commitment of {@code committedKw}, which {@code rounds} may cover only in part. */
    @Nullable
    Names createNames(List<RoundCommitment> rounds, long committedKw) {
        if (committedKw == 0) {
            return null;
        }
        Entry[] entries = new Entry[rounds.size()];
        long[] amountsKw = new long[rounds.size()];
        for (int index = 0; index < entries.length; index++) {
            String roundId = rounds.get(index).getRoundId();
            entries[index] = retainEntry(entriesById.get(roundId), roundId);
            amountsKw[index] = rounds.get(index).getKw();
        }
        if (entries.length == 1 && amountsKw[0] == committedKw) {
            return entries[0];
        }
        chargedBytes += computeAmountsBytes(entries.length);
        return new Amounts(entries, amountsKw);
    }

    void releaseNames(@Nullable Names names) {
        switch (names) {
            case null -> {}
            case Entry only -> releaseEntry(only);
            case Amounts amounts -> {
                chargedBytes -= computeAmountsBytes(amounts.entries.length);
                Arrays.stream(amounts.entries).forEach(this::releaseEntry);
            }
        }
    }

    long getChargedBytes() {
        return chargedBytes;
    }

    private Amounts addAmount(Amounts amounts, @Nullable Entry entry, String roundId, long kw) {
        Entry[] entries = amounts.entries;
        int index = entry == null ? -1 : Arrays.asList(entries).indexOf(entry);
        if (index < 0) {
            if (entries.length >= maxRoundCount) {
                return amounts;
            }
            index = entries.length;
            chargedBytes += computeAmountsBytes(index + 1) - computeAmountsBytes(index);
            entries = Arrays.copyOf(entries, index + 1);
            entries[index] = retainEntry(entry, roundId);
        }
        long[] amountsKw = Arrays.copyOf(amounts.amountsKw, entries.length);
        amountsKw[index] += kw;
        return new Amounts(entries, amountsKw);
    }

    private static long computeAmountsBytes(int roundCount) {
        return AMOUNTS_BYTES + EXTRA_AMOUNT_BYTES * Math.max(0, roundCount - Holders.MAX_NAMED_ROUNDS);
    }

    private Entry retainEntry(@Nullable Entry existing, String roundId) {
        Entry entry = existing != null ? existing : new Entry(roundId);
        if (entry.referenceCount++ == 0) {
            entriesById.put(roundId, entry);
            chargedBytes += ENTRY_BYTES + roundId.length();
        }
        return entry;
    }

    private void releaseEntry(Entry entry) {
        if (--entry.referenceCount == 0) {
            entriesById.remove(entry.roundId);
            chargedBytes -= ENTRY_BYTES + entry.roundId.length();
        }
    }
}
