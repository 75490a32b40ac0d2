package dev.troth.openadr;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.openadr.dispatch.SignalFormat;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A VEN's validated configuration, with the defaults applied.
 *
 * @param product the product whose effects the VEN is sent
 * @param sign -1 or 1, the factor between an effect's kW and the signal's value
 * @param simpleLevel 0 if the VEN gets no SIMPLE signal
 */
record VenProfile(
        String venId,
        String resourceId,
        List<X509Certificate> certificates,
        String product,
        String marketContext,
        String signalName,
        int sign,
        int simpleLevel) {
    SignalFormat getSignalFormat() {
        return new SignalFormat(
                product,
                String.join(
                        " ", venId, marketContext, signalName, Integer.toString(sign), Integer.toString(simpleLevel)),
                certificates.stream()
                        .map(certificate ->
                                Hashes.toHex(Hashes.sha256(ByteString.copyFrom(certificate.getSignature()))))
                        .collect(Collectors.toSet()));
    }
}
