package dev.troth.core.actor;

import dev.troth.core.rules.Rules;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends on {@link Streams}, or holds its messages back, so that another thread may use it meanwhile. */
public final class StreamsView extends MessageSender {
    private record HeldMessage(
            String receiver, String roundId, @Nullable StreamMessage message, boolean urgent, int byteCount) {}

    private final Streams streams;
    private final WireWriter heldBytes = new WireWriter();
    private @Nullable List<HeldMessage> heldMessages;

    public StreamsView(Streams streams) {
        super(streams.organizationId);
        this.streams = streams;
    }

    public void holdMessages() {
        heldMessages = new ArrayList<>();
    }

    /** Sends the held messages, and later ones at once. */
    public void releaseMessages() {
        int offset = 0;
        for (HeldMessage held : Objects.requireNonNull(heldMessages)) {
            streams.output.clear();
            streams.output.writeRawBytes(heldBytes.getBuffer(), offset, held.byteCount());
            streams.addMessage(held.receiver(), held.roundId(), held.message(), held.urgent());
            offset += held.byteCount();
        }
        heldBytes.clear();
        heldMessages = null;
    }

    /** See {@link Streams#selectCommonRules}. */
    public Rules selectCommonRules(Rules blockRules, List<String> organizationIds) {
        return streams.selectCommonRules(blockRules, organizationIds);
    }

    @Override
    void addMessage(String receiver, String roundId, @Nullable StreamMessage message, boolean urgent) {
        if (heldMessages == null) {
            streams.output.clear();
            streams.output.writeRawBytes(output.getBuffer(), 0, output.getSize());
            streams.addMessage(receiver, roundId, message, urgent);
        } else {
            heldBytes.writeRawBytes(output.getBuffer(), 0, output.getSize());
            heldMessages.add(new HeldMessage(receiver, roundId, message, urgent, output.getSize()));
        }
    }
}
