package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.tls.CertificateAuthority;
import dev.troth.node.tls.GroupKeys;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of a group of three starts with a clock that is past the others' expiry, but not its own. */
@Timeout(60)
class ProvisionalTrustTest {
    private static final List<String> HOSTS = List.of("127.0.0.1");

    private final CertificateAuthority north = CertificateAuthority.create("north");
    private final CertificateAuthority south = CertificateAuthority.create("south");
    private final List<TlsNetwork> networks = new ArrayList<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final GroupKeys keys = new GroupKeys(0);
    private volatile OptionalLong groupMillis = OptionalLong.empty();
    private volatile Instant localTime;
    private Endpoint first;
    private Endpoint second;
    private Endpoint formerKeyHolder;
    private Endpoint peer;
    private Endpoint ahead;

    private record Endpoint(TlsNetwork network, String organizationId, String replicaId, String address) {}

    @BeforeEach
    void startEndpoints() throws IOException, InterruptedException {
        InstantSource clock = InstantSource.system();
        first = startEndpoint("north", "replica-1", north.issue("replica-1", HOSTS), clock);
        second = startEndpoint("north", "replica-2", north.issue("replica-2", HOSTS), clock);
        formerKeyHolder = startEndpoint("north", "replica-2", north.issue("replica-2", HOSTS), clock);
        formerKeyHolder.network().setKeyProofs(new GroupKeys(1).createProofs("replica-2"));
        peer = startEndpoint("south", "replica-2", south.issue("replica-2", HOSTS), clock);
        TlsIdentity identity = north.issue("replica-3", HOSTS);
        localTime = readExpiry(identity).plusMillis(1);
        // An expiry has a resolution of one second.
        while (readExpiry(identity).isBefore(localTime)) {
            Thread.sleep(100);
            identity = north.issue("replica-3", HOSTS);
        }
        ahead = startEndpoint("north", "replica-3", identity, () -> localTime);
        ahead.network().setGroupClock(() -> groupMillis, replicaIds -> replicaIds.size() >= 2);
    }

