package dev.troth.cli.resource;

import dev.troth.cli.resource.SheetHeader.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes a number with a prefix or a suffix, or in an ignored column, that a comma may have split. Valid files have such
 * pairs of cells too, as in "250,100 Main St", so the other rows decide.
 */
final class SheetSplits {
    private static final String PREFIX = "[-+~<>\\p{Sc}]? ?";
    /** Excludes more digits, and the rest of a date or a time. */
    private static final String NUMBER_END = "(?![./:]?[0-9]|-\\w+-)";

    private static final Pattern GROUPED_NUMBER =
            Pattern.compile(PREFIX + "[1-9][0-9]{0,2},[0-9]{3}(\\.[0-9]+)?" + NUMBER_END);
    private static final Pattern DECIMAL_NUMBER =
            Pattern.compile("(?i)" + PREFIX + "[0-9]+,[0-9]{1,3}" + NUMBER_END + "($|\\P{L}|[kmg]?(w|va)|h\\b)");
    private static final Pattern NUMBER_IN_KW = Pattern.compile("(?i)[0-9]+ *kw");
    /** An energy, a share, a voltage, a duration or a street address. Omits "min", which also abbreviates "minimum". */
    private static final Pattern NON_POWER_VALUE =
            Pattern.compile("(?i:[0-9.]+ *([kmg]?wh|%|(k?v|h|hrs?|hours?|minutes)$))"
                    + "|[0-9]+ (\\p{Lu}\\p{Ll}{2,} ){1,3}(St|Street|Rd|Road|Ave|Avenue|Blvd|Lane|Drive|Way)\\b");

    private static final Pattern NUMBER_WITH_NON_POWER_WORD =
            Pattern.compile("(?i)[0-9]+[ -](?![kmg](w|va)|(w|va)\\b|watt|kilo|mega|giga)\\p{L}");
    private static final Pattern DECIMAL_POINT_NUMBER = Pattern.compile("[0-9]+\\.[0-9]{1,2}");
    private static final Pattern YEAR_TITLE = Pattern.compile("year|(year)?(built|installed|commissioned)|since");
    private static final Pattern YEAR = Pattern.compile("(19|20)[0-9]{2}");
    private static final Pattern ZERO_PADDED_GROUP = Pattern.compile("0[0-9]{2}");

    private final SheetHeader header;
    private final List<List<String>> dataRows;
    private final Map<Integer, Boolean> uniformityByIndex = new HashMap<>();
    private final Map<Integer, Boolean> ungroupedPairByIndex = new HashMap<>();
    private final Map<Integer, Boolean> decimalPointByIndex = new HashMap<>();

    SheetSplits(SheetHeader header, List<List<String>> dataRows) {
        this.header = header;
        this.dataRows = dataRows;
    }

    /** Returns whether the comma after cell {@code index} could be a thousands separator. */
    boolean mayBeGrouped(List<String> cells, int index) {
        return matchesPair(GROUPED_NUMBER, cells, index) && (isZeroPadded(cells, index) || !hasOtherUnit(cells, index));
    }

    /** Returns whether the comma after cell {@code index} could be a decimal mark. */
    boolean mayBeDecimal(List<String> cells, int index) {
        boolean isWholeNumberColumn = index == header.getCapacityIndex() && header.has(Column.CAPACITY_KW);
        return matchesPair(DECIMAL_NUMBER, cells, index)
                && !hasOtherUnit(cells, index)
                && !isYear(cells, index)
                && (!isWholeNumberColumn
                        || NUMBER_IN_KW.matcher(cells.get(index + 1)).lookingAt());
    }

    /** Returns whether the file shows that cell {@code index + 1} of {@code cells} belongs to its column. */
    boolean areSeparateCells(List<String> cells, int index) {
        if (!uniformityByIndex.computeIfAbsent(index, this::areLaterColumnsUniform)) {
            return false;
        }
        if (mayBeGrouped(cells, index)) {
            return !isZeroPadded(cells, index) && ungroupedPairByIndex.computeIfAbsent(index, this::hasUngroupedPair);
        }
        // Any two adjacent integers have the form of a decimal number, so no row could show more.
        if (index != header.getCapacityIndex()) {
            return true;
        }
        return NUMBER_WITH_NON_POWER_WORD.matcher(cells.get(index + 1)).lookingAt()
                && decimalPointByIndex.computeIfAbsent(index, this::hasDecimalPointPair);
    }

    /** A split shifts the later cells of its row, so that a column mixes numbers and text. */
    private boolean areLaterColumnsUniform(int index) {
        return dataRows.stream().allMatch(cells -> cells.size() > index + 1)
                && IntStream.rangeClosed(index + 1, Math.max(index + 1, header.getLastKnownIndex()))
                        .allMatch(this::isUniformColumn);
    }

    private boolean isUniformColumn(int index) {
        long kindCount = dataRows.stream()
                .filter(cells -> index < cells.size() && !cells.get(index).isEmpty())
                .map(cells -> Character.isDigit(cells.get(index).charAt(0)))
                .distinct()
                .count();
        return kindCount <= 1;
    }

    private boolean hasUngroupedPair(int index) {
        return dataRows.stream().allMatch(cells -> cells.size() >= header.countTitledColumns())
                && dataRows.stream()
                        .anyMatch(
                                cells -> !cells.get(index + 1).isEmpty() && !matchesPair(GROUPED_NUMBER, cells, index));
    }

    private boolean hasDecimalPointPair(int index) {
        return dataRows.stream()
                .anyMatch(
                        cells -> DECIMAL_POINT_NUMBER.matcher(cells.get(index)).matches()
                                && !cells.get(index + 1).isEmpty());
    }

    private boolean isYear(List<String> cells, int index) {
        return YEAR.matcher(cells.get(index)).matches()
                && YEAR_TITLE.matcher(header.getNormalizedTitle(index)).matches();
    }

    private boolean hasOtherUnit(List<String> cells, int index) {
        return index == header.getCapacityIndex()
                && NON_POWER_VALUE.matcher(cells.get(index + 1)).lookingAt();
    }

    private static boolean isZeroPadded(List<String> cells, int index) {
        return ZERO_PADDED_GROUP.matcher(cells.get(index + 1)).lookingAt();
    }

    private static boolean matchesPair(Pattern pattern, List<String> cells, int index) {
        return pattern.matcher(cells.get(index) + "," + cells.get(index + 1)).lookingAt();
    }
}
