package dev.troth.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine client = simulation.addMachine("north", "replica-1", "client:1");
    private final SimulatedMachine server = simulation.addMachine("north", "replica-2", "server:1");
    private final List<String> clientEvents = new ArrayList<>();
    private final List<String> serverEvents = new ArrayList<>();
    private Network clientNetwork;
    private Connection connection;

    @BeforeEach
    void openConnection() {
        startNetwork(server).listen(_ -> createRecorder(serverEvents));
        clientNetwork = startNetwork(client);
        connection = clientNetwork.connect("north", "replica-2", "server:1", createRecorder(clientEvents));
        sendText("early");
        assertThat(serverEvents).containsExactly("early");
        serverEvents.clear();
    }

    @Test
    void blockedLinkIsSilentAndDeliversInOrderAfterHealing() {
        simulation.getNetwork().block(client, server);
        sendText("first");
        sendText("second");
        assertThat(serverEvents).isEmpty();

        simulation.getNetwork().heal();
        simulation.runFor(SECOND);
        assertThat(serverEvents).containsExactly("first", "second");
        assertThat(clientEvents).isEmpty();
    }

    @Test
    void pausedReceiverFillsTheSendersQueue() {
        server.pause();
        sendText("x".repeat(1 << 20));
        assertThat(connection.getQueuedBytes()).isPositive();

        server.resume();
        simulation.runFor(SECOND);
        assertThat(connection.getQueuedBytes()).isZero();
        assertThat(serverEvents).hasSize(1);
    }

    @Test
    void crashResetsTheConnection() {
        server.crash();
        simulation.runFor(SECOND);
        assertThat(clientEvents).containsExactly("closed");
    }

    @Test
    void powerLossIsSilentUntilTheMachineReturns() {
        server.losePower();
        sendText("lost");
        assertThat(clientEvents).isEmpty();

        server.start();
        sendText("refused");
        assertThat(clientEvents).containsExactly("closed");
    }

    @Test
    void refusesServerThatIsAnotherReplica() {
        clientNetwork.connect("north", "replica-3", "server:1", createRecorder(clientEvents));
        simulation.runFor(SECOND);
        assertThat(clientEvents).containsExactly("closed");
    }

    @Test
    void connectionsShareALimitedLinkAndCountPartialFrames() {
        List<Connection> accepted = new ArrayList<>();
        server.crash();
        startNetwork(server).listen(inbound -> {
            accepted.add(inbound);
            return createRecorder(serverEvents);
        });
        simulation.getNetwork().limitBandwidth(List.of(server), 800_000);
        for (int index = 0; index < 2; index++) {
            clientNetwork
                    .connect("north", "replica-2", "server:1", createRecorder(clientEvents))
                    .send(ByteString.copyFrom(new byte[500_000]));
        }

        simulation.runFor(Duration.ofSeconds(9));
        assertThat(serverEvents).isEmpty();
        assertThat(accepted)
                .hasSize(2)
                .allSatisfy(inbound -> assertThat(inbound.getReceivedBytes()).isBetween(445_000L, 455_000L));

        simulation.runFor(Duration.ofMillis(1100));
        assertThat(serverEvents).hasSize(2);
    }

    private void sendText(String text) {
        connection.send(ByteString.copyFromUtf8(text));
        simulation.runFor(SECOND);
    }

    private static Network startNetwork(SimulatedMachine machine) {
        Network network = machine.start().getNetwork();
        network.setFederation(Federation.newBuilder()
                .addOrganizations(Organization.newBuilder().setId("north"))
                .build());
        return network;
    }

    private static Connection.Listener createRecorder(List<String> events) {
        return new Connection.Listener() {
            @Override
            public void onFrame(Connection connection, ByteString frame) {
                events.add(frame.toStringUtf8());
            }

            @Override
            public void onClosed(Connection connection) {
                events.add("closed");
            }
        };
    }
}
