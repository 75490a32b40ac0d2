package dev.troth.cli.resource;

import dev.troth.cli.resource.SheetHeader.Column;
import dev.troth.cli.sheet.SheetNumbers;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.core.validation.Defaults;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One organization's resources in a CSV file as a spreadsheet saves it. A file with any invalid row is refused whole.
 *
 * @param notes what was left out, for the operator to check
 */
record ResourceSheet(List<ResourceRow> rows, List<String> notes) {
    private static final int MW_TO_KW_DIGITS = 3;
    private static final Pattern SUM_NAME = Pattern.compile(
            "(sub|sous|grand)?total[set]?|(sub|eind)?totaal|(del|total)?sum(ma)?|(zwischen|gesamt)?summe"
                    + "|gesamt(ergebnis)?|insgesamt|razem|celkem|toplam");
    /** Words for a sum that are also names of sites. */
    private static final Pattern AMBIGUOUS_SUM_NAME = Pattern.compile("somm[ae]|s[ou]ma|all|overall|total[km]w");

    /** What exports and people write for an empty cell. Each is also a valid name. */
    private static final Pattern PLACEHOLDER = Pattern.compile("(?i)[._-]+|null|none|nan|n\\.a\\.?");

    private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d\\.\\d+[Ee]\\d+");

    private static final Pattern POWER_TITLE = Pattern.compile("\\D*([kmg]w|watt)\\D*");
    private static final String SECOND_HEADER_ERROR =
            "is a header with other columns or another unit than the first; import each table separately";

    static ResourceSheet read(Path file, String organizationId, @Nullable Character decimalMark) {
        return parse(file.toString(), SheetTable.readText(file), organizationId, decimalMark);
    }

    static ResourceSheet parse(String fileName, String text, String organizationId, @Nullable Character decimalMark) {
        SheetTable table = SheetTable.parse(
                fileName, text, SheetHeader::isHeader, "the columns name and capacity_kw (or capacity_mw)");
        boolean hasUndecodedBytes = text.contains("\uFFFD") || text.contains("\0");
        return new RowParser(fileName, organizationId, decimalMark).parseTable(table, hasUndecodedBytes);
    }

    private static final class RowParser {
        private final String fileName;
        private final String organizationId;
        private final @Nullable Character decimalMark;
        private final Map<String, ResourceRow> rows = new LinkedHashMap<>();
        private final List<String> errors = new ArrayList<>();
        private final Set<String> otherOrganizationIds = new LinkedHashSet<>();
        private final Map<String, String> namesByMeterId = new HashMap<>();
        private int otherRowCount;

        RowParser(String fileName, String organizationId, @Nullable Character decimalMark) {
            this.fileName = fileName;
            this.organizationId = organizationId;
            this.decimalMark = decimalMark;
        }

        ResourceSheet parseTable(SheetTable table, boolean hasUndecodedBytes) {
            SheetHeader header;
            try {
                header = new SheetHeader(table.titles());
            } catch (IllegalArgumentException e) {
                throw InputErrors.create(fileName + ": " + e.getMessage());
            }
            for (int index = 0; index < table.rowsAboveHeader().size(); index++) {
                if (looksLikeResource(header, table.rowsAboveHeader().get(index))) {
                    errors.add("row " + (index + 1)
                            + ": has a name and a capacity, but is above the header; move or delete it");
                }
            }
            for (int index = 0; index < table.rows().size(); index++) {
                try {
                    parseRow(header, table.rows().get(index), table);
                    refuseSumOfAdjacentRows(header, table.rows(), index);
                } catch (IllegalArgumentException e) {
                    errors.add("row " + table.getRowNumber(index) + ": " + e.getMessage());
                }
            }
            if (!errors.isEmpty()) {
                throw new IllegalArgumentException(SheetTable.describeErrors(fileName, errors)
                        + (hasUndecodedBytes ? "\nThe file is not in UTF-8; save the sheet as CSV in UTF-8" : ""));
            }
            if (rows.isEmpty()) {
                throw InputErrors.create(fileName + " has no row for organization=" + organizationId);
            }
            return new ResourceSheet(List.copyOf(rows.values()), listNotes(header));
        }

