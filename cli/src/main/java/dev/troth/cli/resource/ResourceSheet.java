package dev.troth.cli.resource;

import dev.troth.cli.common.Text;
import dev.troth.cli.resource.SheetHeader.Column;
import dev.troth.core.validation.Defaults;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One organization's resources in a CSV file as a spreadsheet saves it. A file with any invalid row is refused whole.
 *
 * @param notes what was left out, for the operator to check
 */
record ResourceSheet(List<ResourceRow> rows, List<String> notes) {
    private static final int MAX_REPORTED_ERROR_COUNT = 10;
    private static final int MW_TO_KW_DIGITS = 3;
    private static final Pattern SUM_NAME = Pattern.compile(
            "(sub|sous|grand)?total[set]?|(sub|eind)?totaal|(del|total)?sum(ma)?|(zwischen|gesamt)?summe"
                    + "|gesamt(ergebnis)?|insgesamt|razem|celkem|toplam");
    /** Words for a sum that are also names of sites. */
    private static final Pattern AMBIGUOUS_SUM_NAME = Pattern.compile("somm[ae]|s[ou]ma|all|overall|total[km]w");
    /** Also matches what is no valid capacity: a fraction of a kW, groups of two digits, and a number with a unit or a note. */
    private static final Pattern SPLIT_CAPACITY =
            Pattern.compile("(?i)\\+?(([1-9][0-9]{0,2}|[1-9][0-9]?(,[0-9]{2})+),[0-9]{3}(\\.[0-9]+)?"
                    + "( ?([km]w(?!h)[a-z]*|w))?( ?[*(][^,]*)?|[0-9]+,[0-9]+ ?[km]?w)(,|$)");

    private static final Pattern POWER_TITLE = Pattern.compile("\\D*([kmg]w|watt)\\D*");
    private static final String SECOND_HEADER_ERROR =
            "is a header with other columns or another unit than the first; import each table separately";

    static ResourceSheet read(Path file, String organizationId, @Nullable Character decimalMark) {
        try {
            // Bytes that are not UTF-8 are harmless in an ignored cell, and make any other cell invalid.
            String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
            return parse(file.toString(), text, organizationId, decimalMark);
        } catch (IOException e) {
            throw InputErrors.createUnreadable(file, e);
        }
    }

    static ResourceSheet parse(String fileName, String text, String organizationId, @Nullable Character decimalMark) {
        SheetTable table = SheetTable.parse(fileName, text.replace("\uFEFF", ""));
        boolean hasUndecodedBytes = text.contains("\uFFFD") || text.contains("\0");
        return new RowParser(fileName, organizationId, decimalMark).parseTable(table, hasUndecodedBytes);
    }

    /** Returns the message for a file that is refused whole. */
    static String describeErrors(String fileName, List<String> errors) {
        return "nothing was imported from " + fileName + "; invalid rows: " + errors.size()
                + errors.stream()
                        .limit(MAX_REPORTED_ERROR_COUNT)
                        .map(error -> "\n  " + Text.sanitize(error))
                        .collect(Collectors.joining());
    }

