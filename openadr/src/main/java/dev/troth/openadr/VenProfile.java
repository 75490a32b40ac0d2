package dev.troth.openadr;

import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A VEN's validated configuration, with the defaults applied.
 *
 * @param sign -1 or 1, the factor between an effect's kW and the signal's value
 * @param simpleLevel 0 if the VEN gets no SIMPLE signal
 */
record VenProfile(
        String venId,
        String resourceId,
        List<X509Certificate> certificates,
        String marketContext,
        String signalName,
        int sign,
        int simpleLevel) {}
