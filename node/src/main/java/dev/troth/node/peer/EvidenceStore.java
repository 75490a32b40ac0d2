package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.PeerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps conflicting certificates on disk, one {@code PeerStatus} file per conflict. Thread-safe. */
final class EvidenceStore {
    /** One conflict is proof. The limit keeps a faulty peer from filling the disk. */
    private static final int MAX_CONFLICTS_PER_PEER = 8;

    private static final String FILE_SUFFIX = ".conflict";
    private static final Logger LOGGER = LoggerFactory.getLogger(EvidenceStore.class);

    private final Disk disk;
    private final Executor diskExecutor;
    private final Map<String, List<ConflictEvidence>> conflictsByPeer = new HashMap<>();

    record StoredConflict(String peerId, ConflictEvidence conflict) {}

    EvidenceStore(Disk disk, Executor diskExecutor) {
        this.disk = disk;
        this.diskExecutor = diskExecutor;
        disk.listFiles().stream().filter(name -> name.endsWith(FILE_SUFFIX)).forEach(this::loadFile);
    }

    /** Like {@link #addWithoutLimit}, but ignores the conflict once {@code peerId} has the maximum count. */
    synchronized void add(String peerId, ConflictEvidence conflict) {
        if (getConflicts(peerId).size() < MAX_CONFLICTS_PER_PEER) {
            addWithoutLimit(peerId, conflict);
        }
    }

    /** Ignores a conflict that is already known. The file is written by a task on the disk executor. */
    void addWithoutLimit(String peerId, ConflictEvidence conflict) {
        if (addInMemory(peerId, conflict)) {
            LOGGER.error("Conflicting certificates on the link with {}: {}", peerId, conflict.getDescription());
            diskExecutor.execute(() -> writeFile(peerId, conflict));
        }
    }

    /** Returns the latest, so that a peer cannot hide the cause of a suspension behind other conflicts. */
    synchronized List<ConflictEvidence> getConflicts(String peerId) {
        List<ConflictEvidence> conflicts = conflictsByPeer.getOrDefault(peerId, List.of());
        return List.copyOf(conflicts.subList(Math.max(0, conflicts.size() - MAX_CONFLICTS_PER_PEER), conflicts.size()));
    }

    synchronized List<StoredConflict> listConflicts() {
        return conflictsByPeer.entrySet().stream()
                .flatMap(entry ->
                        entry.getValue().stream().map(conflict -> new StoredConflict(entry.getKey(), conflict)))
                .toList();
    }

    private synchronized boolean addInMemory(String peerId, ConflictEvidence conflict) {
        List<ConflictEvidence> conflicts = conflictsByPeer.computeIfAbsent(peerId, _ -> new ArrayList<>());
        // Replicas hold different signature sets for one header, so the signatures do not identify a conflict.
        return conflicts.stream()
                        .noneMatch(known -> joinHeaders(known).equals(joinHeaders(conflict))
                                && known.getDescription().equals(conflict.getDescription()))
                && conflicts.add(conflict);
    }

    private static ByteString joinHeaders(ConflictEvidence conflict) {
        return conflict.getFirst().getHeader().concat(conflict.getSecond().getHeader());
    }

    private void writeFile(String peerId, ConflictEvidence conflict) {
        PeerStatus content = PeerStatus.newBuilder()
                .setOrganizationId(peerId)
                .addConflicts(conflict)
                .build();
        EvidenceFiles.replaceFile(disk, Hashes.toHex(Hashes.sha256(content.toByteString())) + FILE_SUFFIX, content);
    }

    private void loadFile(String name) {
        try {
            PeerStatus content = PeerStatus.parseFrom(EvidenceFiles.readFile(disk, name));
            content.getConflictsList().forEach(conflict -> addInMemory(content.getOrganizationId(), conflict));
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.error("Skipping the damaged evidence file {}", name, exception);
        }
    }
}
