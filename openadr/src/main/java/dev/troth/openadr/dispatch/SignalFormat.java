package dev.troth.openadr.dispatch;

/**
 * Identifies the configuration that turns an effect into a signal.
 *
 * @param product the only product whose effects the configuration describes
 * @param settings differs whenever an event of that product would be encoded differently
 */
public record SignalFormat(String product, String settings) {
    /** Of a state file that is lost, or that release 0.2.0 wrote. */
    static final SignalFormat UNKNOWN = new SignalFormat("", "");
}
