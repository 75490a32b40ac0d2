package dev.troth.testkit.peer;

import static dev.troth.testkit.peer.ScriptedFederation.parseResponse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.EncryptedFragment;
import dev.troth.proto.StreamResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RelayEncryptionTest {
    private final ScriptedFederation federation = new ScriptedFederation(5, 3);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private final ScriptedGroup relay = federation.groups.get(2);

    enum Corruption {
        ALTERED_CIPHERTEXT(
                fragment -> fragment.setCiphertext(fragment.getCiphertext().concat(ByteString.fromHex("00")))),
        EMPTY_CIPHERTEXT(EncryptedFragment.Builder::clearCiphertext),
        MISSING_KEY(EncryptedFragment.Builder::clearEncapsulatedKey),
        SHORT_KEY(fragment -> fragment.setEncapsulatedKey(ByteString.fromHex("01"))),
        SMALL_ORDER_KEY(fragment -> fragment.setEncapsulatedKey(ByteString.copyFrom(new byte[32])));

        @SuppressWarnings("ImmutableEnumChecker")
        final UnaryOperator<EncryptedFragment.Builder> alteration;

        Corruption(UnaryOperator<EncryptedFragment.Builder> alteration) {
            this.alteration = alteration;
        }
    }

    @Test
    void showsTheRelayNoMessageOfTheStreamThatItForwards() {
        List<String> relayFrames = new ArrayList<>();
        federation.network.setFrameInterceptor((from, to, frame) -> {
            if (from.getOrganizationId().equals(relay.id)
                    || to.getOrganizationId().equals(relay.id)) {
                relayFrames.add(frame.toString(ISO_8859_1));
            }
            return List.of(frame);
        });
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        // The first batch is a backlog of several fragments by the time that the relay is chosen.
        sender.sendBatch(receiver, 100, 4_000, true);
        federation.awaitDeliveryMillis(sender, receiver);
        sender.sendMessage(receiver);
        sender.sendMessage(relay);
        federation.awaitDeliveryMillis(sender, receiver);
        federation.awaitDeliveryMillis(sender, relay);

        String traffic = String.join("", relayFrames);
        assertThat(sender.getSentMessages(receiver))
                .filteredOn(message -> traffic.contains(message.substring(0, 16).toString(ISO_8859_1)))
                .isEmpty();
        assertThat(traffic.contains(sender.getSentMessages(relay).getFirst().toString(ISO_8859_1)))
                .as("the same search finds the relay's own message")
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void resubscribesAfterAFragmentThatCannotBeDecrypted(Corruption corruption) {
        var fragmentCount = new AtomicInteger();
        federation.network.setFrameInterceptor((_, _, frame) -> {
            StreamResponse.Builder response = parseResponse(frame).toBuilder();
            if (!response.hasEncryptedFragment() || fragmentCount.getAndIncrement() > 0) {
                return List.of(frame);
            }
            response.setEncryptedFragment(corruption.alteration.apply(response.getEncryptedFragment().toBuilder()));
            return List.of(response.build().toByteString());
        });
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(4_000);
        assertThat(fragmentCount).hasValueGreaterThan(1);
    }
}
