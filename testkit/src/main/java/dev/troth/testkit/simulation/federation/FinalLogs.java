package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.protocol.ApiException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the archive of every replica once the federation is idle, and compares it with what was published. */
final class FinalLogs {
    private final RunContext context;
    private final SimulatedFederation federation;
    private final BlockMonitor monitor;
    private final Map<SimulatedReplica, List<ArchivedBlock>> blocksByReplica = new HashMap<>();

    FinalLogs(RunContext context, SimulatedFederation federation, BlockMonitor monitor) {
        this.context = context;
        this.federation = federation;
        this.monitor = monitor;
    }

    /** Reads on from the last call. Describes a block that is not readable yet, whose repair the read has started. */
    @Nullable
    String readMissingBlocks() {
        for (SimulatedReplica replica : federation.getReplicas()) {
            List<ByteString> headers = monitor.getHeaders(replica.getMachine().getOrganizationId());
            List<ArchivedBlock> blocks = getBlocks(replica);
            while (blocks.size() < headers.size()) {
                int height = blocks.size() + 1;
                try {
                    blocks.add(replica.getHistory().readBlock(height));
                } catch (ApiException missing) {
                    return replica + " lacks the certified block at height=" + height + ": " + missing.getMessage();
                }
                if (!blocks.getLast().getCertificate().getHeader().equals(headers.get(height - 1))) {
                    throw context.createFailure(replica + " has replaced the certified block at height=" + height);
                }
            }
        }
        return null;
    }

    List<ReplicaLog> listLogs() {
        return federation.getReplicas().stream()
                .map(replica ->
                        new ReplicaLog(replica.getMachine().getOrganizationId(), replica.getId(), getBlocks(replica)))
                .toList();
    }

    private List<ArchivedBlock> getBlocks(SimulatedReplica replica) {
        return blocksByReplica.computeIfAbsent(replica, _ -> new ArrayList<>());
    }
}
