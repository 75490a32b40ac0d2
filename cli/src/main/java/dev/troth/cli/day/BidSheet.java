package dev.troth.cli.day;

import com.google.common.hash.Hashing;
import dev.troth.cli.common.Text;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Currency;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one organization's pledges to a round from a CSV file. A file with any invalid row is refused whole. */
final class BidSheet {
    private static final Pattern NEGATIVE = Pattern.compile("[-\u2212](.+)|\\((.+)\\)");
    private static final Pattern CURRENCY_SYMBOL = Pattern.compile("\\h*\\p{Sc}\\h*");
    private static final Pattern TITLE_CURRENCY = Pattern.compile("price(?!per)([a-z]{3})(?:per)?mwh");
    private static final Map<String, String> CURRENCIES_BY_SYMBOL =
            Map.of("\u20AC", "EUR", "\u00A3", "GBP", "$", "USD");
    private static final int MAX_NAME_PREFIX_LENGTH = 40;
    private static final int NAME_HASH_LENGTH = 20;

    record Bid(int rowNumber, SubmitPledgeRequest request) {}

    /** The first row of a group states its limits. */
    private record GroupRow(int number, PledgeGroup group) {}

    private final DaySheet sheet;
    private final Round round;
    private final String organizationId;
    private final @Nullable Currency currency;
    private final List<Bid> bids = new ArrayList<>();
    private final Map<String, Integer> rowNumbersByName = new HashMap<>();
    private final Map<String, Integer> rowCountsByKey = new HashMap<>();
    private final Map<List<String>, GroupRow> firstRowsByGroup = new HashMap<>();
    /** A large sheet repeats few windows. */
    private final Map<List<String>, Window> windowsByCells = new HashMap<>();

    private final Set<String> otherOrganizationIds = new TreeSet<>();
    private int otherRowCount;
    private int zeroRowCount;

    private BidSheet(String fileName, String text, Round round, String organizationId, SheetFormat format) {
        SheetTable table = SheetTable.parse(
                fileName,
                text,
                titles -> DaySheet.hasColumn(titles, DayColumn.RESOURCE) && DaySheet.hasColumn(titles, DayColumn.POWER),
                "the columns resource and power_kw (or power_mw)");
        Set<DayColumn> columns = EnumSet.complementOf(EnumSet.range(DayColumn.TARGET, DayColumn.MIN_TOTAL));
        this.round = round;
        this.organizationId = organizationId;
        sheet = new DaySheet(
                fileName, table, columns, round.getTerms().getWindow(), getIntervalMillis(round.getTerms()), format);
        currency = findCurrency(sheet);
        for (String title : sheet.listIgnoredTitles()) {
            // Without the column, a pledge would promise more than its row does.
            if (SheetTable.normalize(title).matches("(price|min|max|group|start|end|duration|requires|condition).*")) {
                throw sheet.createFileError(
                        "column " + InputErrors.quote(title)
                                + " may restrict the bids, but is unknown; see docs/market-days.md for the titles, or remove it");
            }
        }
    }

    static BidSheet parse(String fileName, String text, Round round, String organizationId, SheetFormat format) {
        var result = new BidSheet(fileName, text, round, organizationId, format);
        result.sheet.parseRows(result::parseRow);
        if (result.bids.isEmpty()) {
            throw result.sheet.createFileError("no row has a bid of organization=" + organizationId);
        }
        return result;
    }

    List<Bid> getBids() {
        return bids;
    }

    /** Returns what was left out or converted, for the operator to check. */
    List<String> listNotes() {
        List<String> notes = new ArrayList<>();
        if (!sheet.listIgnoredTitles().isEmpty()) {
            notes.add("ignored columns: " + String.join(", ", sheet.listIgnoredTitles()));
        }
        if (otherRowCount > 0) {
            notes.add("skipped " + otherRowCount + " rows of " + String.join(", ", otherOrganizationIds));
        }
        if (zeroRowCount > 0) {
            notes.add("skipped " + zeroRowCount + " rows with a power of 0");
        }
        if (currency != null) {
            notes.add("prices are read as %s, and sent in minor units (1 %s is %s)"
                    .formatted(currency, currency, BigInteger.TEN.pow(currency.getDefaultFractionDigits())));
        }
        return notes;
    }

    private static long getIntervalMillis(RoundTerms terms) {
        return terms.hasIntervals()
                ? terms.getIntervals().getDurationMillis()
                : terms.getWindow().getEndMillis() - terms.getWindow().getStartMillis();
    }

    /** Returns null if the title of the prices names no currency. They are then in minor units, as in the API. */
    private static @Nullable Currency findCurrency(DaySheet sheet) {
        String title = sheet.getTitle(DayColumn.PRICE);
        Matcher code = TITLE_CURRENCY.matcher(SheetTable.normalize(title));
        Matcher symbol = CURRENCY_SYMBOL.matcher(title);
        boolean hasCode = code.matches();
        if (!hasCode && !symbol.find()) {
            return null;
        }
        String name = hasCode
                ? code.group(1)
                : CURRENCIES_BY_SYMBOL.getOrDefault(symbol.group().strip(), "");
        return Currency.getAvailableCurrencies().stream()
                .filter(candidate ->
                        candidate.getCurrencyCode().equalsIgnoreCase(name) && candidate.getDefaultFractionDigits() >= 0)
                .findFirst()
                .orElseThrow(() -> sheet.createFileError("column " + InputErrors.quote(title)
                        + " has an unknown currency; write its ISO 4217 code, as in Price (EUR/MWh)"));
    }