        private List<String> listNotes(SheetHeader header) {
            List<String> notes = new ArrayList<>();
            if (!header.listIgnoredTitles().isEmpty()) {
                notes.add("ignored columns: " + String.join(", ", header.listIgnoredTitles()));
            }
            if (otherRowCount > 0) {
                notes.add("skipped " + otherRowCount + " rows of " + String.join(", ", otherOrganizationIds));
            }
            return notes;
        }

        /** Sorting a sheet together with its header moves rows above it. */
        private static boolean looksLikeResource(SheetHeader header, List<String> cells) {
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            return (Identifiers.isValidName(name) || Identifiers.isValidId(name))
                    && !SheetNumbers.listReadings(header.getCapacityCell(cells), null)
                            .isEmpty();
        }

        private void refuseSumOfAdjacentRows(SheetHeader header, List<List<String>> tableRows, int index) {
            String name = Objects.requireNonNull(header.findCell(tableRows.get(index), Column.NAME));
            if (!AMBIGUOUS_SUM_NAME.matcher(SheetTable.normalize(name)).matches()) {
                return;
            }
            BigDecimal capacity = readCapacityOrZero(header, tableRows.get(index));
            for (List<List<String>> adjacentRows :
                    List.of(tableRows.subList(0, index).reversed(), tableRows.subList(index + 1, tableRows.size()))) {
                BigDecimal sum = BigDecimal.ZERO;
                for (List<String> row : adjacentRows) {
                    sum = sum.add(readCapacityOrZero(header, row));
                    if (sum.signum() > 0 && sum.compareTo(capacity) == 0) {
                        throw new IllegalArgumentException(
                                "'" + name + "' is a sum of the adjacent rows; delete the row,"
                                        + " or write the name as ORGANIZATION:" + name + " if it is a resource");
                    }
                }
            }
        }

        private BigDecimal readCapacityOrZero(SheetHeader header, List<String> row) {
            List<BigDecimal> readings = SheetNumbers.listReadings(header.getCapacityCell(row), decimalMark);
            return readings.isEmpty() ? BigDecimal.ZERO : readings.getFirst();
        }

        private void parseRow(SheetHeader header, List<String> cells, SheetTable table) {
            if (cells.stream().allMatch(String::isEmpty)) {
                return;
            }
            if (SheetHeader.isHeader(cells)) {
                if (!header.hasSameColumns(new SheetHeader(cells))) {
                    throw new IllegalArgumentException(SECOND_HEADER_ERROR);
                }
                return;
            }
            // A header with unknown titles would otherwise be skipped as a row of another organization.
            if (POWER_TITLE
                    .matcher(SheetTable.normalize(header.getCapacityCell(cells)))
                    .matches()) {
                throw new IllegalArgumentException(SECOND_HEADER_ERROR);
            }
            header.requireUnshifted(table, cells);
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            String owner = resolveOwner(header, cells);
            if (Identifiers.isValidId(name)) {
                String ownerCell = Objects.requireNonNullElse(header.findCell(cells, Column.ORGANIZATION), "");
                if (!ownerCell.isEmpty() && !ownerCell.equals(owner)) {
                    throw new IllegalArgumentException(
                            "name '" + name + "' contradicts organization " + InputErrors.quote(ownerCell));
                }
                name = Identifiers.getName(name);
            } else if (SUM_NAME.matcher(SheetTable.normalize(name)).matches()) {
                throw new IllegalArgumentException("'" + name
                        + "' is a sum, not a resource; delete the row, or write the name as ORGANIZATION:" + name);
            }
            requireName("name", name);
            refuseMisspelling("organization", requireName("organization", owner), organizationId);
            if (!owner.equals(organizationId)) {
                otherOrganizationIds.add(owner);
                otherRowCount++;
                return;
            }
            String product = requireOptionalName("product", header.findCell(cells, Column.PRODUCT));
            refuseMisspelling("product", Objects.requireNonNullElse(product, ""), Defaults.PRODUCT);
            String agents = header.findCell(cells, Column.AGENTS);
            String zones = header.findCell(cells, Column.ZONES);
            var row = new ResourceRow(
                    name,
                    parseCapacityKw(header, cells),
                    product,
                    requireOptionalName("zone", header.findCell(cells, Column.ZONE)),
                    agents == null ? null : parseNames("agent", agents),
                    zones == null ? null : parseNames("zone", zones),
                    parseMeterIds(name, Objects.requireNonNullElse(header.findCell(cells, Column.METER_IDS), "")));
            ResourceRow earlier = rows.putIfAbsent(name, row);
            if (earlier != null && !earlier.equals(row)) {
                throw new IllegalArgumentException("name '" + name + "' appears earlier with other values");
            }
        }

