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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
    ARCHIVED_ROUND(0x0C),
    ACCEPTED_PLEDGE_CHUNK(0x0D),
    GRANT(0x0E),
    POOL(0x0F),
    POOL_GROUP(0x10),
    DEADLINE_POOLS(0x11),
    /** The id is the secret's hash, in hexadecimal. */
    TOKEN_SECRET(0x2A),
    WARNING_TIMER(0x14),
    MONITORED_ROUND(0x15),
    UNREACHABLE_ROUND(0x16),
    MONITORED_HOME(0x17),
    MONITORED_OWNER(0x18),
    MONITORED_OWNERS_OF_ROUND(0x19),
    MONITORED_COHORT(0x1A),
    STAND_DOWN_TIMER(0x1C),
    ACKNOWLEDGEMENT_TIMER(0x1D),
    VALIDITY_TIMER(0x1E),
    UNFORWARDED_OUTCOME(0x23),
    REASSESSMENT_TIMER(0x24),
    PLEDGE_STATE_PAGE(0x25),
    REGISTRY(0x29),
    REGISTRY_CHANGE(0x2B),
    /** The id is empty for this organization's own requests, and an owner's id for the registrar's queue. */
    METER_QUEUE(0x2C),
    METER_COVERAGE(0x2D),
    /** At the owner. The id is a resource's name, a slash and a meter's id. */
    RESOURCE_METER(0x2E),
    /** At the registrar. */
    METER(0x2F),

    // Packed tables, which only a WriteOnceIndex writes.
    PLEDGE_NAME(0x30),
    DECIDED_ROUND(0x31),
    /** From rules version 4, the first entry of each pack. It tells that the state digest covers the pack as one entry. */
    PACK_HEADER(0x3F);

    private static final int MAX_KEYS_PER_READ = 256;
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

    /** As {@link #encodeRow}. If {@code isLazy}, the row calls {@code value} each time that it is read. */
    public EncodedRow createRow(Supplier<MessageLite> value, boolean isLazy, String id, long... suffix) {
        return isLazy
                ? EncodedRow.createLazy(getKey(id, suffix), () -> value.get().toByteArray())
                : encodeRow(value.get(), id, suffix);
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
        return parseValue(parser, getValue(store, id, suffix));
    }

    /** Like {@link #getRow}, but only reads the bytes. */
    public byte[] getValue(StateReader store, String id, long... suffix) {
        byte[] value = store.get(getKey(id, suffix));
        if (value == null) {
            throw new InvariantViolation(
                    "missing row: table=" + this + " id=" + id + " suffix=" + Arrays.toString(suffix));
        }
        return value;
    }

    /**
     * Returns the rows that exist for {@code ids}, by id. It reads a repeated id once, and holds few values at a time.
     *
     * @param projection returns the part of a row that the result retains
     */
    public <T> Map<String, T> findRows(
            StateReader store, Parser<T> parser, List<String> ids, UnaryOperator<T> projection) {
        Map<String, T> rows = new HashMap<>();
        List<String> distinctIds = List.copyOf(new LinkedHashSet<>(ids));
        for (int start = 0; start < distinctIds.size(); start += MAX_KEYS_PER_READ) {
            List<String> group = distinctIds.subList(start, Math.min(distinctIds.size(), start + MAX_KEYS_PER_READ));
            List<byte @Nullable []> values =
                    store.getAll(group.stream().map(this::getKey).toList());
            for (int index = 0; index < group.size(); index++) {
                byte[] value = values.get(index);
                if (value != null) {
                    rows.put(group.get(index), projection.apply(parseValue(parser, value)));
                }
            }
        }
        return rows;
    }

    /** Returns those of {@code ids} that have a row. It reads a repeated id once, and holds one value at a time. */
    public Set<String> findExistingIds(StateReader store, List<String> ids) {
        store.prefetchRows(ids.stream().distinct().map(this::getKey).toList());
        return ids.stream()
                .distinct()
                .filter(id -> store.get(getKey(id)) != null)
                .collect(Collectors.toSet());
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
