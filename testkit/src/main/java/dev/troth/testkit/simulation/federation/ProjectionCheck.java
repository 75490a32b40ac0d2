package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.store.StateReader;
import java.util.HashMap;
import java.util.Map;

/** Compares the rows of the API's projections, which no digest covers, between the replicas of an organization. */
final class ProjectionCheck {
    /** The stream index, which precedes this key, keeps obsolete rows that differ between replicas. */
    private static final byte FIRST_KEY = 0x60;

    private ProjectionCheck() {}

    /** Requires running processes. */
    static void checkStores(RunContext context, SimulatedOrganization organization) {
        Map<Long, Map<ByteString, ByteString>> rowsByHeight = new HashMap<>();
        for (SimulatedReplica replica : organization.getReplicas()) {
            StateReader store = replica.getStateReader();
            Map<ByteString, ByteString> rows = new HashMap<>();
            store.visitRows(
                    new byte[] {FIRST_KEY},
                    new byte[] {(byte) 0xFF},
                    row -> rows.put(ByteString.copyFrom(row.key()), ByteString.copyFrom(row.value())));
            long height = BlockExecutor.readStoredHeight(store);
            if (!rowsByHeight.computeIfAbsent(height, _ -> rows).equals(rows)) {
                throw context.createFailure(
                        "the projections of " + replica + " differ from another replica's at height=" + height);
            }
        }
    }
}
