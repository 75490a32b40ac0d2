package dev.troth.node.replica.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.proto.RulesTraffic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MemorySettingPollerTest {
    private final Map<String, MemorySettingPoller> replicas = new HashMap<>();
    private long nowNanos = -5;
    private final MemorySettingPoller leader = startReplica("a", 4);

    @Test
    void selectsTheLowestSettingOnceEveryMemberHasReported() {
        startReplica("b", 3);
        assertThat(pollAndSelect(Rules.NEWEST)).isZero();

        startReplica("c", 5);
        assertThat(pollAndSelect(Rules.NEWEST)).isEqualTo(3);

        replicas.remove("c");
        assertThat(pollAndSelect(Rules.NEWEST)).isZero();

        startReplica("b", 0);
        assertThat(pollAndSelect(Rules.NEWEST)).isOne();
    }

    @Test
    void pollsNoMemberThatMayRunAnEarlierRelease() {
        startReplica("b", 4);
        startReplica("c", 4);

        assertThat(pollAndSelect(Rules.VERSION_3)).isZero();
    }

    private int pollAndSelect(Rules rules) {
        nowNanos += MemorySettingPoller.REPORT_LIFETIME.toNanos() + 1;
        leader.pollMembers(rules);
        return leader.selectGib();
    }

    private MemorySettingPoller startReplica(String id, int gib) {
        GroupLinks links = new GroupLinks() {
            @Override
            public void register(GroupChannel channel, Receiver receiver) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void send(String receiverId, GroupChannel channel, ByteString message) {
                replicas.get(receiverId)
                        .onTraffic(id, Protobufs.parseTrusted(RulesTraffic.parser(), message, "traffic"));
            }

            @Override
            public void broadcast(GroupChannel channel, ByteString message) {
                replicas.keySet().stream()
                        .filter(receiverId -> !receiverId.equals(id))
                        .forEach(receiverId -> send(receiverId, channel, message));
            }
        };
        var poller = new MemorySettingPoller(id, gib, links, () -> nowNanos, () -> List.of("a", "b", "c"));
        replicas.put(id, poller);
        return poller;
    }
}
