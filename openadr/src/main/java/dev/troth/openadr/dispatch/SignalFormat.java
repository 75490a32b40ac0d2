package dev.troth.openadr.dispatch;

import java.util.Set;

/**
 * Identifies the configuration that turns an effect into a signal.
 *
 * @param product the only product whose effects the configuration describes
 * @param settings differs whenever an event of that product would be encoded differently
 * @param certificateHashes identify the VEN that receives the signal
 */
public record SignalFormat(String product, String settings, Set<String> certificateHashes) {
    /** Of a state file that is lost, or that release 0.2.0 wrote. */
    static final SignalFormat UNKNOWN = new SignalFormat("", "", Set.of());
}
