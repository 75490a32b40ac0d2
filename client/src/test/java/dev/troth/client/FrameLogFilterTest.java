package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.TrothGrpc;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs with every logger of the process at its most verbose level. */
class FrameLogFilterTest extends TwoReplicaFixture {
    private static final String TOKEN = "token-of-the-caller";
    private static final CreateTokenRequest REQUEST =
            CreateTokenRequest.newBuilder().setSecret("new-secret").build();
    private static final String SECRET_HEX =
            HexFormat.of().formatHex(REQUEST.getSecret().getBytes(UTF_8));

    private final Logger rootLogger = Logger.getLogger("");
    private final Level initialLevel = rootLogger.getLevel();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final StreamHandler handler = new StreamHandler(output, new SimpleFormatter());

    @BeforeEach
    void captureLog() {
        InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
        handler.setLevel(Level.ALL);
        handler.setFilter(record -> !record.getLoggerName().contains("Server"));
        rootLogger.addHandler(handler);
        rootLogger.setLevel(Level.ALL);
    }

    @AfterEach
    void restoreLog() {
        rootLogger.setLevel(initialLevel);
        rootLogger.removeHandler(handler);
    }

    @Test
    void logsNeitherTheTokenNorANewSecret() {
        await(client.withToken(TOKEN).createToken(REQUEST));

        assertThat(readLog()).isNotEmpty().doesNotContain(TOKEN, REQUEST.getSecret(), SECRET_HEX);
    }

    @Test
    void installsTheFilterBeforeACallCanConnect() {
        List<InternalLoggerFactory> factories = new ArrayList<>();
        var interceptor = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                factories.add(InternalLoggerFactory.getDefaultFactory());
                throw new UnsupportedOperationException();
            }
        };
        try (var factory = new ChannelFactory(
                (url, _) -> NettyChannelBuilder.forAddress(url.getHost(), url.getPort())
                        .intercept(interceptor)
                        .build(),
                Scheduler.SYSTEM)) {
            ReplicaChannel channel = factory.createChannel(URI.create(first.getUrl()), ReplicaChannel.Guard.NONE);

            assertThatThrownBy(() -> channel.startCall(TrothGrpc.getGetStatusMethod(), TOKEN, null))
                    .isInstanceOf(UnsupportedOperationException.class);
        }

        assertThat(factories).singleElement().isInstanceOf(FrameLogFilter.class);
    }

    @Test
    void keepsTheFrameLogOfOtherClients() throws SSLException {
        await(client.getStatus());
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        "127.0.0.1", URI.create(first.getUrl()).getPort())
                .sslContext(GrpcSslContexts.forClient()
                        .trustManager(authority.getCertificate())
                        .build())
                .build();
        try {
            var _ = TrothGrpc.newBlockingStub(channel).createToken(REQUEST);
        } finally {
            channel.shutdownNow();
        }

        assertThat(readLog()).contains("OUTBOUND HEADERS", SECRET_HEX);
    }

    private String readLog() {
        handler.flush();
        return output.toString(UTF_8);
    }
}