    private void parseRow(List<String> cells, int rowNumber) {
        String owner = sheet.getCell(cells, DayColumn.ORGANIZATION);
        String resourceId = parseId(cells, DayColumn.RESOURCE, owner.isEmpty() ? organizationId : owner);
        String resourceOwner = Identifiers.getOrganizationId(resourceId);
        if (!owner.isEmpty() && !owner.equals(resourceOwner)) {
            throw new IllegalArgumentException(
                    "resource '" + resourceId + "' contradicts organization " + InputErrors.quote(owner));
        }
        if (!resourceOwner.equals(organizationId)) {
            if (SheetTable.normalize(resourceOwner).equals(SheetTable.normalize(organizationId))) {
                throw new IllegalArgumentException(
                        "organization '" + resourceOwner + "' must be spelled " + organizationId);
            }
            otherOrganizationIds.add(resourceOwner);
            otherRowCount++;
            return;
        }
        var terms = PledgeTerms.newBuilder().setResource(resourceId).setKw(sheet.parseAmount(cells, DayColumn.POWER));
        if (terms.getKw() == 0) {
            zeroRowCount++;
            return;
        }
        if (sheet.hasTimes()) {
            setWindow(terms, cells);
        }
        if (sheet.has(DayColumn.PRICE)) {
            terms.setPricePerMwh(parsePrice(sheet.getCell(cells, DayColumn.PRICE)));
        }
        if (hasCell(cells, DayColumn.MIN_POWER)) {
            // The API reads 0 as indivisible, and a sheet means the opposite.
            terms.setMinKw(Math.max(1, sheet.parseAmount(cells, DayColumn.MIN_POWER)));
            if (terms.getMinKw() > terms.getKw()) {
                throw new IllegalArgumentException(
                        "min_power of %d kW exceeds the power of %d kW".formatted(terms.getMinKw(), terms.getKw()));
            }
        }
        terms.setStandby(parseFlag(cells, DayColumn.STANDBY));
        setGroup(terms, cells, rowNumber);
        setCondition(terms, cells);
        bids.add(new Bid(
                rowNumber,
                SubmitPledgeRequest.newBuilder()
                        .setRoundId(round.getId())
                        .setName(resolveName(terms, cells, rowNumber))
                        .setTerms(terms)
                        .build()));
    }

    private boolean hasCell(List<String> cells, DayColumn column) {
        return !sheet.getCell(cells, column).isEmpty();
    }

    private void setWindow(PledgeTerms.Builder terms, List<String> cells) {
        List<String> key = Stream.of(DayColumn.DATE, DayColumn.START, DayColumn.END, DayColumn.INTERVAL)
                .map(column -> sheet.getCell(cells, column))
                .toList();
        Window window = windowsByCells.computeIfAbsent(key, _ -> parseWindow(cells));
        if (round.getTerms().hasIntervals()) {
            terms.setWindow(window);
        }
    }

