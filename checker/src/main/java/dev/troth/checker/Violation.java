package dev.troth.checker;

/** One failed check. {@code detail} names the round, pledge or block. */
public record Violation(Check check, String detail) {
    @Override
    public String toString() {
        return check + ": " + detail;
    }
}
