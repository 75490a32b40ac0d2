package dev.troth.openadr;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trusts exactly the configured client certificates. It trusts no issuer, because the OpenADR CAs issue certificates
 * to every manufacturer's devices.
 */
final class VenCertificates implements X509TrustManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(VenCertificates.class);

    private final Map<Certificate, VenProfile> vensByCertificate = new HashMap<>();

    VenCertificates(List<VenProfile> vens) {
        vens.forEach(ven -> ven.certificates().forEach(certificate -> vensByCertificate.put(certificate, ven)));
    }

    VenProfile identifyVen(X509Certificate certificate) throws CertificateException {
        VenProfile ven = vensByCertificate.get(certificate);
        if (ven == null) {
            throw new CertificateException("the certificate is in no VEN's certificate_files");
        }
        certificate.checkValidity();
        return ven;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        try {
            identifyVen(chain[0]);
        } catch (CertificateException e) {
            LOGGER.warn(
                    "Refused a client certificate: subject={} reason={}",
                    chain[0].getSubjectX500Principal(),
                    e.toString());
            throw e;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("this trust manager authenticates only clients");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
