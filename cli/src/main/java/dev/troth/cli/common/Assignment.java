package dev.troth.cli.common;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value of a repeatable {@code KEY=VALUE} option. As a map, the option would keep only the last value of a key. */
public record Assignment(String key, String value) {
    public static final class Converter implements ITypeConverter<Assignment> {
        @Override
        public Assignment convert(String text) {
            String[] parts = text.split("=", 2);
            if (parts.length != 2) {
                throw new TypeConversionException("expected KEY=VALUE; got '" + text + "'");
            }
            return new Assignment(parts[0], parts[1]);
        }
    }
}
