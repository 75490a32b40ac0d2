package dev.troth.cli.common;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.json.Json;
import java.io.PrintWriter;
import java.util.List;

/** Prints replica statuses for a terminal. */
public final class StatusText {
    private StatusText() {}

    public static void print(List<ReplicaStatus> statuses, boolean json, PrintWriter out) {
        if (json) {
            statuses.forEach(status -> out.println(Json.print(status)));
            return;
        }
        var table = new Table("REPLICA", "ROLE", "READY", "HEIGHT", "EPOCH", "PEERS", "DETAIL");
        for (ReplicaStatus status : statuses) {
            String replica = status.getOrganizationId() + ":" + status.getReplicaId();
            if (!status.hasKeySet()) {
                boolean down = status.getRole() == ReplicaRole.REPLICA_ROLE_UNSPECIFIED;
                table.addRow(
                        replica,
                        down ? "DOWN" : formatEnum(status.getRole()),
                        "no",
                        "",
                        "",
                        "",
                        status.getWaitReason());
                continue;
            }
            List<String> unreachableIds = status.getPeersList().stream()
                    .filter(peer -> !peer.getReachable())
                    .map(PeerStatus::getOrganizationId)
                    .toList();
            table.addRow(
                    replica,
                    formatEnum(status.getRole()),
                    status.getReady() ? "yes" : "no",
                    status.getCertifiedHeight(),
                    status.getKeySet().getEpoch(),
                    (status.getPeersCount() - unreachableIds.size()) + "/" + status.getPeersCount(),
                    status.getWaitReason().isEmpty() && !unreachableIds.isEmpty()
                            ? "cannot reach " + String.join(", ", unreachableIds)
                            : status.getWaitReason());
        }
        table.print(out);
    }
}
