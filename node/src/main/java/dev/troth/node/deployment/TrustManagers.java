package dev.troth.node.deployment;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Creates the trust managers of HTTPS clients. */
public final class TrustManagers {
    private TrustManagers() {}

    /** The result trusts only the certificates of {@code caCertificatesPem}. */
    public static X509TrustManager createTrustManager(String caCertificatesPem)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        var input = new ByteArrayInputStream(caCertificatesPem.getBytes(StandardCharsets.UTF_8));
        for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
            trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
        }
        if (trustStore.size() == 0) {
            throw new CertificateException("no certificate found");
        }
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
