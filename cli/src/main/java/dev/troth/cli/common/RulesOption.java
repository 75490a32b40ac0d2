package dev.troth.cli.common;

import dev.troth.core.rules.Rules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The rules version of a new federation. */
public final class RulesOption {
    private static final String VARIABLE = "TROTH_RULES_VERSION";

    @Option(
            names = "--rules-version",
            paramLabel = "VERSION",
            converter = Converter.class,
            description = "The rules version that a new federation starts with. Default: $" + VARIABLE + ", or 5.")
    @Nullable
    Rules rules;

    /** Parses a version number. */
    public static final class Converter implements ITypeConverter<Rules> {
        @Override
        public Rules convert(String text) {
            for (Rules rules : Rules.values()) {
                if (text.equals(Integer.toString(rules.getVersion()))) {
                    return rules;
                }
            }
            throw new TypeConversionException(
                    "\"" + text + "\" is not a rules version; this release has 1 to " + Rules.NEWEST.getVersion());
        }
    }

    /** Returns null unless the option was given. */
    public @Nullable Rules findRules() {
        return rules;
    }

    /** The variable is no default value of the option, because only the option contradicts an existing cluster. */
    public Rules getRules() {
        if (rules != null) {
            return rules;
        }
        String text = System.getenv(VARIABLE);
        try {
            return text == null || text.isEmpty() ? Rules.DEFAULT : new Converter().convert(text);
        } catch (TypeConversionException exception) {
            throw new IllegalArgumentException(VARIABLE + ": " + exception.getMessage(), exception);
        }
    }
}
