package dev.troth.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.StreamRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameListenerTest {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final RecordingConnection connection = new RecordingConnection();

    @Test
    void alternatesBetweenConnectionsAndKeepsEachOnesOrder() {
        Connection.Listener flooding = createListener();
        Connection.Listener quiet = createListener();
        List.of("a1", "a2", "a3").forEach(name -> flooding.onFrame(connection, encodeFrame(name)));
        flooding.onClosed(connection);
        quiet.onFrame(connection, encodeFrame("b1"));

        runTasks();

        assertThat(events).containsExactly("a1", "b1", "a2", "a3", "closed");
        assertThat(connection.closed).isFalse();
    }

    @Test
    void closesAConnectionWhosePendingFramesExceedTheLimit() {
        Connection.Listener listener = createListener();
        IntStream.range(0, 100).forEach(_ -> listener.onFrame(connection, ByteString.EMPTY));

        runTasks();

        assertThat(connection.closed).isTrue();
        assertThat(events).hasSize(4);
    }

    @Test
    void closesAConnectionThatSendsAMalformedFrame() {
        createListener().onFrame(connection, ByteString.fromHex("ff"));

        runTasks();

        assertThat(connection.closed).isTrue();
        assertThat(events).isEmpty();
    }

    private Connection.Listener createListener() {
        return new FrameListener<>(tasks::add, StreamRequest.parser(), 1_024, new FrameListener.Handler<>() {
            @Override
            public void onMessage(StreamRequest request) {
                events.add(request.getSender());
            }

            @Override
            public void onClosed() {
                events.add("closed");
            }
        });
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private static ByteString encodeFrame(String sender) {
        return StreamRequest.newBuilder().setSender(sender).build().toByteString();
    }

    private static final class RecordingConnection implements Connection {
        boolean closed;

        @Override
        public String getRemoteOrganizationId() {
            return "org";
        }

        @Override
        public String getRemoteReplicaId() {
            return "replica";
        }

        @Override
        public void send(ByteString frame) {
            throw new UnsupportedOperationException("a FrameListener sends nothing");
        }

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
