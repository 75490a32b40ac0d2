package dev.troth.checker;

/** The rules version of a block or a round. */
record RulesVersion(int number) {
    /** Reads a field that version 1 omits. */
    static RulesVersion decode(int field) {
        return new RulesVersion(Math.max(1, field));
    }

    boolean includesVersion2() {
        return number >= 2;
    }

    boolean includesVersion3() {
        return number >= 3;
    }
}
