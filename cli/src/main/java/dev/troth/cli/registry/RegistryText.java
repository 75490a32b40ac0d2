package dev.troth.cli.registry;

import static dev.troth.proto.MemberState.MEMBER_STATE_RETIRED;

import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.proto.GovernanceKey;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryMember;
import dev.troth.protocol.json.JsonLayout;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.stream.Collectors;

/** Prints the registry for a terminal, and says which members lag. */
final class RegistryText {
    private RegistryText() {}

    static void print(Registry registry, PrintWriter out) {
        out.println(
                registry.hasRegistrar()
                        ? "Registrar %s, version %d, signed by %d of %s"
                                .formatted(
                                        registry.getRegistrar().getOrganizationId(),
                                        registry.getVersion(),
                                        registry.getGovernance().getThreshold(),
                                        registry.getGovernance().getKeysList().stream()
                                                .map(GovernanceKey::getName)
                                                .collect(Collectors.joining(", ")))
                        : registry.getOrganizationId() + " has adopted no registrar");
        boolean hasCa = !getOwnRecord(registry).getCaCertificate().isEmpty();
        var table = new Table("MEMBER", "STATE", "APPLIED", hasCa ? "CA OF " + registry.getOrganizationId() : "", "");
        for (RegistryMember member : registry.getMembersList()) {
            boolean isRetired = member.getState() == MEMBER_STATE_RETIRED;
            table.addRow(
                    member.getId(),
                    JsonLayout.getEnumName(member.getState().getValueDescriptor()),
                    isRetired ? "-" : describeAppliedVersion(registry, member),
                    !hasCa || isRetired ? "" : lacksRecord(registry, member) ? "pending" : "applied",
                    member.getReport().getProblem());
        }
        table.print(out);
    }

    static String describeChange(RegistryChange change) {
        String action = switch (change.getActionCase()) {
            case ADMIT -> "admit " + change.getAdmit().getId();
            case SUSPEND -> "suspend " + change.getSuspend();
            case RESUME -> "resume " + change.getResume();
            case RETIRE -> "retire " + change.getRetire();
            case SET_GOVERNANCE ->
                "set the governance to " + change.getSetGovernance().getThreshold() + " of "
                        + change.getSetGovernance().getKeysCount() + " keys";
            case END_LEASES ->
                "end the leases of " + change.getEndLeases().getOrganizationId() + " at "
                        + Instant.ofEpochMilli(change.getEndLeases().getAtMillis());
            case ACTION_NOT_SET -> "nothing";
        };
        return Text.sanitize("version " + change.getVersion() + " of " + change.getFederationId() + ": " + action);
    }

    static MemberRecord getOwnRecord(Registry registry) {
        return registry.getMembersList().stream()
                .filter(member -> member.getId().equals(registry.getOrganizationId()))
                .findFirst()
                .orElseThrow()
                .getRecord();
    }

    static boolean lacksRecord(Registry registry, RegistryMember member) {
        return member.getState() != MEMBER_STATE_RETIRED
                && member.getAppliedRecordVersion() < getOwnRecord(registry).getVersion();
    }

    /** Only a member that has adopted the registrar can lack a change. */
    static boolean lacksChange(Registry registry, RegistryMember member) {
        return member.getState() != MEMBER_STATE_RETIRED
                && member.hasReport()
                && member.getReport().getAppliedVersion() < registry.getVersion();
    }

    private static String describeAppliedVersion(Registry registry, RegistryMember member) {
        if (member.hasReport()) {
            return Long.toString(member.getReport().getAppliedVersion());
        }
        boolean isRegistrar = registry.getRegistrar().getOrganizationId().equals(registry.getOrganizationId());
        return isRegistrar || member.getRecord().getRegistrarId().isEmpty() ? "not adopted" : "ask the registrar";
    }
}
