package dev.troth.core.wire;

/** The fields of a frequent event or message. It is called at once, so it may read mutable state. */
@FunctionalInterface
public interface WireBody {
    /** Writes the fields in ascending order, exactly as the generated class would. */
    void writeFields(WireWriter output);
}
