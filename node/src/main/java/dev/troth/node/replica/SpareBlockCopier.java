package dev.troth.node.replica;

import dev.troth.ledger.archive.SpareBlocks;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.MemberStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps a second local copy of the blocks that a member has missed, until it has them. Such a block is on a bare majority,
 * where one lost disk and one damaged record would otherwise destroy it. Runs on its own executor.
 */
final class SpareBlockCopier {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    /** A healthy member reports a block, and makes it durable, within this many ticks. */
    private static final int LAG_TICK_COUNT = 8;

    private static final int MAX_STEP_BLOCK_COUNT = 1024;
    private static final long MAX_STEP_BYTES = 4 << 20;

    /** A member that stays down must not fill the others' disks. */
    private static final long MAX_SIZE_BYTES = 1 << 30;

    private record Sample(long certifiedHeight, long minMemberHeight) {}

    private final SpareBlocks spares;
    private final ArchivedHistory history;
    private final ArchiveRepair repair;
    private final Supplier<List<MemberStatus>> memberStatuses;
    private final BooleanSupplier isCaughtUp;
    private final Deque<Sample> samples = new ArrayDeque<>();

    /** The blocks up to this height are copied, or need no copy. */
    private long coveredHeight;

    /** The blocks that a starting replica fetches were committed without it, and can be the whole history. */
    private boolean skipsBlocks;

    private SpareBlockCopier(
            SpareBlocks spares,
            ArchivedHistory history,
            ArchiveRepair repair,
            Supplier<List<MemberStatus>> memberStatuses,
            BooleanSupplier isCaughtUp) {
        this.spares = spares;
        this.history = history;
        this.repair = repair;
        this.memberStatuses = memberStatuses;
        this.isCaughtUp = isCaughtUp;
        this.coveredHeight = spares.getLastHeight();
        this.skipsBlocks = spares.getSizeBytes() == 0;
    }

    static void start(
            Environment environment,
            ArchivedHistory history,
            ArchiveRepair repair,
            Supplier<List<MemberStatus>> memberStatuses,
            BooleanSupplier isCaughtUp) {
        var spares = new SpareBlocks(environment.openDisk(SpareBlocks.DIRECTORY_NAME));
        var copier = new SpareBlockCopier(spares, history, repair, memberStatuses, isCaughtUp);
        environment.createExecutor("spare-blocks").repeat(TICK_INTERVAL, copier::onTick);
    }

    private void onTick() {
        List<MemberStatus> members = memberStatuses.get();
        Sample latest = new Sample(
                history.getCertifiedHeight(),
                members.stream()
                        .mapToLong(MemberStatus::getCertifiedHeight)
                        .min()
                        .orElse(0));
        samples.addLast(latest);
        Sample oldest = samples.size() > LAG_TICK_COUNT ? samples.removeFirst() : samples.getFirst();
        coveredHeight = Math.max(coveredHeight, skipsBlocks ? latest.certifiedHeight() : latest.minMemberHeight());
        skipsBlocks &= !isCaughtUp.getAsBoolean();

        if (repair.findFirstDamagedHeight() == null) {
            spares.discardUntil(Math.min(oldest.minMemberHeight(), latest.minMemberHeight()));
        } else {
            repair.repairFromSpares(spares, MAX_STEP_BYTES);
        }
        copyBlocks((members.stream().allMatch(MemberStatus::getReporting) ? oldest : latest).certifiedHeight());
    }

    private void copyBlocks(long lastHeight) {
        List<ArchivedBlock> blocks = new ArrayList<>();
        long maxBytes = Math.min(MAX_STEP_BYTES, MAX_SIZE_BYTES - spares.getSizeBytes());
        long maxCount = Math.min(MAX_STEP_BLOCK_COUNT, lastHeight - coveredHeight);
        for (long bytes = 0; bytes < maxBytes && blocks.size() < maxCount; ) {
            ArchivedBlock block = history.findBlock(coveredHeight + 1 + blocks.size());
            if (block == null) {
                break;
            }
            blocks.add(block);
            bytes += block.getSerializedSize();
        }
        if (!blocks.isEmpty()) {
            spares.appendAll(coveredHeight + 1, blocks);
            coveredHeight += blocks.size();
        }
    }
}
