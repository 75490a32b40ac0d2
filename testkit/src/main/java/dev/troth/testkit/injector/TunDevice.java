package dev.troth.testkit.injector;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A Linux TUN interface, which exists until this process exits. One thread may read while another writes. */
final class TunDevice {
    static final int MAX_PACKET_BYTES = 65_535;

    private static final int O_RDWR = 2;
    private static final long TUNSETIFF = 0x400454caL;
    private static final short IFF_TUN_NO_PI = 0x1001;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;

    private static final MethodHandle OPEN =
            linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle IOCTL = linkFunction(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle READ =
            linkFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private static final MethodHandle WRITE =
            linkFunction("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));

    private final MemorySegment readBuffer = Arena.ofAuto().allocate(MAX_PACKET_BYTES);
    private final MemorySegment writeBuffer = Arena.ofAuto().allocate(MAX_PACKET_BYTES);
    private final int descriptor;

    TunDevice(String name) {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = callFunction("open", () -> (int) OPEN.invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR));
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, name);
            request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
            attachInterface(request);
        }
    }

    /** Blocks until the kernel sends an IP packet to the interface. */
    byte[] readPacket() {
        int byteCount =
                callFunction("read", () -> (long) READ.invokeExact(descriptor, readBuffer, readBuffer.byteSize()));
        return readBuffer.asSlice(0, byteCount).toArray(JAVA_BYTE);
    }

    /** The kernel receives {@code packet} from the interface, and delivers or forwards it. */
    void writePacket(byte[] packet) {
        writeBuffer.copyFrom(MemorySegment.ofArray(packet));
        callFunction("write", () -> (long) WRITE.invokeExact(descriptor, writeBuffer, (long) packet.length));
    }

    private void attachInterface(MemorySegment request) {
        callFunction("ioctl(TUNSETIFF)", () -> (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request));
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    private static int callFunction(String name, NativeCall call) {
        long result;
        try {
            result = call.invoke();
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call " + name, failure);
        }
        if (result < 0) {
            throw new IllegalStateException(name + " failed on /dev/net/tun, which needs the capability CAP_NET_ADMIN");
        }
        return (int) result;
    }

    private interface NativeCall {
        long invoke() throws Throwable;
    }
}
