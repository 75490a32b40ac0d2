package dev.troth.node.process;

import dev.troth.ledger.key.ReplicaName;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.tls.ExpiryClock;
import dev.troth.node.tls.FederationTrustManager;
import dev.troth.node.tls.HostAddresses;
import dev.troth.node.tls.KeyProofs;
import dev.troth.node.tls.ProvisionalTrust;
import dev.troth.node.tls.SocketLimiter;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.protocol.HostPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connections over TCP and mutual TLS 1.3, with epoll and BoringSSL. One event loop serves the replica's own organization
 * and another serves all others, so a broadcast to the group wakes one thread, and never waits behind slices.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel, which is reported.
final class TlsNetwork implements Network, AutoCloseable {
    static final String HANDSHAKE_HANDLER = "handshake";

    private static final Logger LOG = LoggerFactory.getLogger(TlsNetwork.class);
    private static final int USER_TIMEOUT_MILLIS = 30_000;
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMillis(100);

    /** The kernel closes a connection whose peer has vanished after about 30 s, unless {@link ReceiverTimeout} replaces that limit. */
    private static final Map<ChannelOption<?>, Object> SOCKET_OPTIONS = Map.of(
            ChannelOption.TCP_NODELAY,
            true,
            ChannelOption.SO_KEEPALIVE,
            true,
            EpollChannelOption.TCP_KEEPIDLE,
            15,
            EpollChannelOption.TCP_KEEPINTVL,
            5,
            EpollChannelOption.TCP_KEEPCNT,
            3,
            EpollChannelOption.TCP_USER_TIMEOUT,
            USER_TIMEOUT_MILLIS,
            ChannelOption.WRITE_BUFFER_WATER_MARK,
            new WriteBufferWaterMark(256 << 10, 1 << 20));

    private final ExpiryClock expiryClock;
    private final ProvisionalTrust provisionalTrust;
    private final FederationTrustManager trustManager;
    private final ConnectTimeouts connectTimeouts = new ConnectTimeouts();
    private final String listenAddress;
    private final Consumer<Throwable> failureHandler;
    private final Map<Channel, RemoteEnd> authenticatedChannels = new ConcurrentHashMap<>();
    private volatile Contexts contexts;
    private final String ownOrganizationId;
    private final EventLoopExecutor groupLoop;
    private final EventLoopExecutor peerLoop;
    private volatile boolean sending = true;

    TlsNetwork(TlsIdentity identity, String listenAddress, Consumer<Throwable> failureHandler) {
        this(identity, listenAddress, failureHandler, InstantSource.system());
    }

    TlsNetwork(
            TlsIdentity identity, String listenAddress, Consumer<Throwable> failureHandler, InstantSource localClock) {
        this.listenAddress = listenAddress;
        this.failureHandler = failureHandler;
        var certificate = identity.parseCertificate();
        this.expiryClock = new ExpiryClock(localClock, certificate);
        this.provisionalTrust = new ProvisionalTrust(expiryClock, certificate);
        this.trustManager = new FederationTrustManager(provisionalTrust::selectValidationTime);
        this.contexts = buildContexts(identity);
        this.groupLoop = EventLoopExecutor.create("troth-network-group", failureHandler);
        this.peerLoop = EventLoopExecutor.create("troth-network-peers", failureHandler);
        this.ownOrganizationId = readName(certificate).organizationId();
    }

    @Override
    public void setFederation(Federation federation) {
        trustManager.setFederation(federation);
    }

    /** Trusts the CAs of {@code latest} from now on, and closes the connections that a dropped CA authenticated. */
    void setCaOverrides(Federation latest) {
        trustManager.setOverrides(latest);
        authenticatedChannels.forEach((channel, remote) -> {
            if (!trustManager.hasIssuer(remote.certificate())) {
                channel.close();
            }
        });
    }

