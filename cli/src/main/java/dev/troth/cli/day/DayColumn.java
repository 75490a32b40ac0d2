package dev.troth.cli.day;

import dev.troth.cli.sheet.SheetTable;
import dev.troth.cli.sheet.SheetTimes;
import java.util.Locale;
import java.util.regex.Pattern;

/** A column of a sheet of targets or bids. A spelling is a title after {@link SheetTable#normalize}. */
enum DayColumn {
    DATE("date|day|deliverydate|deliveryday"),
    START("(interval|delivery|period|window)?(start|begin)(time)?|time|from|timestamp|datetime|mtu|deliveryperiod"),
    END("(interval|delivery|period|window)?end(time)?|to|until"),
    /** Counts from 1, or holds times like {@link #START}. */
    INTERVAL("(interval|period|quarter|quarterhour|position|isp|ptu|settlementperiod)(number|no)?"),
    TARGET("target[km]w"),
    MAX("max(imum)?[km]w"),
    MIN_TOTAL("min(imum)?total[km]w"),
    NAME("name|pledge|pledgename|bid(id|name)"),
    RESOURCE("resource(id|name)?"),
    ORGANIZATION("organi[sz]ation(id)?"),
    POWER("(power|volume|quantity)?[km]w"),
    MIN_POWER("min(imum)?(power|volume|quantity)?[km]w"),
    PRICE("price([a-z]{3})??(per)?mwh"),
    GROUP("group(name)?"),
    MAX_COUNT("(group)?max(imum)?count"),
    MAX_ENERGY("(group)?max(imum)?(energy)?[km]wh"),
    STANDBY("standby"),
    REQUIRES_PLEDGE("(requires|if)pledge"),
    REQUIRES_RESOURCE("(requires|if)resource");

    private final Pattern spellings;

    DayColumn(String spellings) {
        this.spellings = Pattern.compile(spellings);
    }

    boolean matchesTitle(String title) {
        // A replaced character may have been a currency or a multiplier, and a currency makes "kW" a price's unit.
        return !title.contains("?")
                && !title.contains("\uFFFD")
                && (this == PRICE || !title.matches("(?s).*[\\p{Sc}%].*"))
                && spellings
                        .matcher(SheetTable.normalize(SheetTimes.removeZone(title)))
                        .matches();
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
