package dev.troth.core.closing;

/** A round's shared pledges on one resource: the kW of the active ones, and of the declined ones. */
public record ClaimTotal(String resourceId, String ownerId, long activeKw, long declinedKw) {}
