package dev.troth.node.peer;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads from an organization's archive what its peers may not have received when the archive ended. */
public final class UnacknowledgedSlices {
    private UnacknowledgedSlices() {}

    /**
     * Returns the consecutive slices for each of {@code receiverIds}. It reads backwards until it has seen each
     * receiver's last acknowledged message, which is the whole archive only if one has acknowledged none.
     *
     * @param keyHistory the certificate that ends each key epoch of {@code senderId}
     */
    public static SortedMap<String, List<Slice>> readSlices(
            BlockArchive archive, String senderId, List<Certificate> keyHistory, Set<String> receiverIds) {
        SortedMap<String, List<Slice>> slicesByReceiver = new TreeMap<>();
        receiverIds.forEach(id -> slicesByReceiver.put(id, new ArrayList<>()));
        Map<String, List<Slice>> incomplete = new HashMap<>(slicesByReceiver);
        Map<String, Long> acknowledgedCounts = new HashMap<>();
        for (long height = archive.getHeight(); height > 0 && !incomplete.isEmpty(); height--) {
            ArchivedBlock block = archive.read(height);
            for (Slice received : Slices.listAccepted(block)) {
                acknowledgedCounts.merge(
                        received.getSender(),
                        received.getBatchesList().getLast().getAcknowledgedCount(),
                        Math::max);
            }
            for (OutgoingBatch batch : block.getOutgoingList()) {
                String receiverId = batch.getReceiver();
                if (RecentBatches.getEndSequence(batch) <= acknowledgedCounts.getOrDefault(receiverId, 0L)) {
                    incomplete.remove(receiverId);
                }
                List<Slice> slices = incomplete.get(receiverId);
                if (slices != null) {
                    slices.add(Slices.build(senderId, List.of(), receiverId, block, keyHistory));
                }
            }
        }
        slicesByReceiver.replaceAll((_, slices) -> joinSlices(slices.reversed()));
        return slicesByReceiver;
    }

    private static List<Slice> joinSlices(List<Slice> slices) {
        List<Slice> result = new ArrayList<>();
        for (Slice slice : slices) {
            Slice joined = result.isEmpty() ? null : SliceBuilder.join(result.getLast(), slice);
            if (joined != null) {
                result.removeLast();
            }
            result.add(joined != null ? joined : slice);
        }
        return result;
    }
}
