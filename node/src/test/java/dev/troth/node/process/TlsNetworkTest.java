package dev.troth.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.node.tls.CertificateAuthority;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TlsNetworkTest {
    private static final CertificateAuthority NORTH = CertificateAuthority.create("north");
    private static final CertificateAuthority SOUTH = CertificateAuthority.create("south");
    private static final Federation FEDERATION = Federation.newBuilder()
            .addOrganizations(Organization.newBuilder().setId("north").setCaCertificate(NORTH.getCertificatePem()))
            .addOrganizations(Organization.newBuilder().setId("south").setCaCertificate(SOUTH.getCertificatePem()))
            .build();

    private final List<TlsNetwork> networks = new ArrayList<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Recorder serverEvents = new Recorder();
    private final Recorder clientEvents = new Recorder();
    private String address;
    private TlsNetwork server;

    @BeforeEach
    void startServer() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + socket.getLocalPort();
        }
        server = createNetwork(NORTH);
        server.listen(connection -> {
            serverEvents.events.add(connection.getRemoteOrganizationId() + "/" + connection.getRemoteReplicaId());
            connection.send(ByteString.copyFromUtf8("greeting"));
            return serverEvents;
        });
    }

    @AfterEach
    void closeNetworks() {
        networks.forEach(TlsNetwork::close);
        assertThat(failures).isEmpty();
    }

    /** A connection from the server's own organization moves to another event loop after the handshake. */
    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void deliversFramesInOrderBetweenAuthenticatedReplicas(String organizationId) throws InterruptedException {
        List<String> frames = new ArrayList<>(List.of("", "x".repeat(20 << 20)));
        for (int index = 0; index < 20_000; index++) {
            frames.add("frame-" + index);
        }
        Connection connection = createNetwork(organizationId.equals("north") ? NORTH : SOUTH)
                .connect("north", "replica-1", address, clientEvents);
        frames.forEach(frame -> connection.send(ByteString.copyFromUtf8(frame)));

        assertThat(serverEvents.takeEvents(1)).containsExactly(organizationId + "/replica-1");
        assertThat(serverEvents.takeEvents(frames.size()).equals(frames)).isTrue();
        assertThat(clientEvents.takeEvents(2)).containsExactly("opened", "greeting");
        connection.close();
        assertThat(clientEvents.takeEvents(1)).containsExactly("closed");
        assertThat(serverEvents.takeEvents(1)).containsExactly("closed");
    }

    @Test
    void sendsNothingOnceItsReplicaHalts() throws InterruptedException {
        TlsNetwork client = createNetwork(NORTH);
        Connection connection = client.connect("north", "replica-1", address, clientEvents);
        assertThat(clientEvents.takeEvents(2)).containsExactly("opened", "greeting");

        client.stopSending();
        connection.send(ByteString.copyFromUtf8("vote"));
        connection.close();

        assertThat(serverEvents.takeEvents(2)).containsExactly("north/replica-1", "closed");
    }

    @Test
    void refusesServerThatIsAnotherReplica() throws InterruptedException {
        createNetwork(SOUTH).connect("north", "replica-2", address, clientEvents);
        assertThat(clientEvents.takeEvents(1)).containsExactly("closed");
    }

    @Test
    void acceptsNewOrganizationOnlyAfterItJoinsTheFederation() throws InterruptedException {
        var west = CertificateAuthority.create("west");
        TlsNetwork client = createNetwork(west);
        client.connect("north", "replica-1", address, clientEvents);
        clientEvents.waitUntilClosed();
        assertThat(serverEvents.events).isEmpty();

        server.setFederation(FEDERATION.toBuilder()
                .addOrganizations(Organization.newBuilder().setId("west").setCaCertificate(west.getCertificatePem()))
                .build());
        client.connect("north", "replica-1", address, clientEvents);
        assertThat(serverEvents.takeEvents(1)).containsExactly("west/replica-1");
    }

    @Test
    void disconnectsPeerThatExceedsTheFrameLimit() throws InterruptedException {
        ByteString half = ByteString.copyFrom(new byte[Network.MAX_FRAME_BYTES / 2 + 1]);
        createNetwork(SOUTH)
                .connect("north", "replica-1", address, clientEvents)
                .send(half.concat(half));
        assertThat(serverEvents.takeEvents(2)).containsExactly("south/replica-1", "closed");
    }

    @Test
    void reportsFailedConnectionsThroughTheListener() throws InterruptedException {
        server.close();
        TlsNetwork client = createNetwork(SOUTH);
        client.connect("north", "replica-1", address, clientEvents);
        client.connect("north", "replica-1", "no port", clientEvents);
        assertThat(clientEvents.takeEvents(2)).containsExactly("closed", "closed");
    }

    @Test
    void namesTheAddressThatIsInUse() {
        assertThatThrownBy(() -> createNetwork(SOUTH).listen(_ -> serverEvents))
                .hasMessageContaining("peer_listen_address=" + address);
    }

    private TlsNetwork createNetwork(CertificateAuthority authority) {
        var network = new TlsNetwork(authority.issue("replica-1", List.of("127.0.0.1")), address, failures::add);
        network.setFederation(FEDERATION);
        networks.add(network);
        return network;
    }

    private static final class Recorder implements Connection.Listener {
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();

        @Override
        public void onOpened(Connection connection) {
            events.add("opened");
        }

        @Override
        public void onFrame(Connection connection, ByteString frame) {
            events.add(frame.toString(UTF_8));
        }

        @Override
        public void onClosed(Connection connection) {
            events.add("closed");
        }

        List<String> takeEvents(int count) throws InterruptedException {
            List<String> taken = new ArrayList<>();
            while (taken.size() < count) {
                taken.add(events.take());
            }
            return taken;
        }

        void waitUntilClosed() throws InterruptedException {
            for (String event = events.take(); !event.equals("closed"); event = events.take()) {
                assertThat(event).isEqualTo("opened");
            }
        }
    }
}
