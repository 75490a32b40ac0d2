package dev.troth.cli.resource;

import dev.troth.cli.sheet.SheetTable;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the header row of a resource CSV file to the columns that the import knows. */
final class SheetHeader {
    /** A price, a share or a count, as in "Capacity ($/kW)" and "# Agents". */
    private static final Pattern OTHER_QUANTITY = Pattern.compile("(?i)[\\p{Sc}%]|# ?agents");
    /** What decoding or a lossy save leaves of a character, which may have been a multiplier of the unit. */
    private static final Pattern REPLACED_CHARACTER = Pattern.compile("[?\uFFFD]");

    enum Column {
        NAME("name", "resource", "resourceid", "resourcename"),
        ORGANIZATION("organization", "organisation", "organizationid", "organisationid"),
        CAPACITY_KW("capacitykw"),
        CAPACITY_MW("capacitymw"),
        PRODUCT("product"),
        ZONE("zone"),
        ZONES("zones", "furtherzones"),
        AGENTS("agents", "agent"),
        METER_IDS("meterids", "meterid");

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        private final List<String> spellings;

        Column(String... spellings) {
            this.spellings = List.of(spellings);
        }

        static Optional<Column> find(String title) {
            String spelling = SheetTable.normalize(title);
            return Arrays.stream(values())
                    .filter(column -> column.spellings.contains(spelling))
                    .filter(_ -> !OTHER_QUANTITY.matcher(title).find())
                    .filter(column -> (column != CAPACITY_KW && column != CAPACITY_MW)
                            || !REPLACED_CHARACTER.matcher(title).find())
                    .findFirst();
        }
    }

    private final List<String> titles;
    private final Map<Column, Integer> indexes = new EnumMap<>(Column.class);

    /** Requires {@link #isHeader}. */
    SheetHeader(List<String> titles) {
        this.titles = titles;
        for (int index = 0; index < titles.size(); index++) {
            Column column = Column.find(titles.get(index)).orElse(null);
            if (column != null && indexes.put(column, index) != null) {
                throw new IllegalArgumentException("column '" + titles.get(index) + "' repeats an earlier column");
            }
        }
        if (has(Column.CAPACITY_KW) && has(Column.CAPACITY_MW)) {
            throw new IllegalArgumentException("the header has both capacity_kw and capacity_mw; remove one");
        }
    }

    static boolean isHeader(List<String> cells) {
        List<Column> columns =
                cells.stream().map(Column::find).flatMap(Optional::stream).toList();
        return columns.contains(Column.NAME)
                && (columns.contains(Column.CAPACITY_KW) || columns.contains(Column.CAPACITY_MW));
    }

    boolean hasSameColumns(SheetHeader other) {
        return indexes.equals(other.indexes);
    }

    boolean has(Column column) {
        return indexes.containsKey(column);
    }

    List<String> listIgnoredTitles() {
        return titles.stream()
                .filter(title -> !title.isEmpty() && Column.find(title).isEmpty())
                .toList();
    }

    /** Returns null if the file has no such column. A row may omit its trailing empty cells. */
    @Nullable
    String findCell(List<String> cells, Column column) {
        Integer index = indexes.get(column);
        if (index == null) {
            return null;
        }
        return index < cells.size() ? cells.get(index) : "";
    }

    String getCapacityCell(List<String> cells) {
        return Objects.requireNonNull(findCell(cells, getCapacityColumn()));
    }

    private Column getCapacityColumn() {
        return has(Column.CAPACITY_MW) ? Column.CAPACITY_MW : Column.CAPACITY_KW;
    }

    void requireUnshifted(SheetTable table, List<String> cells) {
        table.requireAligned(cells);
        table.requireNoSplitNumber(
                cells,
                Collections.max(indexes.values()),
                index -> Column.find(titles.get(index))
                        .map(getCapacityColumn()::equals)
                        .orElse(true));
    }
}
