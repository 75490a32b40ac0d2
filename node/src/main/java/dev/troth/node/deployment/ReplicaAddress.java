package dev.troth.node.deployment;

import dev.troth.protocol.HostPort;

/** Where a replica is reached. It serves clients on {@code apiPort} and other replicas on the next port. */
public record ReplicaAddress(String host, int apiPort) {
    public static final int PORT_COUNT = 2;
    private static final int MAX_API_PORT = 65_534;

    public ReplicaAddress {
        if (apiPort < 1 || apiPort > MAX_API_PORT) {
            throw new DeploymentException("port=" + apiPort + " must be from 1 to " + MAX_API_PORT);
        }
        // TLS forbids a trailing dot in a server name, so no client could connect to such a host.
        host = host.replaceFirst("\\.$", "");
        if (!host.matches("[A-Za-z0-9.-]+")) {
            throw new DeploymentException("host=" + host + " must be a DNS name or an IPv4 address");
        }
    }

    /** Parses {@code host:port}. */
    public static ReplicaAddress parse(String text) {
        HostPort address = HostPort.parse(text);
        return new ReplicaAddress(address.host(), address.port());
    }

    String getUrl() {
        return "https://" + host + ":" + apiPort;
    }

    String getPeerAddress() {
        return host + ":" + (apiPort + 1);
    }

    String getApiListenAddress() {
        return getListenHost() + ":" + apiPort;
    }

    String getPeerListenAddress() {
        return getListenHost() + ":" + (apiPort + 1);
    }

    /** A public name may resolve to a NAT gateway, or to loopback on the host itself, so it is not bound directly. */
    private String getListenHost() {
        return host.equals("localhost") || host.matches("127(\\.\\d+){3}") ? host : "0.0.0.0";
    }
}
