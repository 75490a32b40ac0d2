package dev.troth.node;

import dev.troth.node.tls.Pem;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.File;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/** The metrics of what a replica's operator must renew or extend in time: its certificates and its disk. */
record HostMetrics(TlsIdentity identity, Federation federation, String organizationId, Path dataDirectory)
        implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        addExpiry(registry, "replica", identity.parseCertificate());
        federation.getOrganizationsList().stream()
                .filter(organization -> organization.getId().equals(organizationId))
                .forEach(own -> addExpiry(registry, "ca", Pem.parseCertificate(own.getCaCertificate())));
        File directory = dataDirectory.toFile();
        Gauge.builder("troth.disk.free.bytes", directory::getUsableSpace)
                .description("Usable space of the data directory")
                .register(registry);
        Gauge.builder("troth.disk.size.bytes", directory::getTotalSpace)
                .description("Size of its file system")
                .register(registry);
    }

    private static void addExpiry(MeterRegistry registry, String kind, X509Certificate certificate) {
        long expirySeconds = certificate.getNotAfter().toInstant().getEpochSecond();
        Gauge.builder("troth.certificate.expiry.time.seconds", () -> expirySeconds)
                .description("Unix time at which a TLS certificate expires")
                .tag("certificate", kind)
                .register(registry);
    }
}
