package dev.troth.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts violations from any thread, and keeps the first few of each check. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_CHECK = 10;

    private final Map<Check, Long> counts = new EnumMap<>(Check.class);
    private final List<Violation> examples = new ArrayList<>();

    @FormatMethod
    synchronized void add(Check check, String format, @Nullable Object... arguments) {
        if (counts.merge(check, 1L, Long::sum) <= MAX_EXAMPLES_PER_CHECK) {
            examples.add(new Violation(check, String.format(Locale.ROOT, format, arguments)));
        }
    }

    synchronized Map<Check, Long> getCounts() {
        return new EnumMap<>(counts);
    }

    synchronized List<Violation> getExamples() {
        return examples.stream().sorted(Comparator.comparing(Violation::check)).toList();
    }
}
