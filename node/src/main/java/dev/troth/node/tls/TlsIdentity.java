package dev.troth.node.tls;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A replica's TLS certificate, which names its organization and itself, with the PKCS #8 private key. */
public record TlsIdentity(String certificatePem, String privateKeyPem) {
    public X509Certificate parseCertificate() {
        return Pem.parseCertificate(certificatePem);
    }

    public PrivateKey parsePrivateKey() {
        return Pem.parsePrivateKey(privateKeyPem);
    }

    /** Omits the private key, so that logging an identity leaks nothing. */
    @Override
    public String toString() {
        return "TlsIdentity[certificatePem=" + certificatePem + "]";
    }
}
