package dev.troth.node.tls;

import dev.troth.proto.Federation;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.function.Supplier;

/** Reports when the replica's certificate expires, and when the first of its organization's CAs does. */
public record CertificateMetrics(Supplier<TlsIdentity> identity, Supplier<Federation> federation, String organizationId)
        implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        registerExpiry(registry, "replica", () -> identity.get().parseCertificate());
        registerExpiry(
                registry,
                "ca",
                () -> federation.get().getOrganizationsList().stream()
                        .filter(organization -> organization.getId().equals(organizationId))
                        .flatMap(organization -> Pem.parseCertificates(organization.getCaCertificate()).stream())
                        .min(Comparator.comparing(X509Certificate::getNotAfter))
                        .orElseThrow());
    }

    private static void registerExpiry(MeterRegistry registry, String label, Supplier<X509Certificate> certificate) {
        Gauge.builder(
                        "troth.certificate.expiry.time.seconds",
                        () -> certificate.get().getNotAfter().toInstant().getEpochSecond())
                .description("Unix time at which a TLS certificate expires")
                .tag("certificate", label)
                .register(registry);
    }
}
