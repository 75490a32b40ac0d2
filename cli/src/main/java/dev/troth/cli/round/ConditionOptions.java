package dev.troth.cli.round;

import dev.troth.cli.common.Assignment;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Reference;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.ZoneTotal;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that make a pledge conditional. All of those given must hold. */
final class ConditionOptions {
    /** A pledge or a resource that must hold. A {@code minKw} of 0 means the default. */
    record Requirement(Reference reference, long minKw) {
        static final class Converter implements ITypeConverter<Requirement> {
            @Override
            public Requirement convert(String text) {
                int separatorIndex = text.indexOf('=');
                if (separatorIndex < 0) {
                    return new Requirement(Reference.parse(text), 0);
                }
                long minKw = Quantities.parsePositivePowerKw(text.substring(separatorIndex + 1));
                return new Requirement(Reference.parse(text.substring(0, separatorIndex)), minKw);
            }
        }
    }

    @Option(
            names = "--if-total",
            paramLabel = "POWER",
            converter = Quantities.PowerConverter.class,
            description = "Only if the round's total reaches this.")
    @Nullable
    Long totalKw;

    @Option(
            names = "--if-zone-total",
            paramLabel = "ZONE=POWER",
            converter = Assignment.Converter.class,
            description = "Only if a zone's total reaches this.")
    List<Assignment> zoneTotals = new ArrayList<>();

    @Option(names = "--if-participants", paramLabel = "COUNT", description = "Only if this many resources take part.")
    @Nullable
    Integer participantCount;

    @Option(
            names = "--if-pledge",
            paramLabel = "PLEDGE[=POWER]",
            converter = Requirement.Converter.class,
            description = "Only if that pledge, or its replacement, holds this much. Default: the pledge's amount.")
    List<Requirement> pledges = new ArrayList<>();

    @Option(
            names = "--if-resource",
            paramLabel = "RESOURCE[=POWER]",
            converter = Requirement.Converter.class,
            description = "Only if pledges on that resource hold this much. Default: any amount.")
    List<Requirement> resources = new ArrayList<>();

    @Option(names = "--condition", paramLabel = "JSON", description = "Any condition tree, as the API spells it.")
    @Nullable
    String tree;

    Optional<Condition> buildCondition(String organizationId) {
        var all = ConditionList.newBuilder();
        if (totalKw != null) {
            all.addConditionsBuilder().setTotalAtLeastKw(totalKw);
        }
        zoneTotals.forEach(total -> all.addConditionsBuilder()
                .setZoneTotalAtLeast(
                        ZoneTotal.newBuilder().setZone(total.key()).setKw(Quantities.parsePowerKw(total.value()))));
        if (participantCount != null) {
            all.addConditionsBuilder().setParticipantsAtLeast(participantCount);
        }
        pledges.forEach(pledge -> all.addConditionsBuilder()
                .setRequiresPledge(pledge.reference().toId(organizationId))
                .setMinKw(pledge.minKw()));
        resources.forEach(resource -> all.addConditionsBuilder()
                .setRequiresResource(resource.reference().toId(organizationId))
                .setMinKw(resource.minKw()));
        if (tree != null) {
            try {
                Json.parse(tree.getBytes(StandardCharsets.UTF_8), all.addConditionsBuilder());
            } catch (ApiException e) {
                throw InputErrors.create("--condition: " + e.getError().getMessage());
            }
        }
        return switch (all.getConditionsCount()) {
            case 0 -> Optional.empty();
            case 1 -> Optional.of(all.getConditions(0));
            default -> Optional.of(Condition.newBuilder().setAllOf(all).build());
        };
    }
}
