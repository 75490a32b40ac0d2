package dev.troth.cli.sheet;

import dev.troth.protocol.json.InputErrors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a non-negative number as a spreadsheet displays it in any locale, and refuses to guess. */
public final class SheetNumbers {
    private static final Pattern POINT_FORM = compileForm("\\.", ",");
    private static final Pattern COMMA_FORM = compileForm(",", "\\.");

    /** Nobody types this many decimals of a kW. */
    private static final int MIN_RESIDUE_SCALE = 7;

    /** The precision of a 32-bit float. */
    private static final BigDecimal MAX_RELATIVE_RESIDUE = new BigDecimal("1.2e-7");

    private SheetNumbers() {}

    /** Scientific notation is refused: a spreadsheet rounds the digits when it saves a number that way. */
    private static Pattern compileForm(String decimalMark, String groupMark) {
        return Pattern.compile("\\+?([0-9]+|[1-9][0-9]{0,2}(?:[" + groupMark + "\\h'\u2019][0-9]{3})+)(?:" + decimalMark
                + "([0-9]+))?");
    }

    public static List<BigDecimal> listReadings(String text, @Nullable Character decimalMark) {
        return Stream.of('.', ',')
                .filter(mark -> decimalMark == null || mark.equals(decimalMark))
                .map(mark -> (mark == '.' ? POINT_FORM : COMMA_FORM).matcher(text))
                .filter(Matcher::matches)
                .map(form -> new BigDecimal(form.group(1).replaceAll("[^0-9]", "") + "."
                                + Objects.requireNonNullElse(form.group(2), "0"))
                        .stripTrailingZeros())
                .distinct()
                .toList();
    }

    /**
     * Returns the cell's number times 10 to the power of {@code exponent}, which must be a whole number of {@code unit}.
     *
     * @throws IllegalArgumentException with a message that starts with {@code column} and the cell
     */
    public static long parseWhole(
            String column, String cell, @Nullable Character decimalMark, int exponent, String unit) {
        try {
            return removeFloatResidue(parse(cell, decimalMark).movePointRight(exponent))
                    .longValueExact();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(column + " " + InputErrors.quote(cell) + " " + e.getMessage(), e);
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    column + " " + InputErrors.quote(cell) + " is not a whole number of " + unit + " that fits 64 bits",
                    e);
        }
    }

    /** Rounds {@code kw} if only binary floating point keeps it from a whole number, as in 1200.0000000000002. */
    private static BigDecimal removeFloatResidue(BigDecimal kw) {
        BigDecimal rounded = kw.setScale(0, RoundingMode.HALF_EVEN);
        boolean isResidue = kw.scale() >= MIN_RESIDUE_SCALE
                && kw.subtract(rounded).abs().compareTo(rounded.multiply(MAX_RELATIVE_RESIDUE)) <= 0;
        return isResidue ? rounded : kw;
    }

    /** @throws IllegalArgumentException if {@code text} has no reading, or has two and {@code decimalMark} is null */
    private static BigDecimal parse(String text, @Nullable Character decimalMark) {
        List<BigDecimal> readings = listReadings(text, decimalMark);
        if (readings.isEmpty()) {
            throw new IllegalArgumentException(
                    "is not a non-negative number in plain notation, without a unit or an exponent"
                            + (decimalMark == null ? "" : " with --decimal-mark '" + decimalMark + "'"));
        }
        if (readings.size() > 1) {
            throw new IllegalArgumentException("could be %s or %s; give --decimal-mark '.' or --decimal-mark ','"
                    .formatted(
                            readings.getFirst().toPlainString(),
                            readings.getLast().toPlainString()));
        }
        return readings.getFirst();
    }
}