    private static final class RowParser {
        private final String fileName;
        private final String organizationId;
        private final @Nullable Character decimalMark;
        private final Map<String, ResourceRow> rows = new LinkedHashMap<>();
        private final List<String> errors = new ArrayList<>();
        private final Set<String> otherOrganizationIds = new LinkedHashSet<>();
        private final BitSet ungroupedColumns = new BitSet();
        private final List<String> adjacentNumbers = new ArrayList<>();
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
            for (int index = 0; index <= header.getCapacityIndex(); index++) {
                ungroupedColumns.set(index, table.isUngroupedColumn(index, header.countTitledColumns()));
            }
            for (int index = 0; index < table.rowsAboveHeader().size(); index++) {
                if (looksLikeResource(header, table.rowsAboveHeader().get(index))) {
                    errors.add("row " + (index + 1)
                            + ": has a name and a capacity, but is above the header; move or delete it");
                }
            }
            var splits = new SheetSplits(header, table.listDataRows());
            for (int index = 0; index < table.rows().size(); index++) {
                try {
                    parseRow(header, splits, table.rows().get(index));
                    refuseSumOfAdjacentRows(header, table.rows(), index);
                } catch (IllegalArgumentException e) {
                    errors.add("row " + (table.rowsAboveHeader().size() + index + 2) + ": " + e.getMessage());
                }
            }
            if (!errors.isEmpty()) {
                throw new IllegalArgumentException(describeErrors(fileName, errors)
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
            if (!adjacentNumbers.isEmpty()) {
                notes.add("read numbers such as " + InputErrors.quote(adjacentNumbers.getFirst())
                        + " as two cells, because the file has no thousands separators");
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

        private void refuseSumOfAdjacentRows(SheetHeader header, List<SheetTable.Row> tableRows, int index) {
            String name =
                    Objects.requireNonNull(header.findCell(tableRows.get(index).cells(), Column.NAME));
            if (!AMBIGUOUS_SUM_NAME.matcher(SheetHeader.normalize(name)).matches()) {
                return;
            }
            BigDecimal capacity = readCapacityOrZero(header, tableRows.get(index));
            for (List<SheetTable.Row> adjacentRows :
                    List.of(tableRows.subList(0, index).reversed(), tableRows.subList(index + 1, tableRows.size()))) {
                BigDecimal sum = BigDecimal.ZERO;
                for (SheetTable.Row row : adjacentRows) {
                    sum = sum.add(readCapacityOrZero(header, row));
                    if (sum.signum() > 0 && sum.compareTo(capacity) == 0) {
                        throw new IllegalArgumentException(
                                "'" + name + "' is a sum of the adjacent rows; delete the row,"
                                        + " or write the name as ORGANIZATION:" + name + " if it is a resource");
                    }
                }
            }
        }

        private BigDecimal readCapacityOrZero(SheetHeader header, SheetTable.Row row) {
            List<BigDecimal> readings = SheetNumbers.listReadings(header.getCapacityCell(row.cells()), decimalMark);
            return readings.isEmpty() ? BigDecimal.ZERO : readings.getFirst();
        }

        private void parseRow(SheetHeader header, SheetSplits splits, SheetTable.Row tableRow) {
            long resourceLineCount = tableRow.unquotedRows().stream()
                    .filter(line -> looksLikeResource(header, line))
                    .count();
            if (resourceLineCount > 1) {
                throw new IllegalArgumentException("has a quote that joins " + resourceLineCount
                        + " lines with a name and a capacity into one row; remove the quotes");
            }
            List<String> cells = tableRow.cells();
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
                    .matcher(SheetHeader.normalize(header.getCapacityCell(cells)))
                    .matches()) {
                throw new IllegalArgumentException(SECOND_HEADER_ERROR);
            }
            header.requireAligned(cells);
            tableRow.digitCommaIndexes().forEach(index -> refuseSplitNumber(header, splits, cells, index));
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            String owner = resolveOwner(header, cells);
            if (Identifiers.isValidId(name)) {
                String ownerCell = Objects.requireNonNullElse(header.findCell(cells, Column.ORGANIZATION), "");
                if (!ownerCell.isEmpty() && !ownerCell.equals(owner)) {
                    throw new IllegalArgumentException(
                            "name '" + name + "' contradicts organization " + InputErrors.quote(ownerCell));
                }
                name = Identifiers.getName(name);
            }
            if (SUM_NAME.matcher(SheetHeader.normalize(name)).matches()) {
                throw new IllegalArgumentException("'" + name + "' is a sum, not a resource; delete the row");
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
            var row = new ResourceRow(
                    name,
                    parseCapacityKw(header, cells),
                    product,
                    requireOptionalName("zone", header.findCell(cells, Column.ZONE)),
                    agents == null ? null : parseAgents(agents));
            ResourceRow earlier = rows.putIfAbsent(name, row);
            if (earlier != null && !earlier.equals(row)) {
                throw new IllegalArgumentException("name '" + name + "' appears earlier with other values");
            }
        }

        /** A row may omit its last cells, so one whose number was split at a comma can still fit the header. */
        private void refuseSplitNumber(SheetHeader header, SheetSplits splits, List<String> cells, int index) {
            if (header.isColumnAfter(Column.ORGANIZATION, index)
                    && organizationId.equals(header.findCell(cells, Column.ORGANIZATION))) {
                return; // A split would have shifted the organization out of its column.
            }
            List<String> joined = new ArrayList<>(cells);
            String number = cells.get(index) + "," + joined.remove(index + 1);
            joined.set(index, number);
            boolean mayHaveShiftedOwner = !mayBeOwnResource(header, cells)
                    && cells.subList(index, cells.size()).contains(organizationId);
            boolean mayBeSplitCapacity = index == header.getCapacityIndex()
                    && (mayBeOwnResource(header, joined) || mayHaveShiftedOwner)
                    && SPLIT_CAPACITY
                            .matcher(String.join(",", cells.subList(index, cells.size())))
                            .lookingAt();
            if (index > header.getCapacityIndex()
                    || !(mayBeSplitCapacity || isValidRow(header, joined, number, decimalMark))) {
                if ((mayBeOwnResource(header, joined) || mayHaveShiftedOwner)
                        && !header.hasSameKnownCells(cells, joined)
                        && (index >= header.getCapacityIndex() || hasValidCapacity(header, joined, decimalMark))) {
                    requireSeparateCells(splits, cells, index, mayHaveShiftedOwner && mayBeOwnResource(header, joined));
                }
                return;
            }
            // Without thousands separators, the comma can only be a decimal mark.
            boolean isUngrouped = ungroupedColumns.get(index);
            if (isUngrouped && (Objects.equals(decimalMark, '.') || !isValidRow(header, joined, number, ','))) {
                adjacentNumbers.add(number);
                return;
            }
            boolean isDecimalOnly = isUngrouped
                    || (!mayBeSplitCapacity
                            && SheetNumbers.listReadings(number, '.').isEmpty());
            throw createSplitError(number, isDecimalOnly);
        }

        private void requireSeparateCells(SheetSplits splits, List<String> cells, int index, boolean changesOwner) {
            boolean mayBeGrouped = splits.mayBeGrouped(cells, index);
            boolean mayBeDecimal = !Objects.equals(decimalMark, '.') && splits.mayBeDecimal(cells, index);
            if (!mayBeGrouped && !mayBeDecimal) {
                return;
            }
            String number = cells.get(index) + "," + cells.get(index + 1);
            if (changesOwner || (mayBeDecimal && decimalMark != null) || !splits.areSeparateCells(cells, index)) {
                throw createSplitError(number, !mayBeGrouped);
            }
            adjacentNumbers.add(number);
        }

        private IllegalArgumentException createSplitError(String number, boolean isDecimalOnly) {
            return new IllegalArgumentException(InputErrors.quote(number)
                    + " could be one number or two cells; quote the number or the cells, separate cells with ';',"
                    + " or make the capacity the last column"
                    + (decimalMark == null && isDecimalOnly
                            ? "; if the file has no decimal comma, pass --decimal-mark '.'"
                            : ""));
        }

        private boolean isValidRow(
                SheetHeader header, List<String> cells, String joinedNumber, @Nullable Character mark) {
            return !SheetNumbers.listReadings(joinedNumber, mark).isEmpty()
                    && mayBeOwnResource(header, cells)
                    && hasValidCapacity(header, cells, mark);
        }

        private static boolean hasValidCapacity(SheetHeader header, List<String> cells, @Nullable Character mark) {
            return SheetNumbers.listReadings(header.getCapacityCell(cells), mark).stream()
                    .anyMatch(capacity -> capacity.scale() <= (header.has(Column.CAPACITY_MW) ? MW_TO_KW_DIGITS : 0));
        }

        /** An id in the name column takes precedence over the organization column. */
        private String resolveOwner(SheetHeader header, List<String> cells) {
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            return Identifiers.isValidId(name)
                    ? Identifiers.getOrganizationId(name)
                    : Objects.requireNonNullElse(header.findCell(cells, Column.ORGANIZATION), organizationId);
        }

        private boolean mayBeOwnResource(SheetHeader header, List<String> cells) {
            String owner = header.findCell(cells, Column.ORGANIZATION);
            String name = Objects.requireNonNull(header.findCell(cells, Column.NAME));
            return (owner == null || resolveOwner(header, cells).equals(organizationId))
                    && !name.isEmpty()
                    && Stream.of(Column.NAME, Column.PRODUCT, Column.ZONE)
                            .noneMatch(column -> Objects.requireNonNullElse(header.findCell(cells, column), "")
                                    .contains(","));
        }

        private long parseCapacityKw(SheetHeader header, List<String> cells) {
            boolean inMw = header.has(Column.CAPACITY_MW);
            String cell = header.getCapacityCell(cells);
            try {
                return SheetNumbers.parse(cell, decimalMark)
                        .movePointRight(inMw ? MW_TO_KW_DIGITS : 0)
                        .longValueExact();
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("capacity " + InputErrors.quote(cell) + " " + e.getMessage(), e);
            } catch (ArithmeticException e) {
                throw new IllegalArgumentException(
                        "capacity " + InputErrors.quote(cell) + " is not a whole number of kW that fits 64 bits", e);
            }
        }

        /** A near miss is a valid name, so it would skip the row, or make the resource count toward no round's total. */
        private static void refuseMisspelling(String column, String cell, String expected) {
            if (!cell.equals(expected) && SheetHeader.normalize(cell).equals(SheetHeader.normalize(expected))) {
                throw new IllegalArgumentException(column + " '" + cell + "' must be spelled " + expected);
            }
        }

        private static List<String> parseAgents(String cell) {
            List<String> agents = Pattern.compile("[,;\\r\\n]")
                    .splitAsStream(cell)
                    .map(String::strip)
                    .filter(agent -> !agent.isEmpty())
                    .toList();
            for (String agent : agents) {
                if (agent.contains(" ")) {
                    throw new IllegalArgumentException("agent " + InputErrors.quote(agent)
                            + " has a space; write one name without spaces, or separate several with ';'");
                }
                requireName("agent", agent);
            }
            return agents;
        }

        private static @Nullable String requireOptionalName(String column, @Nullable String cell) {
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
