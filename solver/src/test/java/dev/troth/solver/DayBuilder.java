package dev.troth.solver;

import dev.troth.core.day.DayCandidate;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.Condition;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A mutable description of a day, in the terms of the API. */
final class DayBuilder {
    static final String PRODUCT = "shed";
    static final long START_MILLIS = 1_800_000_000_000L;

    static final class Pledge {
        String id;
        String resource;
        String product = PRODUCT;
        List<String> zones = List.of();
        int start;
        int end;
        long kw;
        long minKw;
        long price;
        PledgeGroup group;
        Condition condition;
        String replaces = "";
        boolean live = true;
        boolean callable = true;

        boolean isLive() {
            return live;
        }

        boolean isCallable() {
            return live && callable;
        }

        Pledge setMinKw(long value) {
            minKw = value;
            return this;
        }

        Pledge setZones(String... values) {
            zones = List.of(values);
            return this;
        }

        Pledge setProduct(String value) {
            product = value;
            return this;
        }

        Pledge setGroup(int maxCount, long maxKwh) {
            group = PledgeGroup.newBuilder()
                    .setName("day")
                    .setMaxCount(maxCount)
                    .setMaxKwh(maxKwh)
                    .build();
            return this;
        }

        Pledge setCondition(Condition.Builder value) {
            condition = value.build();
            return this;
        }

        Pledge requirePledge(Pledge other) {
            return setCondition(Condition.newBuilder().setRequiresPledge(other.id));
        }
    }

    final Intervals.Builder intervals = Intervals.newBuilder().setDurationMillis(900_000);
    final List<ZoneLimit> zoneLimits = new ArrayList<>();
    final List<Pledge> pledges = new ArrayList<>();

    DayBuilder(long... targetsKw) {
        Arrays.stream(targetsKw).forEach(intervals::addTargetKw);
    }

    Pledge addPledge(String resource, int start, int end, long kw, long price) {
        var pledge = new Pledge();
        pledge.id = resource.substring(0, resource.indexOf(':')) + ":p" + pledges.size();
        pledge.resource = resource;
        pledge.start = start;
        pledge.end = end;
        pledge.kw = kw;
        pledge.price = price;
        pledges.add(pledge);
        return pledge;
    }

    void addZoneLimit(String zone, long maxKw) {
        zoneLimits.add(ZoneLimit.newBuilder().setZone(zone).setMaxKw(maxKw).build());
    }

    void addLineLimit(String zone, String resource) {
        zoneLimits.add(
                ZoneLimit.newBuilder().setZone(zone).setResource(resource).build());
    }

    Window createWindow(int start, int end) {
        return Window.newBuilder()
                .setStartMillis(START_MILLIS + start * intervals.getDurationMillis())
                .setEndMillis(START_MILLIS + end * intervals.getDurationMillis())
                .build();
    }

    DayTerms buildTerms() {
        return new DayTerms(PRODUCT, createWindow(0, intervals.getTargetKwCount()), intervals.build(), zoneLimits);
    }

    DayVerifier buildVerifier() {
        var live = new BitSet();
        var callable = new BitSet();
        List<DayCandidate> candidates = new ArrayList<>();
        for (Pledge pledge : pledges) {
            live.set(candidates.size(), pledge.live);
            callable.set(candidates.size(), pledge.isCallable());
            PledgeTerms.Builder terms = PledgeTerms.newBuilder()
                    .setResource(pledge.resource)
                    .setKw(pledge.kw)
                    .setMinKw(pledge.minKw)
                    .setPricePerMwh(pledge.price)
                    .setReplaces(pledge.replaces);
            if (pledge.condition != null) {
                terms.setCondition(pledge.condition);
            }
            candidates.add(new DayCandidate(
                    pledge.id,
                    terms.build(),
                    pledge.product,
                    pledge.zones,
                    createWindow(pledge.start, pledge.end),
                    pledge.group));
        }
        return new DayVerifier(new MarketDay(buildTerms(), candidates), live, callable);
    }
}