    @AfterEach
    void closeNetworks() {
        networks.forEach(TlsNetwork::close);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectsOnceAMajorityHasProvenItsSigningKeys(boolean isPastOwnExpiry) throws Exception {
        advanceClock(isPastOwnExpiry);

        assertRefusedRepeatedly(first);
        waitUntilConnected(second);

        waitUntilConnected(first);
        assertThat(canConnect(first, ahead)).isTrue();
        assertThat(canConnect(second, ahead)).isTrue();
        assertThat(canConnect(formerKeyHolder, ahead)).isFalse();
        assertThat(canConnect(peer, ahead)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheHolderOfAMajoritysExpiredTlsKeysAtItsAddresses(boolean isPastOwnExpiry) throws Exception {
        advanceClock(isPastOwnExpiry);

        assertRefusedRepeatedly(first);
        assertRefusedRepeatedly(formerKeyHolder);

        assertThat(canConnect(ahead, first)).isFalse();
        assertThat(canConnect(formerKeyHolder, ahead)).isFalse();
    }

    @Test
    void refusesAMajoritysKeysThatExpiredBeforeTheLastBlock() throws InterruptedException {
        setBlockTime(ahead, localTime);

        assertThat(canConnect(ahead, first)).isFalse();
        assertThat(canConnect(ahead, formerKeyHolder)).isFalse();
        assertRefusedRepeatedly(second);
        assertThat(canConnect(ahead, first)).isFalse();
        assertThat(canConnect(formerKeyHolder, ahead)).isFalse();
    }

    @Test
    void closesTheConnectionsIfABlockConfirmsTheExpiryDespiteAnEarlyGroupTime() throws Exception {
        groupMillis = OptionalLong.of(localTime.minus(Duration.ofDays(1)).toEpochMilli());
        Attempt outbound = startAttempt(ahead, formerKeyHolder);
        assertThat(outbound.greeted.join()).isTrue();
        Attempt inbound = startAttempt(first, ahead);
        assertThat(inbound.greeted.join()).isTrue();

        setBlockTime(ahead, localTime);

        assertThat(canConnect(ahead, formerKeyHolder)).isFalse();
        CompletableFuture.allOf(outbound.closed, inbound.closed).get();
    }

    @Test
    void ignoresABlockTimePastTheExpiryIfTheLocalClockIsBeforeIt() {
        setBlockTime(first, localTime);

        assertThat(canConnect(first, second)).isTrue();
        assertThat(canConnect(second, first)).isTrue();
    }

    @Test
    void countsNoClientOtherOrganizationOrWrongAddress() {
        assertThat(canConnect(first, ahead)).isFalse();
        assertThat(canConnect(second, ahead)).isFalse();
        assertThat(canConnect(ahead, peer)).isFalse();
        assertThat(canConnect(ahead, new Endpoint(second.network(), "north", "replica-1", second.address())))
                .isFalse();
        assertThat(canConnect(ahead, first)).isFalse();
    }

    @Test
    void closesTheConnectionsIfTheGroupsTimeConfirmsTheExpiry() throws InterruptedException {
        assertThat(canConnect(ahead, first)).isFalse();
        waitUntilConnected(second);
        Attempt outbound = startAttempt(ahead, second);
        assertThat(outbound.greeted.join()).isTrue();
        Attempt inbound = startAttempt(first, ahead);
        assertThat(inbound.greeted.join()).isTrue();

        groupMillis = OptionalLong.of(localTime.toEpochMilli());

        CompletableFuture.allOf(outbound.closed, inbound.closed).join();
        assertThat(canConnect(ahead, second)).isFalse();
    }

    private Endpoint startEndpoint(String organizationId, String replicaId, TlsIdentity identity, InstantSource clock)
            throws IOException {
        String address;
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + socket.getLocalPort();
        }
        var network = new TlsNetwork(identity, address, failures::add, clock);
        networks.add(network);
        network.setKeyProofs(keys.createProofs(replicaId));
        network.setFederation(Federation.newBuilder()
                .addOrganizations(Organization.newBuilder().setId("north").setCaCertificate(north.getCertificatePem()))
                .addOrganizations(Organization.newBuilder().setId("south").setCaCertificate(south.getCertificatePem()))
                .build());
        network.listen(connection -> {
            connection.send(ByteString.copyFromUtf8("greeting"));
            return new Attempt();
        });
        return new Endpoint(network, organizationId, replicaId, address);
    }

    private void advanceClock(boolean isPastOwnExpiry) {
        localTime = localTime.plus(Duration.ofDays(isPastOwnExpiry ? 1 : 0));
    }

    /** The first connection only starts the exchange of a proof. */
    private void assertRefusedRepeatedly(Endpoint server) throws InterruptedException {
        for (int index = 0; index < 10; index++) {
            assertThat(canConnect(ahead, server)).isFalse();
            Thread.sleep(20);
        }
    }

    private void waitUntilConnected(Endpoint server) throws InterruptedException {
        while (!canConnect(ahead, server)) {
            Thread.sleep(20);
        }
    }

    private static void setBlockTime(Endpoint endpoint, Instant blockTime) {
        endpoint.network().getExpiryClock().setBlockClock(InstantSource.fixed(blockTime));
    }

    private static Instant readExpiry(TlsIdentity identity) {
        return identity.parseCertificate().getNotAfter().toInstant();
    }

    private static boolean canConnect(Endpoint client, Endpoint server) {
        return startAttempt(client, server).greeted.join();
    }

    private static Attempt startAttempt(Endpoint client, Endpoint server) {
        var attempt = new Attempt();
        client.network().connect(server.organizationId(), server.replicaId(), server.address(), attempt);
        return attempt;
    }

    private static final class Attempt implements Connection.Listener {
        final CompletableFuture<Boolean> greeted = new CompletableFuture<>();
        final CompletableFuture<Boolean> closed = new CompletableFuture<>();

        @Override
        public void onFrame(Connection connection, ByteString frame) {
            greeted.complete(true);
        }

        @Override
        public void onClosed(Connection connection) {
            greeted.complete(false);
            closed.complete(true);
        }
    }
}
