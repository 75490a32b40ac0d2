package dev.troth.node.replica.archive;

import static dev.troth.node.replica.archive.CertificateRecovery.selectLinkedHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.BlockHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkedHeadersTest {
    @Test
    void selectsOnlyHeadersThatTheCertifiedHashCovers() {
        ByteString first = createHeader(1, Hashes.ZERO, 10);
        ByteString second = createHeader(2, Hashes.hashHeader(first), 20);
        ByteString forged = createHeader(2, Hashes.hashHeader(first), 21);
        ByteString third = createHeader(3, Hashes.hashHeader(second), 30);
        ByteString lastHash = Hashes.hashHeader(third);

        assertThat(selectLinkedHeaders(List.of(first, second, third), lastHash)).containsExactly(first, second, third);
        assertThat(selectLinkedHeaders(List.of(first, forged, third), lastHash)).containsExactly(third);
        assertThat(selectLinkedHeaders(List.of(first, forged), Hashes.hashHeader(second)))
                .isEmpty();
        assertThat(selectLinkedHeaders(List.of(ByteString.copyFromUtf8("malformed")), lastHash))
                .isEmpty();
    }

    private static ByteString createHeader(long height, ByteString previousHash, long timeMillis) {
        return BlockHeader.newBuilder()
                .setHeight(height)
                .setPreviousHash(previousHash)
                .setTimeMillis(timeMillis)
                .build()
                .toByteString();
    }
}
