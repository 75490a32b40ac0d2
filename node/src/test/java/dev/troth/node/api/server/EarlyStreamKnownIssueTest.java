package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.tls.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.vertx.core.Vertx;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test passes only while its fault exists. */
@Tag("known-issue")
class EarlyStreamKnownIssueTest {
    /** HPACK for POST, http, the path "/" and the authority "a". */
    private static final byte[] HEADERS = HexFormat.of().parseHex("838684010161");

    @Test
    void closesTheConnectionOfAClientThatExceedsTheStreamLimitBeforeItHasTheSettings() throws IOException {
        Vertx vertx = Vertx.vertx();
        try {
            int port = vertx.createHttpServer(ApiServer.createOptions(new TlsIdentity("", ""))
                            .setSsl(false)
                            .setUseAlpn(false)
                            .setKeyCertOptions(null))
                    .requestHandler(_ -> {})
                    .listen(0, InetAddress.getLoopbackAddress().getHostAddress())
                    .await()
                    .actualPort();

            assertThat(isClosedAfterRequests(port, StreamLimit.PLEDGE_STREAM_COUNT))
                    .isFalse();
            assertThat(isClosedAfterRequests(port, StreamLimit.PLEDGE_STREAM_COUNT + 1))
                    .isTrue();
        } finally {
            vertx.close().await();
        }
    }

    /** Returns whether a GOAWAY precedes the answer to a PING that follows the requests. */
    private static boolean isClosedAfterRequests(int port, int requestCount) throws IOException {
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
            while (true) {
                int lengthAndType = input.readInt();
                byte type = (byte) lengthAndType;
                if (type == Http2FrameTypes.GO_AWAY || type == Http2FrameTypes.PING) {
                    return type == Http2FrameTypes.GO_AWAY;
                }
                input.skipNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + (lengthAndType >>> Byte.SIZE));
            }
        }
    }

    private static void addFrame(ByteBuf frames, byte type, Http2Flags flags, int streamId, byte[] payload) {
        Http2CodecUtil.writeFrameHeader(frames, payload.length, type, flags, streamId);
        frames.writeBytes(payload);
    }
}