    /** Closes every connection, so that none still rests on the former certificate when its CA is dropped. */
    void setIdentity(TlsIdentity identity) {
        contexts = buildContexts(identity);
        provisionalTrust.setOwnCertificate(contexts.certificate());
        List.copyOf(authenticatedChannels.keySet()).forEach(Channel::close);
    }

    @Override
    public Federation applyCaOverrides(Federation federation) {
        return trustManager.applyOverrides(federation);
    }

    @Override
    public List<String> listUncertifiedMembers(Organization own) {
        Federation federation = Federation.newBuilder().addOrganizations(own).build();
        return Stream.concat(
                        Stream.of(contexts.certificate()),
                        authenticatedChannels.values().stream()
                                .filter(remote -> remote.isDialed()
                                        && remote.name().organizationId().equals(ownOrganizationId))
                                .map(RemoteEnd::certificate))
                .filter(certificate -> !FederationTrustManager.hasIssuer(federation, certificate))
                .map(certificate -> readName(certificate).replicaId())
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public @Nullable String findCaDefect(Organization organization) {
        return FederationTrustManager.findCaDefect(organization);
    }

    @Override
    public void listen(Function<Connection, Connection.Listener> acceptor) {
        SocketLimiter limiter = SocketLimiter.createForPeers();
        ServerBootstrap bootstrap = new ServerBootstrap()
                .handler(limiter)
                .group(peerLoop.eventLoop())
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(() -> contexts.server(), null, (channel, remote) -> {
                    limiter.markAuthenticated(channel);
                    acceptChannel(channel, remote, acceptor);
                }));
        try {
            for (InetSocketAddress address : HostAddresses.resolveLocal(HostPort.parse(listenAddress))) {
                bootstrap.bind(address).syncUninterruptibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot bind peer_listen_address=" + listenAddress + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Connection connect(String organizationId, String replicaId, String address, Connection.Listener listener) {
        var target = new Target(new ReplicaName(organizationId, replicaId), address, /* isForKeyProof= */ false);
        EventLoopExecutor executor = getExecutor(target.name());
        var connection = new TlsConnection(target.name(), executor, () -> sending, listener);
        var dialer = new Dialer(connection, executor, connectTimeouts);
        Bootstrap bootstrap =
                createBootstrap(contexts.client(), target, (channel, _) -> dialer.onAuthenticated(channel));
        // A DNS lookup blocks, so it runs on neither the caller's thread nor an event loop.
        Thread.startVirtualThread(() -> {
            try {
                List<InetSocketAddress> addresses = HostAddresses.resolveAll(HostPort.parse(address));
                executor.execute(() -> dialer.start(bootstrap, addresses));
            } catch (UnknownHostException | IllegalArgumentException e) {
                LOG.warn(
                        "cannot connect to {}: address={} is malformed, or its host does not resolve",
                        target.name(),
                        address);
                connection.close();
            }
        });
        return connection;
    }

    /** Discards every later frame of every connection. It does not wait for an event loop. */
    void stopSending() {
        sending = false;
    }

    @Override
    public void close() {
        Stream.of(groupLoop, peerLoop)
                .map(EventLoopExecutor::startShutdown)
                .toList()
                .forEach(Future::awaitUninterruptibly);
    }

    @Override
    public void setGroupClock(Supplier<OptionalLong> clock, Predicate<Set<String>> isMajority) {
        expiryClock.setGroupClock(clock);
        provisionalTrust.setMajorityPredicate(isMajority);
    }

    void setKeyProofs(KeyProofs proofs) {
        provisionalTrust.setKeyProofs(proofs);
    }

    ExpiryClock getExpiryClock() {
        return expiryClock;
    }

    SerialExecutor getGroupExecutor() {
        return groupLoop;
    }

    SerialExecutor getPeerExecutor() {
        return peerLoop;
    }

    private EventLoopExecutor getExecutor(ReplicaName remote) {
        return remote.organizationId().equals(ownOrganizationId) ? groupLoop : peerLoop;
    }

    /** Only the handshake tells which event loop an inbound channel belongs on, so the channel may have to move. */
    private void acceptChannel(
            Channel channel, ReplicaName remote, Function<Connection, Connection.Listener> acceptor) {
        EventLoopExecutor executor = getExecutor(remote);
        var connection = new TlsConnection(remote, executor, () -> sending, null);
        if (executor.equals(peerLoop)) {
            ReceiverTimeout.replaceUserTimeout(channel, USER_TIMEOUT_MILLIS);
        }
        if (executor.isCurrentThread()) {
            connection.accept(channel, acceptor);
            return;
        }
        var heldBytes = new ByteHolder();
        channel.pipeline().addBefore(HANDSHAKE_HANDLER, null, heldBytes);
        channel.deregister()
                .addListener(_ -> executor.eventLoop().register(channel).addListener(registration -> {
                    if (registration.isSuccess() && channel.isActive()) {
                        connection.accept(channel, acceptor);
                        channel.pipeline().remove(heldBytes);
                    }
                }));
    }

    private static ReplicaName readName(X509Certificate certificate) {
        try {
            return ReplicaName.fromCertificate(certificate);
        } catch (CertificateException e) {
            throw new IllegalArgumentException("cannot use the TLS certificate: " + e.getMessage(), e);
        }
    }

    private Contexts buildContexts(TlsIdentity identity) {
        X509Certificate certificate = identity.parseCertificate();
        return new Contexts(
                certificate,
                buildContext(SslContextBuilder.forServer(identity.parsePrivateKey(), certificate)
                        .clientAuth(ClientAuth.REQUIRE)
                        .applicationProtocolConfig(KeyProofExchange.PROTOCOL)),
                buildClientContext(identity, ApplicationProtocolConfig.DISABLED),
                buildClientContext(identity, KeyProofExchange.PROTOCOL));
    }

    private SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .trustManager(trustManager)
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot use the TLS certificate and key: " + e.getMessage(), e);
        }
    }

