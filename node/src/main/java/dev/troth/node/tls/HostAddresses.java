package dev.troth.node.tls;

import dev.troth.protocol.HostPort;
import java.io.IOException;
import java.net.BindException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Resolves a host name to all of its IP addresses. The methods block. */
public final class HostAddresses {
    private HostAddresses() {}

    public static List<InetSocketAddress> resolveAll(HostPort address) throws UnknownHostException {
        return Arrays.stream(InetAddress.getAllByName(address.host()))
                .distinct()
                .map(host -> new InetSocketAddress(host, address.port()))
                .toList();
    }

    /** Returns the addresses to listen on: of several, those that this machine has. */
    public static List<InetSocketAddress> resolveLocal(HostPort address) throws IOException {
        List<InetSocketAddress> candidates = resolveAll(address);
        List<InetSocketAddress> local = new ArrayList<>();
        for (InetSocketAddress candidate : candidates) {
            InetAddress host = candidate.getAddress();
            // The loopback interface lists only one address of 127.0.0.0/8.
            if (candidates.size() == 1
                    || (host instanceof Inet4Address && host.isLoopbackAddress())
                    || NetworkInterface.getByInetAddress(host) != null) {
                local.add(candidate);
            }
        }
        if (local.isEmpty()) {
            throw new BindException("this machine has none of the addresses " + candidates);
        }
        return local;
    }
}
