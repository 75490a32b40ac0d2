package dev.troth.cli.resource;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints resources for a terminal. */
final class ResourceText {
    private ResourceText() {}

    static void printTerms(List<Resource> resources, PrintWriter out) {
        var table = new Table("RESOURCE", "CAPACITY", "PRODUCT", "ZONE", "AGENTS");
        for (Resource resource : resources) {
            ResourceTerms terms = resource.getTerms();
            table.addRow(
                    resource.getId(),
                    formatPower(terms.getCapacityKw())
                            + (resource.hasCeiling()
                                    ? " (ceiling "
                                            + formatPower(resource.getCeiling().getCapacityKw()) + ")"
                                    : ""),
                    terms.getProduct(),
                    (terms.getZone()
                                    + (terms.getZonesCount() == 0
                                            ? ""
                                            : " (" + String.join(",", terms.getZonesList()) + ")"))
                            .strip(),
                    String.join(",", terms.getAgentsList()));
        }
        table.print(out);
    }

    static void print(Resource resource, PrintWriter out) {
        if (resource.getDeleted()) {
            out.println(resource.getId() + " is deleted");
        } else {
            printTerms(List.of(resource), out);
        }
        if (resource.getMeterCount() > 0) {
            out.println("Leased meters: " + resource.getMeterCount());
        }
        printEnergyBudgets(resource, out);
        if (resource.getEscrowCount() > 0) {
            out.println();
            printEscrow(resource.getEscrowList(), out);
        }
        if (resource.getEscrowTruncated()) {
            out.println("Later intervals are omitted.");
        }
        if (resource.getHoldersCount() > 0) {
            out.println();
            printHolders(resource.getHoldersList(), out);
        }
        if (resource.getHoldersTruncated()) {
            out.println("Further holders are omitted.");
        }
    }

    private static void printEnergyBudgets(Resource resource, PrintWriter out) {
        Map<Window, Long> remainingKwhByPeriod = resource.getEnergyBalancesList().stream()
                .collect(Collectors.toMap(EnergyBalance::getPeriod, EnergyBalance::getRemainingKwh));
        List<EnergyBudget> budgets = resource.getTerms().getEnergyBudgetsList();
        budgets.forEach(budget -> out.println(formatBudget(budget, remainingKwhByPeriod)));
        Set<Window> periods = budgets.stream().map(EnergyBudget::getPeriod).collect(Collectors.toSet());
        resource.getCeiling().getEnergyBudgetsList().stream()
                .filter(budget -> !periods.contains(budget.getPeriod()))
                .forEach(budget -> out.println("ceiling's " + formatBudget(budget, remainingKwhByPeriod)));
    }

    private static String formatBudget(EnergyBudget budget, Map<Window, Long> remainingKwhByPeriod) {
        Long remainingKwh = remainingKwhByPeriod.get(budget.getPeriod());
        return "energy budget " + budget.getEnergyKwh() + " kWh during " + Text.formatWindow(budget.getPeriod())
                + (remainingKwh == null ? "" : ", " + remainingKwh + " kWh remaining");
    }

    private static void printEscrow(List<EscrowInterval> intervals, PrintWriter out) {
        var table = new Table("WINDOW", "CAPACITY", "COMMITTED", "FIRM", "LOCKED", "SHARED", "FREE");
        for (EscrowInterval interval : intervals) {
            table.addRow(
                    Text.formatWindow(interval.getWindow()),
                    formatPower(interval.getCapacityKw()),
                    formatPower(interval.getCommittedKw()),
                    formatPower(interval.getFirmKw()),
                    formatPower(interval.getLockedKw()),
                    formatPower(interval.getSharedKw()),
                    formatPower(interval.getFreeKw()));
        }
        table.print(out);
    }

    private static void printHolders(List<EscrowHolder> holders, PrintWriter out) {
        var table = new Table("ROUND", "PLEDGE", "POWER", "ESCROW", "STATE", "WINDOW");
        for (EscrowHolder holder : holders) {
            table.addRow(
                    holder.getRoundId(),
                    holder.getPledgeId() + (holder.getGroup().isEmpty() ? "" : " (group " + holder.getGroup() + ")"),
                    formatPower(holder.getKw()),
                    formatEnum(holder.getEscrow()),
                    holder.getCommitted() ? "committed" : holder.getLocked() ? "locked" : "pledged",
                    Text.formatWindow(holder.getWindow()));
        }
        table.print(out);
    }
}
