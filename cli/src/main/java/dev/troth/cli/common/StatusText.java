package dev.troth.cli.common;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.json.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints replica statuses for a terminal. */
public final class StatusText {
    private StatusText() {}

    public static void print(List<ReplicaStatus> statuses, boolean json, PrintWriter out) {
        if (json) {
            statuses.forEach(status -> out.println(Json.print(status)));
            return;
        }
        var table = new Table("REPLICA", "ROLE", "READY", "HEIGHT", "EPOCH", "RELEASE", "RULES", "PEERS", "DETAIL");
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
                        "",
                        "",
                        status.getWaitReason());
                continue;
            }
            long reachableCount = status.getPeersList().stream()
                    .filter(PeerStatus::getReachable)
                    .count();
            table.addRow(
                    replica,
                    formatEnum(status.getRole()),
                    status.getReady() ? "yes" : "no",
                    status.getCertifiedHeight(),
                    status.getKeySet().getEpoch(),
                    status.getRelease().isEmpty() ? "0.1.0" : status.getRelease(),
                    Math.max(1, status.getRulesVersion()),
                    reachableCount + "/" + status.getPeersCount(),
                    status.getWaitReason().isEmpty() ? describePeers(status) : status.getWaitReason());
        }
        table.print(out);
    }

    private static String describePeers(ReplicaStatus status) {
        List<String> unreachableIds = new ArrayList<>();
        List<String> unknownIds = new ArrayList<>();
        List<String> proxiedIds = new ArrayList<>();
        List<String> outdatedIds = new ArrayList<>();
        for (PeerStatus peer : status.getPeersList()) {
            if (peer.getRulesVersion() < status.getRulesVersion()) {
                outdatedIds.add(peer.getOrganizationId() + " (" + peer.getRulesVersion() + ")");
            }
            if (peer.getReachability() == Reachability.REACHABILITY_UNKNOWN) {
                unknownIds.add(peer.getOrganizationId());
            } else if (!peer.getReachable()) {
                unreachableIds.add(peer.getOrganizationId());
            } else if (!peer.getProxyReplicaId().isEmpty()) {
                proxiedIds.add(peer.getOrganizationId());
            }
        }
        List<String> clauses = new ArrayList<>();
        // Release 0.3.0 has no count.
        if (status.getCompleteCopyCount() > 0 && status.getCompleteCopyCount() < status.getMembersCount()) {
            clauses.add(status.getCompleteCopyCount() + " of " + status.getMembersCount()
                    + " members have a complete copy");
            if (status.getSpareBytes() >= 1 << 20) {
                clauses.add((status.getSpareBytes() >> 20) + " MiB of spare copies, which grow until all have one");
            }
        }
        if (!unreachableIds.isEmpty()) {
            clauses.add("cannot reach " + String.join(", ", unreachableIds));
        }
        if (!unknownIds.isEmpty()) {
            clauses.add("link state unknown for " + String.join(", ", unknownIds));
        }
        if (!proxiedIds.isEmpty()) {
            clauses.add("the leader reaches " + String.join(", ", proxiedIds) + " through a follower");
        }
        if (!outdatedIds.isEmpty()) {
            clauses.add("older rules at " + String.join(", ", outdatedIds));
        }
        status.getRetirementsList()
                .forEach(retirement -> clauses.add(retirement.getId() + " is " + formatEnum(retirement.getState())));
        return String.join("; ", clauses);
    }
}
