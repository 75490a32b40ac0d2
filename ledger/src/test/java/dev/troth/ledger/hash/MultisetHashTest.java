package dev.troth.ledger.hash;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class MultisetHashTest {
    /** SHA-256 of the sum of "a" and "b", computed with {@code openssl enc -aes-256-ctr} and Python. */
    private static final String EXPECTED = "8955fb8fb92acff95c308d8b8115f0d626849eaf70ed848f9b39a35a820ef8df";

    @Test
    void sumDependsOnlyOnTheRemainingElements() {
        var first = new MultisetHash();
        first.add(hashText("c"), 0);
        first.add(hashText("b"), 0);
        var second = new MultisetHash();
        second.add(hashText("a"), 0);

        second.addAll(MultisetHash.fromBytes(ByteBuffer.wrap(first.toBytes())));
        second.remove(hashText("c"), 0);

        assertThat(Hashes.toHex(Hashes.sha256(ByteString.copyFrom(second.toBytes()))))
                .isEqualTo(EXPECTED);
    }

    private static byte[] hashText(String text) {
        return Hashes.sha256(ByteString.copyFromUtf8(text)).toByteArray();
    }
}
