package dev.troth.cli.common;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats power and energy exactly. Units are case-sensitive: mW and MW differ by nine orders. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?([kMG])(Wh?)");
    private static final int DIGITS_PER_PREFIX = 3;
    private static final long KW_PER_MW = 1000;

    private Quantities() {}

    /** For an option whose value is a power in kW. */
    public static final class PowerConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parsePowerKw(text);
        }
    }

    /** For an option whose 0 the API would read as absent. */
    public static final class PositivePowerConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parsePositivePowerKw(text);
        }
    }

    public static long parsePositivePowerKw(String text) {
        long kw = parsePowerKw(text);
        if (kw == 0) {
            throw new TypeConversionException("expected a power of at least 1kW; got '" + text + "'");
        }
        return kw;
    }

    public static long parsePowerKw(String text) {
        return parse(text, "W", "a power with the unit kW, MW or GW, such as 800MW or 0.8GW");
    }

    public static long parseEnergyKwh(String text) {
        return parse(text, "Wh", "an energy with the unit kWh, MWh or GWh, such as 80MWh");
    }

    public static String formatPower(long kw) {
        return kw != 0 && kw < KW_PER_MW
                ? kw + " kW"
                : BigDecimal.valueOf(kw, DIGITS_PER_PREFIX).stripTrailingZeros().toPlainString() + " MW";
    }

    private static long parse(String text, String baseUnit, String expected) {
        Matcher matcher = QUANTITY.matcher(text);
        if (!matcher.matches() || !matcher.group(3).equals(baseUnit)) {
            throw new TypeConversionException("expected " + expected + "; got '" + text + "'");
        }
        if (matcher.group(2).equals("k") && matcher.group(1).matches("[1-9][0-9]{0,2}\\.000")) {
            throw new TypeConversionException(
                    "expected no thousands separator and no fraction of a k" + baseUnit + "; got '" + text + "'");
        }
        BigDecimal value =
                new BigDecimal(matcher.group(1)).movePointRight(DIGITS_PER_PREFIX * "kMG".indexOf(matcher.group(2)));
        try {
            return value.longValueExact();
        } catch (ArithmeticException e) {
            throw new TypeConversionException(
                    "expected a whole number of k" + baseUnit + " up to " + Long.MAX_VALUE + "; got '" + text + "'");
        }
    }
}
