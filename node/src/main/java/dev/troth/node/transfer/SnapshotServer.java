package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.StateCopies;
import dev.troth.proto.Certificate;
import dev.troth.proto.SnapshotManifest;
import dev.troth.proto.SnapshotRequest;
import dev.troth.proto.StateChunk;
import dev.troth.proto.StateTraffic;
import dev.troth.protocol.ApiException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one snapshot of this replica's store at a time, to any number of other replicas. Runs on its executor. */
final class SnapshotServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotServer.class);
    /** A snapshot keeps the store from freeing the space of compacted files. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
    /** More than the checkpoints that can wait for the store. */
    private static final int RECENT_CHECKPOINT_COUNT = 64;

    private static final int MAX_CHUNK_BYTES = 4 << 20;
    private static final StateTraffic REFUSAL = StateTraffic.newBuilder()
            .setManifest(SnapshotManifest.getDefaultInstance())
            .build();

    private final Environment environment;
    private final SerialExecutor executor;
    private final GroupLinks links;
    private final StateTransfer.Host host;

    /** Of the recent checkpoint blocks whose header has a digest of the whole state, by height. */
    private final NavigableMap<Long, Certificate> checkpointCertificates = new TreeMap<>();
    /** The first checkpoint whose successor is certain to have such a header. */
    private long minSnapshotHeight = Long.MAX_VALUE;

    private @Nullable SnapshotManifest snapshot;
    /** Not empty while a snapshot is being written. */
    private final Set<String> waitingReplicaIds = new TreeSet<>();

    private long lastUseNanos;

    SnapshotServer(Environment environment, SerialExecutor executor, GroupLinks links, StateTransfer.Host host) {
        this.environment = environment;
        this.executor = executor;
        this.links = links;
        this.host = host;
        ChainState loaded = host.history().getChainState();
        if (loaded != null && loaded.getRules().has(Feature.WHOLE_STATE_DIGEST)) {
            minSnapshotHeight = loaded.getHeight();
        }
    }

    /** Returns the height that a new snapshot would have, or 0 if it could not be verified. */
    long getSnapshotHeight() {
        long storedHeight = host.storedHeight().getAsLong();
        return storedHeight >= minSnapshotHeight ? storedHeight : 0;
    }

    /** Requires a header with a digest of the whole state. */
    void onCheckpointCertified(long height, Certificate certificate) {
        minSnapshotHeight = Math.min(minSnapshotHeight, height);
        checkpointCertificates.put(height, certificate);
        if (checkpointCertificates.size() > RECENT_CHECKPOINT_COUNT) {
            checkpointCertificates.pollFirstEntry();
        }
        attachCertificate();
    }

    void onSnapshotRequest(String replicaId, SnapshotRequest request) {
        if (snapshot != null
                && (request.getSnapshotId() == 0
                        ? snapshot.getHeight() >= request.getMinHeight()
                        : request.getSnapshotId() == snapshot.getSnapshotId())) {
            sendManifest(replicaId, snapshot);
        } else if (request.getSnapshotId() != 0 || getSnapshotHeight() < Math.max(1, request.getMinHeight())) {
            sendTraffic(replicaId, REFUSAL);
        } else if (waitingReplicaIds.add(replicaId) && waitingReplicaIds.size() == 1) {
            snapshot = null;
            host.storeExecutor().execute(this::writeSnapshot);
        }
    }

    void onChunkRequest(String replicaId, StateChunk request) {
        ByteString data = readChunk(request);
        sendTraffic(
                replicaId,
                data == null
                        ? REFUSAL
                        : StateTraffic.newBuilder()
                                .setChunk(request.toBuilder().setData(data))
                                .build());
    }

    void deleteIdleSnapshot() {
        if (snapshot != null && environment.getMonotonicNanos() - lastUseNanos > IDLE_TIMEOUT.toNanos()) {
            snapshot = null;
            openSnapshotDisk().deleteFiles();
        }
    }

    /** Runs between two writes to the store. */
    private void writeSnapshot() {
        SnapshotManifest.Builder manifest = SnapshotManifest.newBuilder()
                .setSnapshotId(environment.getRandom().nextLong() | 1)
                .setHeight(host.storedHeight().getAsLong());
        try {
            environment.getStateCopies().writeSnapshot();
            Disk disk = openSnapshotDisk();
            for (String name : disk.listFiles()) {
                try (DiskFile file = disk.open(name)) {
                    manifest.addFilesBuilder().setName(name).setSize(file.getSize());
                }
            }
            executor.execute(() -> onSnapshotWritten(manifest.build()));
        } catch (UncheckedIOException exception) {
            LOGGER.warn("Cannot write a snapshot of the state: {}", exception.getMessage());
            executor.execute(() -> onSnapshotWritten(null));
        }
    }

    private void onSnapshotWritten(@Nullable SnapshotManifest written) {
        snapshot = written;
        attachCertificate();
        for (String replicaId : waitingReplicaIds) {
            if (snapshot == null) {
                sendTraffic(replicaId, REFUSAL);
            } else {
                sendManifest(replicaId, snapshot);
            }
        }
        waitingReplicaIds.clear();
    }

    private void attachCertificate() {
        if (snapshot != null && !snapshot.hasCertificate()) {
            Map.Entry<Long, Certificate> next = checkpointCertificates.higherEntry(snapshot.getHeight());
            if (next != null) {
                snapshot = snapshot.toBuilder().setCertificate(next.getValue()).build();
            }
        }
    }

    private void sendManifest(String replicaId, SnapshotManifest current) {
        lastUseNanos = environment.getMonotonicNanos();
        if (!current.hasCertificate()) {
            // An idle organization would never certify another checkpoint.
            host.requestCheckpoint().accept(current.getHeight());
            links.broadcast(
                    GroupChannel.STATE_TRANSFER,
                    StateTraffic.newBuilder()
                            .setCheckpointAfterHeight(current.getHeight())
                            .build()
                            .toByteString());
        }
        try {
            List<Certificate> keyHistory = host.history().getKeyHistory(host.organizationId());
            sendTraffic(
                    replicaId,
                    StateTraffic.newBuilder()
                            .setManifest(current.toBuilder().addAllKeyHistory(keyHistory))
                            .build());
        } catch (ApiException _) {
            // A block that ends a key epoch is being repaired.
            sendTraffic(replicaId, REFUSAL);
        }
    }

    /** Returns null unless the current snapshot has the requested bytes. */
    private @Nullable ByteString readChunk(StateChunk request) {
        if (snapshot == null
                || request.getSnapshotId() != snapshot.getSnapshotId()
                || Integer.compareUnsigned(request.getFileIndex(), snapshot.getFilesCount()) >= 0
                || Integer.compareUnsigned(request.getLength(), MAX_CHUNK_BYTES) > 0
                || request.getOffset() < 0) {
            return null;
        }
        lastUseNanos = environment.getMonotonicNanos();
        byte[] data = new byte[request.getLength()];
        try (DiskFile file = openSnapshotDisk()
                .open(snapshot.getFiles(request.getFileIndex()).getName())) {
            return file.read(request.getOffset(), ByteBuffer.wrap(data)) == data.length
                    ? UnsafeByteOperations.unsafeWrap(data)
                    : null;
        } catch (UncheckedIOException exception) {
            LOGGER.warn("Cannot read the snapshot of the state: {}", exception.getMessage());
            return null;
        }
    }

    private Disk openSnapshotDisk() {
        return environment.openDisk(StateCopies.SNAPSHOT_DIRECTORY);
    }

    private void sendTraffic(String replicaId, StateTraffic traffic) {
        links.send(replicaId, GroupChannel.STATE_TRANSFER, traffic.toByteString());
    }
}
