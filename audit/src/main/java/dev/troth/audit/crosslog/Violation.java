package dev.troth.audit.crosslog;

/** A contradiction between certified logs, or within one. */
public record Violation(Promise promise, String description) {}
