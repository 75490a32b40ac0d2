package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.proto.Block;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A parsed block with the verdicts on its slices.
 *
 * @param inboxState as of the end of the block
 */
record VerifiedBlock(
        long height,
        ByteString bytes,
        ByteString inputsHash,
        Block block,
        List<SliceVerdict> verdicts,
        InboxState inboxState) {
    List<SliceVerdict.Accepted> listAcceptedSlices() {
        return verdicts.stream()
                .filter(SliceVerdict.Accepted.class::isInstance)
                .map(SliceVerdict.Accepted.class::cast)
                .toList();
    }

    List<Integer> listRejectedSliceIndexes() {
        return IntStream.range(0, verdicts.size())
                .filter(index -> !(verdicts.get(index) instanceof SliceVerdict.Accepted))
                .boxed()
                .toList();
    }
}
