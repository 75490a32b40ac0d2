package dev.troth.ledger.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.DeclareDiskIntactRequest;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SigningKeyTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signsTheKindOfADeclaration(boolean bootstrap) {
        SigningKey key = SigningKey.generate(new Random(1));

        DeclareDiskIntactRequest request = key.signDeclaration(DeclareDiskIntactRequest.newBuilder()
                .setReason("a reason")
                .setBootstrap(bootstrap)
                .build());

        assertThat(SigningKey.isValidTimedDeclaration(key.getPublicKey(), request))
                .isTrue();
        assertThat(SigningKey.isValidTimedDeclaration(
                        key.getPublicKey(),
                        request.toBuilder().setBootstrap(!bootstrap).build()))
                .isFalse();
    }
}