        /** An id in the name column takes precedence over the organization column. */
        private String resolveOwner(SheetHeader header, List<String> cells) {
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            return Identifiers.isValidId(name)
                    ? Identifiers.getOrganizationId(name)
                    : Objects.requireNonNullElse(header.findCell(cells, Column.ORGANIZATION), organizationId);
        }

        private long parseCapacityKw(SheetHeader header, List<String> cells) {
            int exponent = header.has(Column.CAPACITY_MW) ? MW_TO_KW_DIGITS : 0;
            return SheetNumbers.parseWhole("capacity", header.getCapacityCell(cells), decimalMark, exponent, "kW");
        }

        /** A near miss is a valid name, so it would skip the row, or make the resource count toward no round's total. */
        private static void refuseMisspelling(String column, String cell, String expected) {
            if (!cell.equals(expected) && SheetTable.normalize(cell).equals(SheetTable.normalize(expected))) {
                throw new IllegalArgumentException(column + " '" + cell + "' must be spelled " + expected);
            }
        }

        private static List<String> parseNames(String column, String cell) {
            List<String> names = Pattern.compile("[,;\\r\\n]")
                    .splitAsStream(cell)
                    .map(String::strip)
                    .filter(name -> !name.isEmpty())
                    .toList();
            for (String name : names) {
                if (name.contains(" ")) {
                    throw new IllegalArgumentException(column + " " + InputErrors.quote(name)
                            + " has a space; write one name without spaces, or separate several with ';'");
                }
                requireOptionalName(column, name);
            }
            return names;
        }

        private List<String> parseMeterIds(String name, String cell) {
            List<String> meterIds =
                    parseNames("meter", cell).stream().distinct().toList();
            for (String meterId : meterIds) {
                if (ROUNDED_NUMBER.matcher(meterId).matches()) {
                    throw new IllegalArgumentException("meter '" + meterId
                            + "' is a number that a spreadsheet has rounded; format the column as text");
                }
                String otherName = namesByMeterId.putIfAbsent(meterId, name);
                if (otherName != null && !otherName.equals(name)) {
                    throw new IllegalArgumentException(
                            "meter '" + meterId + "' appears earlier, for resource " + otherName);
                }
            }
            return meterIds;
        }

        private static @Nullable String requireOptionalName(String column, @Nullable String cell) {
            if (cell != null && PLACEHOLDER.matcher(cell).matches()) {
                throw new IllegalArgumentException(
                        column + " '" + cell + "' may stand for no value; leave the cell empty, or write a name");
            }
            return cell == null || cell.isEmpty() ? cell : requireName(column, cell);
        }

        private static String requireName(String column, String cell) {
            if (!Identifiers.isValidName(cell)) {
                throw new IllegalArgumentException(
                        column + " " + InputErrors.quote(cell) + " does not match [A-Za-z0-9._-]{1,64}");
            }
            return cell;
        }
    }
}