    private SslContext buildClientContext(TlsIdentity identity, ApplicationProtocolConfig protocol) {
        // A peer is identified by its certificate's subject, which connect checks, and not by a host name.
        return buildContext(SslContextBuilder.forClient()
                .keyManager(identity.parsePrivateKey(), identity.parseCertificate())
                .endpointIdentificationAlgorithm(null)
                .applicationProtocolConfig(protocol));
    }

    private Bootstrap createBootstrap(
            SslContext context, Target target, BiConsumer<Channel, ReplicaName> onAuthenticated) {
        return new Bootstrap()
                .group(getExecutor(target.name()).eventLoop())
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, ConnectTimeouts.MAX_TIMEOUT_MILLIS)
                .handler(createInitializer(() -> context, target, onAuthenticated));
    }

    private ChannelInitializer<Channel> createInitializer(
            Supplier<SslContext> context, @Nullable Target target, BiConsumer<Channel, ReplicaName> onAuthenticated) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOptions(SOCKET_OPTIONS);
                channel.pipeline()
                        .addLast(context.get().newHandler(channel.alloc()))
                        .addLast(HANDSHAKE_HANDLER, new HandshakeHandler(target, onAuthenticated));
            }
        };
    }

    private record Contexts(X509Certificate certificate, SslContext server, SslContext client, SslContext keyProof) {}

    private record RemoteEnd(ReplicaName name, X509Certificate certificate, boolean isDialed) {}

    /** The replica that an outbound connection must reach. */
    private record Target(ReplicaName name, String address, boolean isForKeyProof) {}

    /** Accumulates inbound bytes. Like every decoder, it passes them on when it is removed. */
    private static final class ByteHolder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {}
    }

    /** The last handler of a pipeline: reports the authenticated peer, and closes the channel on any error. */
    private final class HandshakeHandler extends ChannelInboundHandlerAdapter {
        private final BiConsumer<Channel, ReplicaName> onAuthenticated;
        /** Null for an inbound connection. */
        private final @Nullable Target target;

        HandshakeHandler(@Nullable Target target, BiConsumer<Channel, ReplicaName> onAuthenticated) {
            this.target = target;
            this.onAuthenticated = onAuthenticated;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event)
                throws SSLException, CertificateException {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                var session = context.pipeline().get(SslHandler.class).engine().getSession();
                var certificate = (X509Certificate) session.getPeerCertificates()[0];
                ReplicaName name = ReplicaName.fromCertificate(certificate);
                Channel channel = context.channel();
                if (target != null && !name.equals(target.name())) {
                    LOG.warn("address={} authenticated as {}, expected {}", target.address(), name, target.name());
                    channel.close();
                } else if (KeyProofExchange.isSelected(channel) || (target != null && target.isForKeyProof())) {
                    exchangeKeyProof(channel, name, certificate);
                } else {
                    if (target != null && provisionalTrust.needsProof(certificate)) {
                        var proofTarget = new Target(name, target.address(), /* isForKeyProof= */ true);
                        createBootstrap(contexts.keyProof(), proofTarget, (_, _) -> {})
                                .connect(channel.remoteAddress());
                    }
                    if (enforceExpiry(context, certificate, false)) {
                        authenticatedChannels.put(channel, new RemoteEnd(name, certificate, target != null));
                        channel.closeFuture().addListener(_ -> authenticatedChannels.remove(channel));
                        onAuthenticated.accept(channel, name);
                    }
                }
            }
        }

        private void exchangeKeyProof(Channel channel, ReplicaName name, X509Certificate certificate) {
            // Release 0.3.0 does not select the protocol.
            if (!KeyProofExchange.isSelected(channel) || !name.organizationId().equals(ownOrganizationId)) {
                channel.close();
            } else if (target == null) {
                KeyProofExchange.serveProof(channel, nonce -> provisionalTrust.createProof(certificate, nonce));
            } else {
                KeyProofExchange.requestProof(
                        channel, (nonce, proof) -> provisionalTrust.recordProof(name, certificate, nonce, proof));
            }
        }

        /**
         * Returns false if it has closed the channel. It repeats while {@code certificate} is expired by the local clock.
         *
         * @param wasValid an earlier call found it valid by the {@link ExpiryClock}, so only a certified block ends the trust
         */
        private boolean enforceExpiry(ChannelHandlerContext context, X509Certificate certificate, boolean wasValid) {
            if (!provisionalTrust.isExpiredLocally(certificate)) {
                return true;
            }
            boolean isValid = wasValid || !provisionalTrust.isExpired(certificate);
            try {
                if (isValid) {
                    provisionalTrust.checkCertifiedExpiry(certificate);
                } else {
                    provisionalTrust.checkExpiry(certificate);
                }
            } catch (CertificateException exception) {
                exceptionCaught(context, exception);
                return false;
            }
            if (context.channel().isOpen()) {
                groupLoop.schedule(EXPIRY_CHECK_INTERVAL, () -> enforceExpiry(context, certificate, isValid));
            }
            return true;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // Without a client's ephemeral port, its repeated failures give identical warnings, which the log omits.
            Object remoteAddress =
                    target == null && context.channel().remoteAddress() instanceof InetSocketAddress client
                            ? client.getHostString()
                            : context.channel().remoteAddress();
            switch (cause) {
                case Error error -> failureHandler.accept(error);
                case IOException reset -> LOG.debug("lost the connection to address={}", remoteAddress, reset);
                default -> LOG.warn("closing the connection to address={}: {}", remoteAddress, describe(cause));
            }
            context.close();
        }

        /** BoringSSL reports a generic alert; the trust manager's reason is the root cause. */
        private static String describe(Throwable failure) {
            Throwable cause = failure.getCause();
            return cause == null || failure instanceof CertificateException ? failure.toString() : describe(cause);
        }
    }
}
