package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The row in which a checkpoint stores its height and its sum. It follows the block executor's other rows. */
public record StoredSum(long height, StateSum sum) {
    private static final byte KEY = 0x43;

    /** Returns null if the store is empty, or only release 0.1.0 has written it. */
    public static @Nullable StoredSum readFrom(StateReader store) {
        byte[] value = store.get(new byte[] {KEY});
        if (value == null) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new StoredSum(buffer.getLong(), new StateSum(ByteString.copyFrom(buffer)));
    }

    public EncodedRow toRow() {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + sum.lanes().size()).putLong(height);
        sum.lanes().copyTo(value);
        return new EncodedRow(new byte[] {KEY}, value.array());
    }
}
