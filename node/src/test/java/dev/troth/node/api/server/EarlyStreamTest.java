package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.tls.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.vertx.core.Vertx;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client sends its requests before it has the server's settings. */
class EarlyStreamTest {
    /** HPACK for POST, http, the path "/pledges/" and the authority "a". */
    private static final byte[] HEADERS = HexFormat.of().parseHex("838604092f706c65646765732f010161");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2_000})
    void refusesOnlyTheExcessStreams(int excessCount) throws IOException {
        Vertx vertx = Vertx.vertx();
        try {
            int port = vertx.createHttpServer(ApiServer.createOptions(new TlsIdentity("", ""))
                            .setSsl(false)
                            .setUseAlpn(false)
                            .setKeyCertOptions(null))
                    .connectionHandler(connection -> {
                        ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
                        StreamLimit.attachTo(context, (Http2ConnectionHandler) context.handler(), new HashSet<>());
                    })
                    .requestHandler(StreamLimit::admitRequest)
                    .listen(0, InetAddress.getLoopbackAddress().getHostAddress())
                    .await()
                    .actualPort();

            assertThat(listRefusedStreamIds(port, StreamLimit.PLEDGE_STREAM_COUNT + excessCount))
                    .hasSize(excessCount)
                    .allMatch(streamId -> streamId > 2 * StreamLimit.PLEDGE_STREAM_COUNT);
        } finally {
            vertx.close().await();
        }
    }

    /** Returns the streams that get REFUSED_STREAM before the answer to a PING that follows the requests. */
    private static Set<Integer> listRefusedStreamIds(int port, int requestCount) throws IOException {
        ByteBuf frames = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        addFrame(frames, Http2FrameTypes.SETTINGS, new Http2Flags(), 0, new byte[0]);
        for (int index = 0; index < requestCount; index++) {
            addFrame(frames, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), 2 * index + 1, HEADERS);
            addFrame(frames, Http2FrameTypes.DATA, new Http2Flags().endOfStream(true), 2 * index + 1, new byte[1]);
        }
        addFrame(frames, Http2FrameTypes.PING, new Http2Flags(), 0, new byte[Long.BYTES]);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
            var input = new DataInputStream(socket.getInputStream());
            Set<Integer> refusedIds = new HashSet<>();
            while (true) {
                int lengthAndType = input.readInt();
                byte type = (byte) lengthAndType;
                input.skipNBytes(1);
                int streamId = input.readInt();
                ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE));
                assertThat(type).isNotEqualTo(Http2FrameTypes.GO_AWAY);
                if (type == Http2FrameTypes.PING) {
                    return refusedIds;
                }
                if (type == Http2FrameTypes.RST_STREAM && payload.readInt() == Http2Error.REFUSED_STREAM.code()) {
                    refusedIds.add(streamId);
                }
            }
        }
    }

    private static void addFrame(ByteBuf frames, byte type, Http2Flags flags, int streamId, byte[] payload) {
        Http2CodecUtil.writeFrameHeader(frames, payload.length, type, flags, streamId);
        frames.writeBytes(payload);
    }
}
