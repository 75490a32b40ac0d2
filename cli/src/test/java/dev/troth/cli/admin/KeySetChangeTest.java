package dev.troth.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaStatus;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeySetChangeTest {
    private static final KeySet CURRENT = createKeySet("a", "b", "c");

    @Test
    void allowsReplacingADeadMember() {
        assertThatCode(() -> KeySetChange.requireSurvivingMajority(createView("a", "b"), createKeySet("a", "b", "d")))
                .doesNotThrowAnyException();
    }

    @Test
    void refusesReplacingALiveMemberWhileAnotherIsDead() {
        assertThatThrownBy(
                        () -> KeySetChange.requireSurvivingMajority(createView("a", "b"), createKeySet("a", "c", "d")))
                .hasMessageContaining("needs 2 ready members that do not change, but has only [a]");
    }

    @Test
    void refusesGrowingWhileAMemberIsDead() {
        assertThatThrownBy(() ->
                        KeySetChange.requireSurvivingMajority(createView("a", "b"), createKeySet("a", "b", "c", "d")))
                .hasMessageContaining("needs 3 ready members");
    }

    @Test
    void doesNotCountTheMemberWhoseKeyChanges() {
        KeySet.Builder rotated = CURRENT.toBuilder();
        rotated.getMembersBuilder(0).setPublicKey(ByteString.copyFromUtf8("new"));

        assertThatThrownBy(() -> KeySetChange.requireSurvivingMajority(createView("a", "b"), rotated.build()))
                .hasMessageContaining("only [b]");
    }

    private static ReplicaGroup.View createView(String... readyIds) {
        ReplicaStatus ready =
                ReplicaStatus.newBuilder().setReady(true).setKeySet(CURRENT).build();
        return new ReplicaGroup.View(CURRENT, Stream.of(readyIds).collect(Collectors.toMap(id -> id, _ -> ready)));
    }

    private static KeySet createKeySet(String... memberIds) {
        var keySet = KeySet.newBuilder();
        Stream.of(memberIds).forEach(id -> keySet.addMembersBuilder().setId(id));
        return keySet.build();
    }
}
