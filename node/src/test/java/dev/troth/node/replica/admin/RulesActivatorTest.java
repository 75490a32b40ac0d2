package dev.troth.node.replica.admin;

import static dev.troth.core.rules.Rules.VERSION_1;
import static dev.troth.core.rules.Rules.VERSION_2;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.proto.RulesTraffic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RulesActivatorTest {
    private final Map<String, RulesActivator> replicas = new HashMap<>();
    private final List<String> memberIds = new ArrayList<>(List.of("a", "b", "c"));
    private final Deque<Runnable> inFlight = new ArrayDeque<>();
    private long nowNanos = -5;
    private final RulesActivator leader = startReplica("a", VERSION_2);

    @Test
    void activatesOnceEveryMemberHasConfirmed() {
        startReplica("b", VERSION_2);
        startReplica("c", VERSION_2);

        assertThat(poll()).isEqualTo(VERSION_2);
        assertThat(leader.selectRules(VERSION_2)).isEqualTo(VERSION_2);
        assertThat(inFlight).as("requests once no later version exists").isEmpty();
    }

    @Test
    void waitsForAMemberThatIsSilentOrLimitedUntilItIsReplaced() {
        startReplica("b", VERSION_2);
        assertThat(poll()).isEqualTo(VERSION_1);

        startReplica("c", VERSION_1);
        assertThat(poll()).isEqualTo(VERSION_1);

        startReplica("d", VERSION_2);
        assertThat(poll()).as("with an answer from outside the group").isEqualTo(VERSION_1);

        memberIds.set(2, "d");
        assertThat(poll()).isEqualTo(VERSION_2);
    }

    @Test
    void limitedLeaderDoesNotAsk() {
        startReplica("b", VERSION_2);

        assertThat(startReplica("c", VERSION_1).selectRules(VERSION_1)).isEqualTo(VERSION_1);
        assertThat(inFlight).isEmpty();
    }

    @Test
    void confirmationOfAMemberThatWasRolledBackExpires() {
        startReplica("b", VERSION_2);
        poll();

        startReplica("b", VERSION_1);
        startReplica("c", VERSION_2);

        assertThat(poll()).isEqualTo(VERSION_1);
    }

    @Test
    void delayedConfirmationCountsFromItsRequest() {
        startReplica("b", VERSION_2);
        startReplica("c", VERSION_2);
        leader.selectRules(VERSION_1);

        nowNanos += RulesActivator.CONFIRMATION_LIFETIME.toNanos() + 1;
        deliverMessages();

        assertThat(leader.selectRules(VERSION_1)).isEqualTo(VERSION_1);
    }

    /** Lets earlier confirmations expire, and returns the leader's choice after one exchange. */
    private Rules poll() {
        nowNanos += RulesActivator.CONFIRMATION_LIFETIME.toNanos() + 1;
        leader.selectRules(VERSION_1);
        deliverMessages();
        return leader.selectRules(VERSION_1);
    }

    private void deliverMessages() {
        while (!inFlight.isEmpty()) {
            inFlight.remove().run();
        }
    }

    private RulesActivator startReplica(String id, Rules maxRules) {
        GroupLinks links = new GroupLinks() {
            @Override
            public void register(GroupChannel channel, Receiver receiver) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void send(String receiverId, GroupChannel channel, ByteString message) {
                RulesTraffic traffic = Protobufs.parseTrusted(RulesTraffic.parser(), message, "traffic");
                inFlight.add(() -> replicas.get(receiverId).onTraffic(id, traffic));
            }

            @Override
            public void broadcast(GroupChannel channel, ByteString message) {
                replicas.keySet().stream()
                        .filter(receiverId -> !receiverId.equals(id))
                        .forEach(receiverId -> send(receiverId, channel, message));
            }
        };
        var activator = new RulesActivator(id, maxRules, links, () -> nowNanos, () -> memberIds);
        replicas.put(id, activator);
        return activator;
    }
}
