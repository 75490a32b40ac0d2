package dev.troth.core.clearing;

import dev.troth.proto.PledgeTerms;

/**
 * An accepted pledge, as the solver sees it.
 *
 * @param terms validated terms; {@code replaces} links a replacement to its predecessor
 * @param product the product of the pledge's resource
 * @param zone the zone of the pledge's resource, or empty
 */
public record Candidate(String id, PledgeTerms terms, String product, String zone) {}
