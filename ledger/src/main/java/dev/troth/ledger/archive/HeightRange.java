package dev.troth.ledger.archive;

/** The heights from {@code first} to {@code last}, both included. */
public record HeightRange(long first, long last) {}
