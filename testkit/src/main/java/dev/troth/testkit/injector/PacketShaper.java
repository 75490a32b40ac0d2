package dev.troth.testkit.injector;

import dev.troth.testkit.fault.MachineFault;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Drops and delays a host's IPv4 packets in user space, since many kernels for virtual machines lack netem. During a
 * fault, tc redirects the affected packets to a TUN interface, and the shaper writes them back when they are due.
 */
final class PacketShaper {
    private static final String DEVICE_NAME = "troth-faults";
    private static final int SOURCE_ADDRESS_OFFSET = 12;

    private final InetAddress address;
    private final String interfaceName;
    private final TunDevice device;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("packet-writer").daemon().factory());
    private volatile PacketPolicy inbound = (_, _) -> 0;
    private volatile PacketPolicy outbound = (_, _) -> 0;

    /** {@code address} is the one at which the other hosts reach this one. */
    PacketShaper(InetAddress address) throws IOException {
        NetworkInterface hostInterface = NetworkInterface.getByInetAddress(address);
        if (!(address instanceof Inet4Address) || hostInterface == null || hostInterface.isLoopback()) {
            throw new IllegalArgumentException(
                    "host=" + address + " must be an IPv4 address of this host, other than loopback");
        }
        this.address = address;
        this.interfaceName = hostInterface.getName();
        this.device = new TunDevice(DEVICE_NAME);
        // Outbound packets return with a local source address, and must be forwarded.
        new Shell(Map.of("DEVICE", DEVICE_NAME, "MTU", Integer.toString(TunDevice.MAX_PACKET_BYTES))).run("""
                cd "/proc/sys/net/ipv4/conf/$DEVICE"
                [ "$(cat ../all/rp_filter)" = 0 ] || { echo 'net.ipv4.conf.all.rp_filter must be 0' >&2; exit 1; }
                echo 0 >rp_filter
                echo 1 >accept_local
                echo 1 >forwarding
                ip link set "$DEVICE" mtu "$MTU" txqueuelen 10000 up
                """);
        Thread.ofPlatform().name("packet-reader").daemon().start(this::shapePackets);
    }

    /** Returns the change that subjects the packets of {@code selectors} to {@code kind}. */
    Shell.Change prepareFault(MachineFault.Kind kind, List<Selector> selectors) {
        inbound = PacketPolicy.create(kind, /* outbound= */ false, new SplittableRandom());
        outbound = PacketPolicy.create(kind, /* outbound= */ true, new SplittableRandom());
        var commands = new StringBuilder("qdisc add dev " + interfaceName + " clsact\n");
        for (Selector selector : selectors) {
            commands.append(formatFilter("ingress", selector.inboundMatch()));
            // Forwarding decrements the TTL, so a packet that has been written back no longer matches.
            commands.append(formatFilter("egress", selector.outboundMatch() + " match u8 $ttl 0xff at 8"));
        }
        return new Shell.Change(
                "ttl=$(cat /proc/sys/net/ipv4/ip_default_ttl)\ntc -batch - <<END\n" + commands + "END",
                "tc qdisc del dev " + interfaceName + " clsact");
    }

    private String formatFilter(String direction, String match) {
        return "filter add dev " + interfaceName + " " + direction + " protocol ip prio 1 u32 " + match
                + " action mirred egress redirect dev " + DEVICE_NAME + "\n";
    }

    private void shapePackets() {
        int localAddress = ByteBuffer.wrap(address.getAddress()).getInt();
        while (true) {
            byte[] packet = device.readPacket();
            PacketPolicy policy =
                    ByteBuffer.wrap(packet).getInt(SOURCE_ADDRESS_OFFSET) == localAddress ? outbound : inbound;
            long delayNanos = policy.decideDelayNanos(packet.length, System.nanoTime());
            if (delayNanos != PacketPolicy.DROP) {
                var _ = writer.schedule(() -> device.writePacket(packet), delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    /** The matches of a u32 filter for both directions of some connections. */
    record Selector(String inboundMatch, String outboundMatch) {
        static Selector ofRemoteHost(InetAddress host) {
            return new Selector("match ip src " + host.getHostAddress(), "match ip dst " + host.getHostAddress());
        }

        static Selector ofLocalPort(int port) {
            return new Selector("match ip dport " + port + " 0xffff", "match ip sport " + port + " 0xffff");
        }
    }
}
