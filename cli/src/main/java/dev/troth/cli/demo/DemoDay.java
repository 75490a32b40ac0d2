package dev.troth.cli.demo;

import dev.troth.client.MarketDays;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The demo's market day of 24 hours: a cheap plant behind a line, two dearer plants, a battery and a factory. */
final class DemoDay {
    static final long LINE_KW = 50_000;
    static final int FACTORY_RUN_HOURS = 3;
    private static final long BATTERY_KW = 20_000;
    private static final List<Long> TARGETS_KW = IntStream.of(
                    40, 35, 35, 35, 40, 50, 65, 80, 90, 85, 75, 70, 70, 65, 65, 70, 85, 120, 145, 140, 105, 80, 60, 45)
            .mapToObj(megawatts -> megawatts * 1_000L)
            .toList();

    private final RoundTerms terms;
    private final Map<String, ResourceTerms> resourcesById = new LinkedHashMap<>();
    private final List<PledgeTerms> pledges = new ArrayList<>();

    DemoDay(List<String> organizationIds, LocalDate date) {
        terms = MarketDays.createDayTerms(date, ZoneOffset.UTC, Duration.ofHours(1), TARGETS_KW)
                .addZoneLimits(ZoneLimit.newBuilder().setZone("line-7").setMaxKw(LINE_KW))
                .build();
        addRuns(
                organizationIds.get(1) + ":hydro",
                List.of("line-7"),
                1,
                createPledge(80_000, 3_000).setMinKw(1));
        addRuns(
                organizationIds.get(0) + ":gas",
                List.of(),
                1,
                createPledge(45_000, 9_000).setMinKw(1));
        addRuns(
                organizationIds.get(0) + ":diesel",
                List.of(),
                1,
                createPledge(60_000, 30_000).setMinKw(1));
        var group = PledgeGroup.newBuilder().setName("day");
        addRuns(
                organizationIds.get(1) + ":battery",
                List.of(),
                1,
                createPledge(BATTERY_KW, 2_000).setGroup(group.clone().setMaxKwh(2 * BATTERY_KW)));
        addRuns(
                organizationIds.get(2) + ":factory",
                List.of(),
                FACTORY_RUN_HOURS,
                createPledge(25_000, 12_000).setGroup(group.setMaxCount(1)));
    }

    /** Lacks the deadline. */
    RoundTerms getTerms() {
        return terms;
    }

    Map<String, ResourceTerms> getResourcesById() {
        return resourcesById;
    }

    List<PledgeTerms> getPledges() {
        return pledges;
    }

    /** Returns the hours, from 0, in which the resource with this name is committed, with their kW. */
    Map<Integer, Long> listCommittedKw(Round round, String resourceName) {
        Map<Integer, Long> kwByHour = new TreeMap<>();
        for (Pledge pledge : round.getPledgesList()) {
            if (pledge.getCommittedKw() > 0
                    && Identifiers.getName(pledge.getTerms().getResource()).equals(resourceName)) {
                Window window = pledge.getTerms().getWindow();
                IntStream.range(getHour(window.getStartMillis()), getHour(window.getEndMillis()))
                        .forEach(hour -> kwByHour.merge(hour, pledge.getCommittedKw(), Long::sum));
            }
        }
        return kwByHour;
    }

    private int getHour(long timeMillis) {
        return (int) Duration.ofMillis(timeMillis - terms.getWindow().getStartMillis())
                .toHours();
    }

    private static PledgeTerms.Builder createPledge(long kw, long pricePerMwh) {
        return PledgeTerms.newBuilder().setKw(kw).setPricePerMwh(pricePerMwh);
    }

    private void addRuns(String resourceId, List<String> zones, int hourCount, PledgeTerms.Builder pledge) {
        resourcesById.put(
                resourceId,
                ResourceTerms.newBuilder()
                        .setCapacityKw(pledge.getKw())
                        .addAllZones(zones)
                        .build());
        pledges.addAll(
                MarketDays.createRuns(terms, pledge.setResource(resourceId).build(), hourCount, 1));
    }
}
