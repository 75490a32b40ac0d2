package dev.troth.node.transfer;

import dev.troth.core.store.StateStore;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.StateCopies;
import dev.troth.proto.SnapshotManifest;
import dev.troth.proto.SnapshotRequest;
import dev.troth.proto.StateTraffic;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One copy of one replica's state, from the request for a snapshot until it is verified or has failed. Runs on its executor. */
final class TransferAttempt {
    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long REPEAT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** In the order in which an attempt passes them. It can fail in the first two. */
    enum Phase {
        COPYING,
        VERIFYING,
        VERIFIED,
        FAILED
    }

    /** What all attempts share. */
    record Context(
            Environment environment,
            Executor executor,
            Executor verificationExecutor,
            GroupLinks links,
            CopyVerifier verifier,
            int chunkBytes,
            Runnable onVerified) {}

    private final Context context;
    private final String sourceId;
    private final long minHeight;
    private final Disk disk;

    private Phase phase = Phase.COPYING;
    private SnapshotManifest manifest = SnapshotManifest.getDefaultInstance();
    private @Nullable SnapshotDownload download;
    private String failure = "";
    private long progressNanos;
    private long repeatNanos;

    TransferAttempt(Context context, String sourceId, long minHeight) {
        this.context = context;
        this.sourceId = sourceId;
        this.minHeight = minHeight;
        this.disk = context.environment().openDisk(StateCopies.INCOMING_DIRECTORY);
        recordProgress();
        requestManifest();
    }

    Phase getPhase() {
        return phase;
    }

    String getSourceId() {
        return sourceId;
    }

    /** Returns 0 until the source has answered. */
    long getHeight() {
        return manifest.getHeight();
    }

    String describe() {
        return switch (phase) {
            case COPYING ->
                "copying the state of " + sourceId + (download == null ? "" : ", " + download.describeProgress());
            case VERIFYING -> "verifying its copy of the state of " + sourceId;
            case VERIFIED ->
                "holding a verified copy of the state at height=" + getHeight()
                        + ", which it installs once the other replicas answer, or at its next start";
            case FAILED -> "cannot use the state of " + sourceId + ": " + failure;
        };
    }

    /** Takes a manifest or a chunk from the source. */
    void onTraffic(StateTraffic traffic) {
        if (phase != Phase.COPYING) {
            return;
        }
        try {
            if (traffic.hasManifest()) {
                onManifest(traffic.getManifest());
            } else if (download != null && download.writeChunk(traffic.getChunk())) {
                recordProgress();
            }
        } catch (VerificationException | UncheckedIOException exception) {
            fail(String.valueOf(exception.getMessage()));
        }
        if (phase == Phase.COPYING && download != null && download.isComplete() && manifest.hasCertificate()) {
            phase = Phase.VERIFYING;
            SnapshotManifest certified = manifest;
            context.verificationExecutor().execute(() -> verifyCopy(certified));
        }
    }

    void onTick() {
        if (phase != Phase.COPYING) {
            return;
        }
        long nowNanos = context.environment().getMonotonicNanos();
        if (nowNanos - progressNanos > STALL_TIMEOUT_NANOS) {
            fail("it has sent neither data nor a certificate for "
                    + Duration.ofNanos(STALL_TIMEOUT_NANOS).toSeconds() + " s");
            return;
        }
        if (!manifest.hasCertificate()) {
            requestManifest();
        }
        if (download != null && nowNanos - repeatNanos > REPEAT_INTERVAL_NANOS) {
            repeatNanos = nowNanos;
            download.repeatRequests();
        }
    }

    /** Must not be called during the verification. */
    void deleteCopy() {
        disk.delete(StateCopies.VERIFIED_FILE);
        disk.syncDirectory();
        disk.deleteFiles();
    }

    private void onManifest(SnapshotManifest received) throws VerificationException {
        if (received.getSnapshotId() == 0) {
            fail("it has no snapshot");
        } else if (download == null) {
            manifest = received;
            download = new SnapshotDownload(
                    received,
                    disk,
                    context.verificationExecutor(),
                    context.chunkBytes(),
                    request -> sendTraffic(StateTraffic.newBuilder().setChunkRequest(request)));
            recordProgress();
        } else if (received.getSnapshotId() == manifest.getSnapshotId()) {
            manifest = received;
        }
    }

    /** Runs on the verification executor, after the syncs. Damaged data can make a store or a decoder throw any exception. */
    private void verifyCopy(SnapshotManifest certified) {
        try {
            try (StateStore copy = context.environment().getStateCopies().openIncoming()) {
                context.verifier().verifyCopy(certified, copy);
            }
            disk.syncDirectory();
            disk.open(StateCopies.VERIFIED_FILE).close();
            disk.syncDirectory();
        } catch (VerificationException | RuntimeException exception) {
            context.executor().execute(() -> fail(exception.toString()));
            return;
        }
        context.executor().execute(() -> {
            phase = Phase.VERIFIED;
            context.onVerified().run();
        });
    }

    private void fail(String cause) {
        phase = Phase.FAILED;
        failure = cause;
    }

    private void recordProgress() {
        progressNanos = context.environment().getMonotonicNanos();
        repeatNanos = progressNanos;
    }

    private void requestManifest() {
        sendTraffic(StateTraffic.newBuilder()
                .setSnapshotRequest(SnapshotRequest.newBuilder()
                        .setSnapshotId(manifest.getSnapshotId())
                        .setMinHeight(minHeight)));
    }

    private void sendTraffic(StateTraffic.Builder traffic) {
        context.links()
                .send(sourceId, GroupChannel.STATE_TRANSFER, traffic.build().toByteString());
    }
}
