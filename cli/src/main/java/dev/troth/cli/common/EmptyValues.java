package dev.troth.cli.common;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** Refuses option values that would be read as absent, and so would select the option's default. */
public final class EmptyValues {
    private EmptyValues() {}

    /** Picocli parses a value of only separators as an empty list. */
    public static void requireListItems(ParseResult parsed) {
        for (OptionSpec option : parsed.matchedOptions()) {
            for (String value : option.originalStringValues()) {
                if (!option.splitRegex().isEmpty() && value.split(option.splitRegex(), 0).length == 0) {
                    throw new ParameterException(
                            parsed.commandSpec().commandLine(), option.longestName() + "='" + value + "' has no items");
                }
            }
        }
        parsed.subcommands().forEach(EmptyValues::requireListItems);
    }

    public static final class NonEmptyNameConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (text.isEmpty()) {
                throw new TypeConversionException("expected a name; got ''");
            }
            return text;
        }
    }

    public static final class PositiveDurationConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            Duration duration = Durations.parse(text);
            if (duration.toMillis() < 1) {
                throw new TypeConversionException("expected at least 1ms; got '" + text + "'");
            }
            return duration;
        }
    }
}
