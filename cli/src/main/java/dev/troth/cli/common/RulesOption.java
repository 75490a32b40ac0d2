package dev.troth.cli.common;

import static java.util.Objects.requireNonNullElse;

import dev.troth.core.rules.Rules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The rules version of a new federation. */
public final class RulesOption {
    @Option(
            names = "--rules-version",
            paramLabel = "VERSION",
            converter = Converter.class,
            description = "The rules version that a new federation starts with. Default: the newest.")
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

    public Rules getRules() {
        return requireNonNullElse(rules, Rules.NEWEST);
    }
}
