package dev.troth.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.TunnelFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TunnelTest {
    private final List<TunnelFrame> sentFrames = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final Tunnel tunnel = new Tunnel(7, TunnelFrame.Target.getDefaultInstance(), sentFrames::add);

    @BeforeEach
    void recordEvents() {
        tunnel.setListener(new Connection.Listener() {
            @Override
            public void onFrame(Connection connection, ByteString frame) {
                events.add(frame.toStringUtf8());
            }

            @Override
            public void onClosed(Connection connection) {
                events.add("closed");
            }
        });
    }

    @Test
    void deliversNothingAfterAGap() {
        List.of(0, 2, 1, 3).forEach(this::receiveFrame);

        assertThat(events).containsExactly("0", "closed");
        assertThat(sentFrames).containsExactly(Tunnel.createCloseFrame(7));
    }

    @Test
    void closesOnlyAfterTenSecondsWithoutAnInboundFrame() {
        tunnel.onTick(9_000);
        receiveFrame(0);
        tunnel.onTick(9_000);
        assertThat(events).containsExactly("0");

        tunnel.onTick(2_000);
        assertThat(events).containsExactly("0", "closed");
    }

    private void receiveFrame(int sequence) {
        tunnel.onFrame(TunnelFrame.newBuilder()
                .setSequence(sequence)
                .setData(ByteString.copyFromUtf8(Integer.toString(sequence)))
                .build());
    }
}
