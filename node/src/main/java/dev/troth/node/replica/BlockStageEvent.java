package dev.troth.node.replica;

import dev.troth.proto.Block;
import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** One block's time in one stage, for the JDK's flight recorder. It costs nothing unless a recording runs. */
@Name("dev.troth.BlockStage")
@Label("Block Stage")
@Category("Troth")
@StackTrace(false)
@SuppressWarnings("unused") // The recorder reads the fields.
final class BlockStageEvent extends Event {
    private final String stage;
    private long height;
    private long blockTimeMillis;
    private int inputBytes;
    private int timerWork;
    private int commonDeadlineWork;
    private boolean checkpoint;
    private boolean behindStall;

    private BlockStageEvent(String stage) {
        this.stage = stage;
    }

    static BlockStageEvent beginStage(String stage) {
        BlockStageEvent event = new BlockStageEvent(stage);
        event.begin();
        return event;
    }

    void endStage(long blockHeight, Block block) {
        if (shouldCommit()) {
            blockTimeMillis = block.getTimeMillis();
            inputBytes = block.getSerializedSize();
            timerWork = block.getTimerWork();
            commonDeadlineWork = block.getCommonDeadlineWork();
            checkpoint = block.getCheckpoint();
            behindStall = block.getBehindStall();
            endStage(blockHeight);
        }
    }

    void endStage(long blockHeight) {
        height = blockHeight;
        commit();
    }
}