    /** A row without an end covers one interval. */
    private Window parseWindow(List<String> cells) {
        long startMillis = requireOneReading("start", sheet.getStartCell(cells), sheet.listStarts(cells), "in");
        long endMillis = sheet.getEndCell(cells).isEmpty()
                ? startMillis + getIntervalMillis(round.getTerms())
                : requireOneReading(
                        "end", sheet.getEndCell(cells), sheet.listEnds(cells, startMillis), "after the start and in");
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    private long requireOneReading(String label, String cell, List<Long> readings, String relation) {
        if (readings.isEmpty()) {
            throw new IllegalArgumentException("%s %s is not %s the round's window %s"
                    .formatted(label, InputErrors.quote(cell), relation, sheet.formatWindow()));
        }
        if (readings.size() > 1) {
            throw sheet.getTimes().createAmbiguityError(label, cell, readings);
        }
        return readings.getFirst();
    }

    private long parsePrice(String cell) {
        String number = currency == null ? cell : CURRENCY_SYMBOL.matcher(cell).replaceFirst("");
        Matcher negative = NEGATIVE.matcher(number);
        boolean isNegative = negative.matches();
        long magnitude = sheet.parseNumber(
                "price",
                isNegative ? Objects.requireNonNullElse(negative.group(1), negative.group(2)) : number,
                currency == null ? 0 : currency.getDefaultFractionDigits(),
                currency == null
                        ? "minor currency units (for major units, title the column as in Price (EUR/MWh))"
                        : "minor units of " + currency);
        return isNegative ? -magnitude : magnitude;
    }

    private boolean parseFlag(List<String> cells, DayColumn column) {
        String cell = sheet.getCell(cells, column);
        return switch (cell.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "y", "1", "x", "wahr", "vrai" -> true;
            case "", "false", "no", "n", "0", "falsch", "faux" -> false;
            default ->
                throw new IllegalArgumentException(
                        column.getLabel() + " " + InputErrors.quote(cell) + " is not yes, no or empty");
        };
    }

    /** A later row of a group may leave a limit empty, as a merged cell is saved. */
    private void setGroup(PledgeTerms.Builder terms, List<String> cells, int rowNumber) {
        if (!hasCell(cells, DayColumn.GROUP)) {
            if (hasCell(cells, DayColumn.MAX_COUNT) || hasCell(cells, DayColumn.MAX_ENERGY)) {
                throw new IllegalArgumentException("max_count and max_kwh limit a group, but the row's group is empty");
            }
            return;
        }
        List<String> key = List.of(terms.getResource(), requireName(cells, DayColumn.GROUP));
        GroupRow first = firstRowsByGroup.get(key);
        var group = first == null ? PledgeGroup.newBuilder().setName(key.getLast()) : first.group().toBuilder();
        if (hasCell(cells, DayColumn.MAX_COUNT)) {
            long count = sheet.parseNumber("max_count", sheet.getCell(cells, DayColumn.MAX_COUNT), 0, "pledges");
            group.setMaxCount(Math.clamp(requirePositive("max_count", count), 1, Integer.MAX_VALUE));
        }
        if (hasCell(cells, DayColumn.MAX_ENERGY)) {
            group.setMaxKwh(requirePositive("max_kwh", sheet.parseAmount(cells, DayColumn.MAX_ENERGY)));
        }
        terms.setGroup(group);
        if (first == null) {
            firstRowsByGroup.put(key, new GroupRow(rowNumber, terms.getGroup()));
        } else if (!first.group().equals(terms.getGroup())) {
            throw new IllegalArgumentException("group '%s' of %s has another max_count or max_kwh in row %d"
                    .formatted(key.getLast(), terms.getResource(), first.number()));
        }
    }

    private static long requirePositive(String label, long limit) {
        if (limit == 0) {
            throw new IllegalArgumentException(label + " is 0; leave the cell empty for no limit, or delete the row");
        }
        return limit;
    }

    private void setCondition(PledgeTerms.Builder terms, List<String> cells) {
        var all = ConditionList.newBuilder();
        if (hasCell(cells, DayColumn.REQUIRES_PLEDGE)) {
            all.addConditionsBuilder().setRequiresPledge(parseId(cells, DayColumn.REQUIRES_PLEDGE, organizationId));
        }
        if (hasCell(cells, DayColumn.REQUIRES_RESOURCE)) {
            all.addConditionsBuilder().setRequiresResource(parseId(cells, DayColumn.REQUIRES_RESOURCE, organizationId));
        }
        if (all.getConditionsCount() > 0) {
            terms.setCondition(
                    all.getConditionsCount() == 1
                            ? all.getConditions(0)
                            : Condition.newBuilder().setAllOf(all).build());
        }
    }

    /**
     * A generated name omits the amounts and the price. So a repeated import of an edited row is refused as a conflict,
     * and does not pledge a second time.
     */
    private String resolveName(PledgeTerms.Builder terms, List<String> cells, int rowNumber) {
        if (hasCell(cells, DayColumn.NAME)) {
            String name = requireName(cells, DayColumn.NAME);
            Integer earlierNumber = rowNumbersByName.putIfAbsent(name, rowNumber);
            if (earlierNumber != null) {
                throw new IllegalArgumentException("name '" + name + "' is also in row " + earlierNumber);
            }
            return name;
        }
        String key = String.join(
                " ",
                round.getId(),
                terms.getResource(),
                Text.formatWindow(terms.getWindow()),
                terms.getGroup().getName());
        String hash = Hashing.sha256()
                .hashString(key + " " + rowCountsByKey.merge(key, 1, Integer::sum), StandardCharsets.UTF_8)
                .toString();
        String resourceName = Identifiers.getName(terms.getResource());
        return resourceName.substring(0, Math.min(resourceName.length(), MAX_NAME_PREFIX_LENGTH)) + "."
                + hash.substring(0, NAME_HASH_LENGTH);
    }

    private String parseId(List<String> cells, DayColumn column, String defaultOrganizationId) {
        String cell = sheet.getCell(cells, column);
        String id = cell.contains(":") ? cell : Identifiers.join(defaultOrganizationId, cell);
        if (!Identifiers.isValidId(id)) {
            throw new IllegalArgumentException(column.getLabel() + " " + InputErrors.quote(id)
                    + " is not ORGANIZATION:NAME, each matching [A-Za-z0-9._-]{1,64}");
        }
        return id;
    }

    private String requireName(List<String> cells, DayColumn column) {
        String cell = sheet.getCell(cells, column);
        if (!Identifiers.isValidName(cell)) {
            throw new IllegalArgumentException(
                    column.getLabel() + " " + InputErrors.quote(cell) + " does not match [A-Za-z0-9._-]{1,64}");
        }
        return cell;
    }
}
