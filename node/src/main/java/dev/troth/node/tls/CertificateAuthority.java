package dev.troth.node.tls;

import dev.troth.ledger.key.ReplicaName;
import dev.troth.ledger.key.TlsKeys;
import dev.troth.protocol.Identifiers;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** One organization's certificate authority. Keys are ECDSA P-256, because browsers reject Ed25519 certificates. */
public final class CertificateAuthority {
    /** Every replica's certificate has this name too, because nginx verifies a group of servers against one name. */
    private static final String SHARED_HOST_NAME = "replica.troth.internal";

    /** Certificates are backdated, so that a replica whose clock is behind still accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);
    private static final Duration REPLICA_VALIDITY = Duration.ofDays(10 * 365);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String certificatePem;
    private final X509Certificate certificate;
    private final PrivateKey privateKey;
    private final String organizationId;

    private CertificateAuthority(String certificatePem, PrivateKey privateKey) {
        this.certificatePem = certificatePem;
        this.certificate = Pem.parseCertificate(certificatePem);
        this.privateKey = privateKey;
        try {
            this.organizationId = ReplicaName.readOrganizationId(certificate);
        } catch (CertificateException e) {
            throw new IllegalArgumentException("invalid CA certificate: " + e.getMessage(), e);
        }
    }

    public static CertificateAuthority create(String organizationId) {
        requireValidName("organizationId", organizationId);
        try {
            KeyPair keys = generateKeyPair();
            X500Name subject = ReplicaName.createSubject(organizationId, "Troth certificate authority");
            var builder = createBuilder(
                            subject,
                            keys.getPublic(),
                            subject,
                            keys.getPublic(),
                            Instant.now().plus(AUTHORITY_VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create a CA for organizationId=" + organizationId, e);
        }
    }

    public static CertificateAuthority fromPem(String certificatePem, String privateKeyPem) {
        return new CertificateAuthority(certificatePem, Pem.parsePrivateKey(privateKeyPem));
    }

    public String getCertificatePem() {
        return certificatePem;
    }

    public String getPrivateKeyPem() {
        return Pem.encodePrivateKey(privateKey);
    }

    /** Issues a server and client certificate. {@code hosts} are the DNS names and IP addresses that clients use. */
    public TlsIdentity issue(String replicaId, List<String> hosts) {
        requireValidName("replicaId", replicaId);
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("hosts is empty for replicaId=" + replicaId);
        }
        if (!TlsKeys.isKeyOf(certificate, privateKey)) {
            throw new IllegalArgumentException(
                    "the CA's private key is not the key of the latest CA certificate of " + organizationId);
        }
        Instant authorityEnd = certificate.getNotAfter().toInstant();
        if (authorityEnd.isBefore(Instant.now())) {
            throw new IllegalArgumentException(
                    "the CA of " + organizationId + " expired at " + authorityEnd + "; replace it first");
        }
        var hostNames = new GeneralNames(Stream.concat(hosts.stream(), Stream.of(SHARED_HOST_NAME))
                .distinct()
                .map(CertificateAuthority::toGeneralName)
                .toArray(GeneralName[]::new));
        var purposes =
                new ExtendedKeyUsage(new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
        try {
            KeyPair keys = generateKeyPair();
            var builder = createBuilder(
                            JcaX500NameUtil.getSubject(certificate),
                            certificate.getPublicKey(),
                            ReplicaName.createSubject(organizationId, replicaId),
                            keys.getPublic(),
                            Collections.min(List.of(Instant.now().plus(REPLICA_VALIDITY), authorityEnd)))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, purposes)
                    .addExtension(Extension.subjectAlternativeName, false, hostNames);
            return new TlsIdentity(signCertificate(builder, privateKey), Pem.encodePrivateKey(keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for replicaId=" + replicaId, e);
        }
    }

    /** Adds both key identifiers, which strict verifiers such as Python 3.13's require. */
    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, PublicKey issuerKey, X500Name subject, PublicKey subjectKey, Instant notAfter)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        var extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(notAfter),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, extensions.createAuthorityKeyIdentifier(issuerKey));
    }

    private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws OperatorCreationException, IOException {
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey);
        return Pem.encodeCertificate(builder.build(signer).getEncoded());
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static GeneralName toGeneralName(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null
                ? new GeneralName(GeneralName.dNSName, host)
                : new GeneralName(GeneralName.iPAddress, NetUtil.bytesToIpAddress(address));
    }

    private static void requireValidName(String parameter, String value) {
        if (!Identifiers.isValidName(value)) {
            throw new IllegalArgumentException(parameter + "=\"" + value + "\" does not match [A-Za-z0-9._-]{1,64}");
        }
    }
}
