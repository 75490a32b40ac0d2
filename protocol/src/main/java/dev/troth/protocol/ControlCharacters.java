package dev.troth.protocol;

import static java.util.stream.Collectors.joining;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps another organization's text from driving the terminal that shows it. */
public final class ControlCharacters {
    /** Control and format characters, except tabs and line breaks. A lone carriage return would overwrite its line. */
    private static final Pattern ESCAPED = Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\\t\\n\\r]]|\\r(?!\\n)");

    private ControlCharacters() {}

    /** Writes each such character as a JSON escape, so a JSON text keeps its value. */
    public static String escape(String text) {
        return ESCAPED.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(match.group()
                        .chars()
                        .mapToObj(codeUnit -> "\\u%04X".formatted(codeUnit))
                        .collect(joining())));
    }
}
