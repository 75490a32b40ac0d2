package dev.troth.node.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Linux's {@code timerfd}. Unlike the JDK's timers, it is started and cancelled without waking the thread that waits for it. */
final class KernelTimer implements AutoCloseable {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int TFD_CLOEXEC = 0x80000;

    private static final MethodHandle TIMERFD_CREATE =
            linkFunction("timerfd_create", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle TIMERFD_SETTIME =
            linkFunction("timerfd_settime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    private final FileDescriptor descriptor;
    private final ByteBuffer expirationCount = ByteBuffer.allocateDirect(Long.BYTES);

    KernelTimer() {
        Epoll.ensureAvailability();
        int result;
        try {
            result = (int) TIMERFD_CREATE.invokeExact(CLOCK_MONOTONIC, TFD_CLOEXEC);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call timerfd_create", failure);
        }
        if (result < 0) {
            throw new IllegalStateException("timerfd_create failed; check the limit on open files");
        }
        descriptor = new FileDescriptor(result);
    }

    /** Replaces any earlier start. {@code delay} must be positive. */
    void start(Duration delay) {
        setTime(delay);
    }

    void cancel() {
        setTime(Duration.ZERO);
    }

    /** Only one thread at a time may call this. */
    void waitForExpiry() {
        try {
            descriptor.read(expirationCount, 0, Long.BYTES);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read a timerfd", exception);
        }
    }

    @Override
    public void close() {
        try {
            descriptor.close();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot close a timerfd", exception);
        }
    }

    private void setTime(Duration delay) {
        long[] itimerspec = {0, 0, delay.toSeconds(), delay.toNanosPart()};
        int result;
        try {
            result = (int) TIMERFD_SETTIME.invokeExact(
                    descriptor.intValue(), 0, MemorySegment.ofArray(itimerspec), MemorySegment.NULL);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call timerfd_settime", failure);
        }
        if (result != 0) {
            throw new IllegalStateException("timerfd_settime with delay=" + delay + " returned " + result);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                signature,
                Linker.Option.critical(/* allowHeapAccess= */ true));
    }
}
