package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.replica.certification.Certifier;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import dev.troth.proto.TransferResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Signs the headers of damaged blocks again, for a replica that has executed them and finds no certificate. A replica never
 * executes a block below its checkpoint, so each would otherwise wait for the other. Thread-safe; it blocks on the disk.
 */
public record CertificateRecovery(
        ArchivedHistory history, BlockRebuilder rebuilder, Certifier certifier, KeySet initialKeySet) {
    /** Signs only the headers that the hash chain links to this replica's certified history. */
    public void onRepairResponse(TransferResponse response) {
        ChainState state = history.getChainState();
        long firstHeight = response.getRequest().getFirstHeight();
        if (state == null
                || response.getUncertifiedHeadersCount() == 0
                || firstHeight < 1
                || firstHeight > state.getHeight()) {
            return;
        }
        int count = (int) Math.min(response.getUncertifiedHeadersCount(), state.getHeight() - firstHeight + 1);
        ByteString lastHash = findHeaderHash(firstHeight + count - 1);
        if (lastHash == null) {
            return;
        }
        for (ByteString bytes :
                selectLinkedHeaders(response.getUncertifiedHeadersList().subList(0, count), lastHash)) {
            BlockHeader header = parseHeader(bytes);
            KeySet keySet = history.findKeySet(initialKeySet, header.getKeyEpoch());
            if (keySet != null) {
                certifier.signCertifiedHeader(header.getHeight(), keySet, bytes);
            }
        }
    }

    /** Returns the longest suffix of {@code headers} that is a hash chain whose last header has {@code lastHash}. */
    static List<ByteString> selectLinkedHeaders(List<ByteString> headers, ByteString lastHash) {
        int startIndex = headers.size();
        ByteString expectedHash = lastHash;
        while (startIndex > 0 && Hashes.hashHeader(headers.get(startIndex - 1)).equals(expectedHash)) {
            startIndex--;
            expectedHash = parseHeader(headers.get(startIndex)).getPreviousHash();
        }
        return headers.subList(startIndex, headers.size());
    }

    private @Nullable ByteString findHeaderHash(long height) {
        ByteString rebuilt = rebuilder.findHeaderHash(height);
        return rebuilt == null ? history.findHeaderHash(height) : rebuilt;
    }

    private static BlockHeader parseHeader(ByteString bytes) {
        return Protobufs.parseTrusted(BlockHeader.parser(), bytes, "header");
    }
}
