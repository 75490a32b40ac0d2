package dev.troth.core.escrow;

/** A caller that has pledged. */
final class Subject {
    final String name;
    /** Its part of the organization's memory for pledges and commitments. Maintained by {@link EscrowMemory}. */
    long chargedBytes;

    Subject(String name) {
        this.name = name;
    }
}
