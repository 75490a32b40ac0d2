package dev.troth.testkit.simulation;

import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Federation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's side of the network. As with mutual TLS, each end of a connection must trust the other's CA. */
final class SimulatedSockets implements Network {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private Federation federation = Federation.getDefaultInstance();
    private @Nullable Function<Connection, Connection.Listener> acceptor;

    SimulatedSockets(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.network = simulation.getNetwork();
        this.process = process;
    }

    @Override
    public void setFederation(Federation federation) {
        this.federation = federation;
    }

    @Override
    public void listen(Function<Connection, Connection.Listener> acceptor) {
        this.acceptor = acceptor;
    }

    @Override
    public Connection connect(String organizationId, String replicaId, String address, Connection.Listener listener) {
        var client = createConnection(organizationId, replicaId);
        client.setListener(listener);
        SimulatedMachine target = network.findMachine(address);
        long handshakeNanos = 0;
        if (target != null) {
            handshakeNanos = 3 * network.drawLatencyNanos(process.getMachine(), target);
            simulation.scheduleNanos(handshakeNanos, () -> performHandshake(client, target));
        }
        // A real connect timeout does not include the TLS handshake, and grows with the round trip.
        long timeoutNanos = Math.max(CONNECT_TIMEOUT.toNanos(), 2 * handshakeNanos / 3);
        simulation.scheduleNanos(handshakeNanos + timeoutNanos, client::closeUnlessOpened);
        return client;
    }

    List<SimulatedConnection> listConnections() {
        return List.copyOf(connections);
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    void abandonConnections(boolean resetsConnections) {
        listConnections().forEach(connection -> connection.abandon(resetsConnections));
    }

    private void performHandshake(SimulatedConnection client, SimulatedMachine target) {
        SimulatedMachine source = process.getMachine();
        if (!target.isPoweredOn() || network.isBlocked(source, target) || network.isBlocked(target, source)) {
            return;
        }
        SimulatedProcess server = target.getProcess();
        if (server == null) {
            client.close();
        } else {
            server.getIoExecutor(source.getOrganizationId())
                    .execute(() -> server.getSockets().acceptConnection(client, this));
        }
    }

    private void acceptConnection(SimulatedConnection client, SimulatedSockets clientSockets) {
        SimulatedMachine local = process.getMachine();
        SimulatedMachine remote = clientSockets.process.getMachine();
        boolean authenticated = trustsOrganization(remote.getOrganizationId())
                && clientSockets.trustsOrganization(local.getOrganizationId())
                && client.getRemoteOrganizationId().equals(local.getOrganizationId())
                && client.getRemoteReplicaId().equals(local.getReplicaId());
        if (acceptor == null || !authenticated || client.isClosed()) {
            client.close();
            return;
        }
        var server = createConnection(remote.getOrganizationId(), remote.getReplicaId());
        server.acceptFrom(client);
        server.setListener(acceptor.apply(server));
    }

    private SimulatedConnection createConnection(String organizationId, String replicaId) {
        var connection = new SimulatedConnection(simulation, process, organizationId, replicaId);
        connections.add(connection);
        return connection;
    }

    private boolean trustsOrganization(String organizationId) {
        return federation.getOrganizationsList().stream()
                .anyMatch(organization -> organization.getId().equals(organizationId));
    }
}
