package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.InvariantViolation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A reusable SHA-256 computation that gathers small fields into one buffer and allocates nothing per hash. Integers are
 * big-endian. Not thread-safe.
 */
public final class Hasher {
    private static final int BUFFER_SIZE = 512;

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final ThreadLocal<Hasher> THREAD_INSTANCE = ThreadLocal.withInitial(Hasher::new);

    private final MessageDigest digest = createDigest();
    private final byte[] buffer = new byte[BUFFER_SIZE];
    private int length;

    /**
     * Returns the calling thread's instance, because creating one costs more than a short hash. Compute no other hash
     * between {@link #begin} and {@link #finish}.
     */
    public static Hasher getThreadInstance() {
        return THREAD_INSTANCE.get();
    }

    /** Starts a hash, and discards an unfinished one. */
    public Hasher begin(HashDomain domain) {
        beginUntagged();
        buffer[length++] = domain.tag;
        return this;
    }

    Hasher beginUntagged() {
        digest.reset();
        length = 0;
        return this;
    }

    public Hasher putInt(int value) {
        reserve(Integer.BYTES);
        INT_VIEW.set(buffer, length, value);
        length += Integer.BYTES;
        return this;
    }

    public Hasher putLong(long value) {
        return putInt((int) (value >>> Integer.SIZE)).putInt((int) value);
    }

    /** Adds {@code bytes} with no length, which is unambiguous only for a field of fixed size or the last field. */
    public Hasher put(ByteString bytes) {
        if (reserve(bytes.size())) {
            bytes.copyTo(buffer, length);
            length += bytes.size();
        } else {
            bytes.asReadOnlyByteBufferList().forEach(digest::update);
        }
        return this;
    }

    public Hasher put(byte[] bytes, int offset, int size) {
        if (reserve(size)) {
            System.arraycopy(bytes, offset, buffer, length, size);
            length += size;
        } else {
            digest.update(bytes, offset, size);
        }
        return this;
    }

    public Hasher putWithLength(ByteString bytes) {
        return putInt(bytes.size()).put(bytes);
    }

    public void finish(byte[] output, int offset) {
        flush();
        try {
            digest.digest(output, offset, Hashes.SIZE);
        } catch (DigestException e) {
            throw new InvariantViolation("SHA-256 did not produce " + Hashes.SIZE + " bytes", e);
        }
    }

    public ByteString finish() {
        byte[] output = new byte[Hashes.SIZE];
        finish(output, 0);
        return UnsafeByteOperations.unsafeWrap(output);
    }

    /** Returns whether {@code size} more bytes fit in the buffer, after flushing it if necessary. */
    private boolean reserve(int size) {
        if (size > BUFFER_SIZE - length) {
            flush();
        }
        return size <= BUFFER_SIZE;
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new InvariantViolation("the JDK has no SHA-256", e);
        }
    }

    private void flush() {
        digest.update(buffer, 0, length);
        length = 0;
    }
}
