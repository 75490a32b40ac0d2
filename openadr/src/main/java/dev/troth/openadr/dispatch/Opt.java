package dev.troth.openadr.dispatch;

/** A VEN's answer to one version of an event. */
public record Opt(String eventId, long modificationNumber, boolean optIn) {}
