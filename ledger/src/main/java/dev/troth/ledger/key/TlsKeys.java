package dev.troth.ledger.key;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;

/** TLS libraries accept any key with any certificate, and then fail each handshake. A server checks the pair first. */
public final class TlsKeys {
    private TlsKeys() {}

    /** Returns whether {@code certificate} holds the public key of {@code key}. */
    public static boolean isKeyOf(Certificate certificate, PrivateKey key) {
        String algorithm = switch (key.getAlgorithm()) {
            case "EC", "ECDSA" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> key.getAlgorithm();
        };
        try {
            Signature signer = Signature.getInstance(algorithm);
            signer.initSign(key);
            Signature verifier = Signature.getInstance(algorithm);
            verifier.initVerify(certificate.getPublicKey());
            return verifier.verify(signer.sign());
        } catch (GeneralSecurityException e) {
            // The two keys differ in type or size.
            return false;
        }
    }
}
