package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Writes HTTP/2 frames itself, because a library's further WINDOW_UPDATE frames would resume a stalled response. */
@ExtendWith(SharedCluster.class)
class FlowControlTest {
    private static final int SMALL_WINDOW_BYTES = 1_000;
    private static final int LARGE_WINDOW_BYTES = 16 << 20;
    private static final int STREAM_ID = 1;

    @Test
    void responseEndsAfterTheClientEnlargesItsWindow(Cluster cluster) throws Exception {
        HttpTestClient admin = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_2);
        ResourceTerms terms = createLargeTerms();
        admin.put("/v1/resources/large", Json.print(terms)).assertOk();

        try (SSLSocket socket = connect(admin)) {
            writeInitialWindow(socket, SMALL_WINDOW_BYTES);
            writeFrame(socket, WINDOW_UPDATE, 0, 0, Unpooled.buffer().writeInt(LARGE_WINDOW_BYTES));
            writeRequest(socket, admin.token());
            assertThat(readData(socket, SMALL_WINDOW_BYTES)).isEqualTo(SMALL_WINDOW_BYTES);

            writeInitialWindow(socket, LARGE_WINDOW_BYTES);

            assertThat(SMALL_WINDOW_BYTES + readData(socket, LARGE_WINDOW_BYTES))
                    .isGreaterThan(terms.getSerializedSize());
        }
    }

    static ResourceTerms createLargeTerms() {
        ResourceTerms.Builder terms = ResourceTerms.newBuilder().setCapacityKw(1);
        for (long startMillis = 4_000_000_000_000L; terms.getScheduleCount() < 10_000; startMillis += 1_000) {
            terms.addSchedule(CapacityStep.newBuilder()
                    .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + 1_000))
                    .setCapacityKw(1));
        }
        return terms.build();
    }

    private static SSLSocket connect(HttpTestClient client) throws IOException {
        URI uri = URI.create(client.url());
        var socket =
                (SSLSocket) client.http().sslContext().getSocketFactory().createSocket(uri.getHost(), uri.getPort());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        return socket;
    }

    private static void writeRequest(SSLSocket socket, String token) throws IOException, Http2Exception {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("https")
                .authority("localhost")
                .path("/troth.v1.Troth/GetResource")
                .set("content-type", "application/grpc")
                .set("authorization", "Bearer " + token);
        ByteBuf block = Unpooled.buffer();
        new DefaultHttp2HeadersEncoder().encodeHeaders(STREAM_ID, headers, block);
        writeFrame(socket, HEADERS, END_HEADERS, STREAM_ID, block);
        byte[] message =
                GetResourceRequest.newBuilder().setName("large").build().toByteArray();
        writeFrame(
                socket,
                DATA,
                END_STREAM,
                STREAM_ID,
                Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message));
    }

    private static void writeInitialWindow(SSLSocket socket, int windowBytes) throws IOException {
        writeFrame(
                socket,
                SETTINGS,
                0,
                0,
                Unpooled.buffer()
                        .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                        .writeInt(windowBytes));
    }

    private static void writeFrame(SSLSocket socket, byte type, int flags, int streamId, ByteBuf payload)
            throws IOException {
        ByteBuf frame = Unpooled.buffer()
                .writeMedium(payload.readableBytes())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(streamId)
                .writeBytes(payload);
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
    }

    /** Returns the number of DATA bytes, once it reaches {@code maxBytes} or the trailers arrive. */
    private static int readData(SSLSocket socket, int maxBytes) throws IOException {
        int dataBytes = 0;
        while (dataBytes < maxBytes) {
            ByteBuf header =
                    Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH));
            int length = header.readUnsignedMedium();
            byte type = header.readByte();
            socket.getInputStream().skipNBytes(length);
            if (type == HEADERS && (header.readByte() & END_STREAM) != 0) {
                break;
            }
            dataBytes += type == DATA ? length : 0;
        }
        return dataBytes;
    }
}
