package dev.troth.testkit.simulation.federation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferTraffic;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads the participant's disks at each removal of a Raft log segment or a spare file, and trusts no replica's report. Each block of
 * that file must still survive the loss of any one disk together with any one damaged record.
 */
class DeletionCheckTest extends ArchiveDamageScenario {
    private static final String LOG_DIRECTORY_NAME = "raft";

    /** The inputs of each certified block, which the Raft log stores verbatim. */
    private final Map<Long, String> inputsByHeight = new HashMap<>();

    private final Set<String> checkedDirectoryNames = new HashSet<>();
    private final List<String> violations = new ArrayList<>();

    @BeforeEach
    void observeDeletions() {
        monitor.addBlockListener(block -> {
            if (block.sealed().getHeader().getOrganizationId().equals(participant.getId())) {
                inputsByHeight.put(block.height(), block.archived().getBlock().toString(ISO_8859_1));
            }
        });
        for (SimulatedReplica replica : participant.getReplicas()) {
            replica.getMachine()
                    .getStorage()
                    .setRemovalListener((directoryName, fileName) -> checkRemoval(replica, directoryName, fileName));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void holdsWhileOneMemberAtATimeIsDownAndTheCopiersStall(long seed) {
        var random = new Random(seed);
        for (int index = 0; index < 3; index++) {
            // The member has reported these blocks, and may not have archived them.
            appendBlocks(10);
            simulation.runFor(ofMillis(random.nextInt(250)));
            Runnable restart = findFollower().beginOutage(SimulatedMachine::crash);
            participant.findLeader().getMachine().stallThreads("spare-blocks"::equals, ofMillis(random.nextInt(4_000)));
            appendBlocksSlowly(100 + random.nextInt(30));
            restart.run();
            waitUntilReady(participant);
            simulation.runFor(ofMillis(random.nextInt(4_000)));
        }
        simulation.runFor(ofSeconds(5));

        assertNoViolation();
    }

    @Test
    void holdsWhileAMemberThatHasInstalledACheckpointLacksTheBlocks() {
        SimulatedReplica absent = findFollower();
        Runnable restart = absent.beginOutage(SimulatedMachine::crash);
        appendBlocksSlowly(300);
        appendCheckpoint();
        appendCheckpoint();
        simulation
                .getNetwork()
                .setFrameInterceptor((sender, target, frame) -> sender.equals(absent.getMachine())
                                && target.getOrganizationId().equals(participant.getId())
                                && frame.byteAt(0) == GroupChannel.BLOCK_TRANSFER.getCode()
                                && Protobufs.parseTrusted(TransferTraffic.parser(), frame.substring(1), "frame")
                                                .getRequest()
                                                .getPurpose()
                                        == TransferPurpose.TRANSFER_PURPOSE_REPAIR
                        ? List.of()
                        : List.of(frame));

        restart.run();
        simulation.runFor(ofSeconds(10));
        assertThat(absent.getStatus().getWaitReason()).contains("copying the history");
        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        waitUntilReady(participant);
        simulation.runFor(ofSeconds(5));

        assertNoViolation();
    }

    private void appendBlocksSlowly(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            appendBlocks(1);
            simulation.runFor(ofMillis(10));
        }
    }

    private void assertNoViolation() {
        assertThat(violations).isEmpty();
        assertThat(checkedDirectoryNames).contains(LOG_DIRECTORY_NAME, RedundantBlockStore.DIRECTORY_NAME);
    }

    private void checkRemoval(SimulatedReplica replica, String directoryName, String fileName) {
        boolean isLog = directoryName.equals(LOG_DIRECTORY_NAME);
        if (!fileName.endsWith(".log") || !(isLog || directoryName.equals(RedundantBlockStore.DIRECTORY_NAME))) {
            return;
        }
        Predicate<Long> isRemoved = readCopies(replica, directoryName, fileName::equals);
        List<Long> heights = inputsByHeight.keySet().stream().filter(isRemoved).toList();
        Map<Long, IntSummaryStatistics> copyCounts = new TreeMap<>();
        for (SimulatedReplica member : participant.getReplicas()) {
            Predicate<String> isKept = name -> !(member.equals(replica) && name.equals(fileName));
            Predicate<Long> hasSecondCopy = readCopies(member, RedundantBlockStore.DIRECTORY_NAME, isKept)
                    .or(readCopies(member, LOG_DIRECTORY_NAME, isKept));
            try (var archive = BlockArchive.openReadOnly(openDisk(member, BlockArchive.DIRECTORY_NAME))) {
                for (long height : heights) {
                    // A log alone does not count, because the installation of a snapshot drops it.
                    int copyCount = !isArchived(archive, height) ? 0 : hasSecondCopy.test(height) ? 2 : 1;
                    copyCounts
                            .computeIfAbsent(height, _ -> new IntSummaryStatistics())
                            .accept(copyCount);
                }
            }
        }
        copyCounts.forEach((height, counts) -> {
            checkedDirectoryNames.add(directoryName);
            if (counts.getSum() - counts.getMax() < 2) {
                violations.add("%s removed %s/%s, which leaves copy_count=%d of height=%d"
                        .formatted(replica, directoryName, fileName, counts.getSum(), height));
            }
        });
    }

    /** Returns whether one of the selected files of the log, or of the spare copies, has the block at a height. */
    private Predicate<Long> readCopies(SimulatedReplica replica, String directoryName, Predicate<String> nameFilter) {
        Disk disk = openDisk(replica, directoryName);
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.endsWith(".log"))
                .filter(nameFilter)
                .toList();
        if (directoryName.equals(RedundantBlockStore.DIRECTORY_NAME)) {
            Disk selected = Reflection.newProxy(
                    Disk.class,
                    (_, method, arguments) ->
                            method.getName().equals("listFiles") ? names : method.invoke(disk, arguments));
            Map<Long, ArchivedBlock> copies =
                    new RedundantBlockStore(selected).readBlocks(inputsByHeight::containsKey, Long.MAX_VALUE);
            return copies::containsKey;
        }
        var content = new StringBuilder();
        for (String name : names) {
            try (DiskFile file = disk.open(name)) {
                ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                file.read(0, bytes);
                content.append(new String(bytes.array(), ISO_8859_1));
            }
        }
        String segments = content.toString();
        return height -> segments.contains(inputsByHeight.get(height));
    }

    private static boolean isArchived(BlockArchive archive, long height) {
        try {
            return height <= archive.getHeight() && archive.read(height).hasCertificate();
        } catch (CorruptBlockException _) {
            return false;
        }
    }

    private static Disk openDisk(SimulatedReplica replica, String directoryName) {
        return replica.getMachine().getStorage().openDisk(directoryName);
    }
}
