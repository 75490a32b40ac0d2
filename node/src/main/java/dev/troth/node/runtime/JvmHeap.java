package dev.troth.node.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The size of this JVM's heap, in the unit of the state's charges. */
public final class JvmHeap {
    private static final boolean HAS_COMPRESSED_REFERENCES =
            Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("UseCompressedOops")
                    .getValue());

    private JvmHeap() {}

    /**
     * The charges assume references of 4 bytes. With ZGC, or a heap of 32 GiB or more, the state takes up to 30% more, so
     * that heap counts as three quarters of its size.
     */
    public static long getEffectiveBytes() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return HAS_COMPRESSED_REFERENCES ? heapBytes : heapBytes / 4 * 3;
    }
}
