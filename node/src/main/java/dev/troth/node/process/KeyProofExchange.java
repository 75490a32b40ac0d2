package dev.troth.node.process;

import com.google.protobuf.ByteString;
import dev.troth.node.tls.SocketLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslHandler;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one nonce and one {@code KeyProof} on a connection that ALPN selects for it. Neither end trusts the other yet, so
 * its size and duration are bounded. The callbacks run on virtual threads, and may read the disk.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // The timeout closes the channel, and the next connection repeats the exchange.
final class KeyProofExchange {
    private static final String PROTOCOL_NAME = "troth-key-proof";

    static final ApplicationProtocolConfig PROTOCOL = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            PROTOCOL_NAME);

    private static final Logger LOG = LoggerFactory.getLogger(KeyProofExchange.class);
    private static final int NONCE_BYTES = 32;
    private static final int MAX_PROOF_BYTES = 4 << 20;
    private static final int TIMEOUT_SECONDS = 10;

    private KeyProofExchange() {}

    static boolean isSelected(Channel channel) {
        return PROTOCOL_NAME.equals(channel.pipeline().get(SslHandler.class).applicationProtocol());
    }

    /** {@code receiver} takes the nonce and the proof. */
    static void requestProof(Channel channel, BiConsumer<ByteString, ByteString> receiver) {
        byte[] randomBytes = new byte[NONCE_BYTES];
        new SecureRandom().nextBytes(randomBytes);
        ByteString nonce = ByteString.copyFrom(randomBytes);
        receiveFrame(channel, MAX_PROOF_BYTES, proof -> {
            channel.close();
            receiver.accept(nonce, proof);
        });
        sendFrame(channel, nonce);
    }

    static void serveProof(Channel channel, UnaryOperator<ByteString> prover) {
        receiveFrame(channel, NONCE_BYTES, nonce -> sendFrame(channel, prover.apply(nonce)));
    }

    private static void sendFrame(Channel channel, ByteString frame) {
        channel.writeAndFlush(Unpooled.buffer().writeInt(frame.size()).writeBytes(frame.toByteArray()));
    }

    private static void receiveFrame(Channel channel, int maxBytes, Consumer<ByteString> receiver) {
        var decoder = new LengthFieldBasedFrameDecoder(Integer.BYTES + maxBytes, 0, Integer.BYTES, 0, Integer.BYTES);
        var handler = new SimpleChannelInboundHandler<ByteBuf>() {
            private boolean received;

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
                if (received) {
                    return;
                }
                received = true;
                ByteString frame = ByteString.copyFrom(buffer.nioBuffer());
                Thread.ofVirtual()
                        .uncaughtExceptionHandler((_, cause) -> LOG.warn("a key proof failed: {}", cause.toString()))
                        .start(() -> receiver.accept(frame));
            }
        };
        channel.pipeline()
                .addBefore(TlsNetwork.HANDSHAKE_HANDLER, null, decoder)
                .addBefore(TlsNetwork.HANDSHAKE_HANDLER, null, handler);
        channel.eventLoop().schedule(() -> SocketLimiter.closeSocket(channel), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
