package dev.troth.node;

import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.ReplicaFiles;
import dev.troth.node.tls.FederationTrustManager;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryMember;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's TLS certificate and trusted CAs current without a restart. The CAs come from the federation file and
 * from the members' certified records. A file that is malformed, or half replaced, changes nothing.
 */
final class TlsReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final ReplicaFiles files;
    private final Semaphore wakeups = new Semaphore(0);
    private volatile Registry latestRegistry = Registry.getDefaultInstance();
    private volatile TlsIdentity identity;
    private volatile Federation trusted;

    // Guarded by this.
    private Consumer<TlsIdentity> apiListener = _ -> {};
    private boolean isRenewed;

    // These are used by one thread at a time.
    private Map<String, MemberRecord> recordsById;
    private String fileVersion;

    /** Throws if the replica's certificate does not belong to it. */
    TlsReloader(ReplicaFiles files) {
        this.files = files;
        fileVersion = files.describeTlsFileVersions();
        recordsById = files.readCertifiedRecords();
        trusted = FederationTrustManager.applyRecords(files.getFederation(), recordsById);
        identity = files.readTlsIdentity(trusted);
    }

    TlsIdentity getIdentity() {
        return identity;
    }

    /** Returns the CAs of the organizations that the federation file lists, or that have certified one. */
    Federation getTrusted() {
        return trusted;
    }

    /** Also calls {@code listener} now if the identity has changed since the start, because the server may have missed that. */
    synchronized void setApiListener(Consumer<TlsIdentity> listener) {
        apiListener = listener;
        if (isRenewed) {
            listener.accept(identity);
        }
    }

    /** Does not block. */
    void offerRegistry(Registry registry) {
        latestRegistry = registry;
        wakeups.release();
    }

    /** The callbacks run on a thread of this class. */
    void start(Consumer<Federation> onCasChanged, Consumer<TlsIdentity> onIdentityChanged) {
        Thread.ofVirtual().name("troth-tls-reloader").start(() -> {
            try {
                while (true) {
                    var _ = wakeups.tryAcquire(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    try {
                        reload(onCasChanged, onIdentityChanged);
                    } catch (RuntimeException exception) {
                        LOGGER.warn("Keeping the previous TLS certificate or CAs: {}", exception.getMessage());
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void reload(Consumer<Federation> onCasChanged, Consumer<TlsIdentity> onIdentityChanged) {
        Map<String, MemberRecord> records = mergeRecords();
        String version = files.describeTlsFileVersions();
        if (records.equals(recordsById) && version.equals(fileVersion)) {
            return;
        }
        fileVersion = version;
        Federation federation = FederationTrustManager.applyRecords(readFederationOrKeep(), records);
        if (!federation.equals(trusted)) {
            trusted = federation;
            onCasChanged.accept(federation);
            LOGGER.info("Loaded the changed TLS CAs");
        }
        if (!records.equals(recordsById)) {
            recordsById = records;
            files.writeCertifiedRecords(records);
        }
        TlsIdentity renewed = files.readTlsIdentity(federation);
        if (!renewed.equals(identity)) {
            if (renewed.parseCertificate().getNotAfter().toInstant().isBefore(Instant.now())) {
                throw new DeploymentException("the new tls_certificate_file has expired");
            }
            replaceIdentity(renewed);
            onIdentityChanged.accept(renewed);
            LOGGER.info("Loaded the renewed TLS certificate");
        }
    }

    private synchronized void replaceIdentity(TlsIdentity renewed) {
        apiListener.accept(renewed);
        identity = renewed;
        isRenewed = true;
    }

    /** A damaged federation file must not hold back a certified CA. */
    private Federation readFederationOrKeep() {
        try {
            return files.rereadFederation();
        } catch (ApiException | DeploymentException exception) {
            LOGGER.warn("Keeping the CAs of the previous federation file: {}", exception.getMessage());
            return trusted;
        }
    }

    /** A restarted replica executes earlier blocks again, so an older record is ignored. */
    private Map<String, MemberRecord> mergeRecords() {
        Map<String, MemberRecord> records = new TreeMap<>(recordsById);
        for (RegistryMember member : latestRegistry.getMembersList()) {
            if (!member.getRecord().getCaCertificate().isEmpty()) {
                records.merge(
                        member.getId(),
                        member.getRecord(),
                        (stored, logged) -> logged.getVersion() >= stored.getVersion() ? logged : stored);
            }
        }
        return records;
    }
}
