package dev.troth.ledger.key;

import dev.troth.protocol.Identifiers;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.jspecify.annotations.Nullable;

/** The replica that a certificate names: its subject is {@code O=organizationId, CN=replicaId}. */
public record ReplicaName(String organizationId, String replicaId) {
    /** Reads the subject without verifying the certificate. */
    public static ReplicaName fromCertificate(X509Certificate certificate) throws CertificateException {
        return new ReplicaName(readOrganizationId(certificate), readIdentifier(certificate, BCStyle.CN));
    }

    /** Like {@link #fromCertificate}, but returns null for a subject of another form, such as a proxy's. */
    public static @Nullable ReplicaName findInCertificate(X509Certificate certificate) {
        try {
            return fromCertificate(certificate);
        } catch (CertificateException ignored) {
            return null;
        }
    }

    public static String readOrganizationId(X509Certificate certificate) throws CertificateException {
        return readIdentifier(certificate, BCStyle.O);
    }

    public static X500Name createSubject(String organizationId, String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.O, organizationId)
                .addRDN(BCStyle.CN, commonName)
                .build();
    }

    private static String readIdentifier(X509Certificate certificate, ASN1ObjectIdentifier type)
            throws CertificateException {
        var subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        RDN[] matches = subject.getRDNs(type);
        if (matches.length == 1
                && !matches[0].isMultiValued()
                && matches[0].getFirst().getValue() instanceof ASN1String value
                && Identifiers.isValidName(value.getString())) {
            return value.getString();
        }
        throw new CertificateException("the certificate's subject must have exactly one "
                + BCStyle.INSTANCE.oidToDisplayName(type) + " attribute, matching [A-Za-z0-9._-]{1,64}");
    }

    @Override
    public String toString() {
        return organizationId + '/' + replicaId;
    }
}
