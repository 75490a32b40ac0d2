package dev.troth.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A key range of the state store. A key is the table's prefix, an id, and optionally a zero byte and integers. */
public enum Table {
    MACHINE(0x01),
    ORGANIZATION(0x02),
    TOKEN(0x03),
    RESOURCE(0x04),
    RESOURCE_HEAD(0x05),
    COMMITMENT(0x06),
    ENERGY_DAY(0x07),
    LIVE_PARTICIPATION(0x08),
    RETIRED_PARTICIPATION(0x09),
    PLEDGE_PAGE(0x0A),
    LIVE_ROUND(0x0B),
    RETIRED_ROUND(0x0C),
    ACCEPTED_PLEDGE_CHUNK(0x0D),

    // Packed tables, which only a WriteOnceIndex writes.
    PLEDGE_NAME(0x30),
    DECIDED_ROUND(0x31);

    private static final @Nullable Table[] BY_PREFIX = new Table[1 << Byte.SIZE];

    static {
        for (Table table : values()) {
            BY_PREFIX[table.prefix] = table;
        }
    }

    private final byte prefix;

    Table(int prefix) {
        this.prefix = (byte) prefix;
    }

    /** Returns null for a key that is not the state machine's. */
    public static @Nullable Table findByKey(byte[] key) {
        return BY_PREFIX[Byte.toUnsignedInt(key[0])];
    }

    /** Returns the {@code id} that {@link #getKey} was given. */
    public static String getId(byte[] key) {
        int end = 1;
        while (end < key.length && key[end] != 0) {
            end++;
        }
        return new String(key, 1, end - 1, UTF_8);
    }

    public byte[] getKey(String id) {
        byte[] idBytes = id.getBytes(UTF_8);
        byte[] key = new byte[1 + idBytes.length];
        key[0] = prefix;
        System.arraycopy(idBytes, 0, key, 1, idBytes.length);
        return key;
    }

    public byte[] getKey(String id, long... suffix) {
        byte[] idKey = getKey(id);
        if (suffix.length == 0) {
            return idKey;
        }
        ByteBuffer key = ByteBuffer.allocate(idKey.length + 1 + suffix.length * Long.BYTES)
                .put(idKey)
                .put((byte) 0);
        for (long value : suffix) {
            key.putLong(value);
        }
        return key.array();
    }

    public EncodedRow encodeRow(MessageLite value, String id, long... suffix) {
        return new EncodedRow(getKey(id, suffix), value.toByteArray());
    }

    public EncodedRow encodeDeletion(String id, long... suffix) {
        return new EncodedRow(getKey(id, suffix), null);
    }

    public <T> @Nullable T findRow(StateReader store, Parser<T> parser, String id, long... suffix) {
        byte[] value = store.get(getKey(id, suffix));
        return value == null ? null : parseValue(parser, value);
    }

    /** Returns a row that another row refers to, and that must therefore exist. */
    public <T> T getRow(StateReader store, Parser<T> parser, String id, long... suffix) {
        return captureRow(store, parser, id, suffix).get();
    }

    /** Like {@link #getRow}, but only reads the bytes. The result parses them, on any thread. */
    public <T> Supplier<T> captureRow(StateReader store, Parser<T> parser, String id, long... suffix) {
        byte[] value = store.get(getKey(id, suffix));
        if (value == null) {
            throw new InvariantViolation(
                    "missing row: table=" + this + " id=" + id + " suffix=" + Arrays.toString(suffix));
        }
        return () -> parseValue(parser, value);
    }

    /** Returns the rows that exist for {@code ids}, by id, with one batched read. */
    public <T> Map<String, T> findRows(StateReader store, Parser<T> parser, List<String> ids) {
        Map<String, T> rows = new HashMap<>();
        if (ids.isEmpty()) {
            return rows;
        }
        List<byte @Nullable []> values =
                store.getAll(ids.stream().map(this::getKey).toList());
        for (int index = 0; index < ids.size(); index++) {
            byte[] value = values.get(index);
            if (value != null) {
                rows.put(ids.get(index), parseValue(parser, value));
            }
        }
        return rows;
    }

    /** Visits every row of this table in key order. */
    public <T> void scanRows(StateReader store, Parser<T> parser, Consumer<T> visitor) {
        store.visitRows(
                new byte[] {prefix},
                new byte[] {(byte) (prefix + 1)},
                row -> visitor.accept(parseValue(parser, Objects.requireNonNull(row.value()))));
    }

    public <T> T parseValue(Parser<T> parser, byte[] value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new InvariantViolation("malformed row: table=" + this, e);
        }
    }
}
