package dev.troth.core.home.settlement;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED_VALUE;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY_VALUE;

import com.google.protobuf.ByteString;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.home.closing.OwnerDecisions;
import dev.troth.core.state.Prefetcher;
import dev.troth.ledger.hash.AppliedHasher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.RoundRow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The {@code pledges_hash} that a decision expects of each owner, so that an Applied reads no pledge. Immutable. */
public final class AppliedHashes {
    /** A bit set of audience indexes. */
    private final long[] owners;

    /** In the order of {@link #owners}. */
    private final byte[] hashes;

    public AppliedHashes(ClosingPledges pledges, OwnerDecisions decisions) {
        owners = pledges.getOwners().toLongArray();
        hashes = new byte[pledges.getOwners().cardinality() * Hashes.SIZE];
        int offset = 0;
        for (int memberIndex = 0; memberIndex < decisions.getMemberCount(); memberIndex++) {
            OwnerDecisions.Part part = decisions.findPart(memberIndex);
            if (part != null) {
                hashPart(pledges, part).finish(hashes, offset);
                offset += Hashes.SIZE;
            }
        }
    }

    AppliedHashes(RoundRow row) {
        owners = PledgeSets.decode(row.getAppliedHashOwners()).toLongArray();
        hashes = row.getAppliedHashes().toByteArray();
    }

    void writeTo(RoundRow.Builder row) {
        row.setAppliedHashOwners(PledgeSets.encode(BitSet.valueOf(owners)))
                .setAppliedHashes(ByteString.copyFrom(hashes));
    }

    /** Returns whether the hash at {@code offset} is that of the owner, which must have a pledge. */
    boolean hasHash(int ownerIndex, byte[] bytes, int offset) {
        int start = getOffset(ownerIndex);
        return Arrays.equals(hashes, start, start + Hashes.SIZE, bytes, offset, offset + Hashes.SIZE);
    }

    void prefetchHash(int ownerIndex, Prefetcher prefetcher) {
        prefetcher.touch(hashes[getOffset(ownerIndex)]);
    }

    private int getOffset(int ownerIndex) {
        int wordIndex = ownerIndex / Long.SIZE;
        int rank = Long.bitCount(owners[wordIndex] & ((1L << ownerIndex) - 1));
        for (int index = 0; index < wordIndex; index++) {
            rank += Long.bitCount(owners[index]);
        }
        return rank * Hashes.SIZE;
    }

    private static AppliedHasher hashPart(ClosingPledges pledges, OwnerDecisions.Part part) {
        AppliedHasher hasher = new AppliedHasher();
        List<DispositionDetail> details = part.getDetails();
        int detailIndex = 0;
        for (int position = 0; position < part.getIndexes().length; position++) {
            int index = part.getIndexes()[position];
            long partialKw =
                    detailIndex < details.size() && details.get(detailIndex).getNumber() == index + 1
                            ? details.get(detailIndex++).getCommittedKw()
                            : 0;
            int disposition = part.getDispositions()[position];
            long kw = partialKw != 0 ? partialKw : pledges.getKw(index);
            hasher.addPledge(
                    index + 1,
                    disposition == DISPOSITION_COMMITTED_VALUE ? kw : 0,
                    disposition == DISPOSITION_STANDBY_VALUE);
        }
        return hasher;
    }
}
