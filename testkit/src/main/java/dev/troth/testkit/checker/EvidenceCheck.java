package dev.troth.testkit.checker;

import dev.troth.checker.CheckReport;
import dev.troth.checker.evidence.Evidence;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Consumer;

/** Runs the history checker on exported files. */
public final class EvidenceCheck {
    private EvidenceCheck() {}

    /** Returns the checker's fields of a benchmark's report. {@code progress} receives the examples of violations. */
    public static JsonObject checkEvidence(Evidence evidence, boolean replay, Consumer<String> progress)
            throws IOException {
        long startNanos = System.nanoTime();
        CheckReport check = evidence.check(checker -> replay ? checker.withReplay(LogReplay::new) : checker);
        progress.accept(check.toString());
        return new JsonObject()
                .put("checked_pledges", check.pledgeCount())
                .put("checked_blocks", check.blockCount())
                .put("checked_receipts", check.receiptCount())
                .put("max_retained_pledges", check.maxRetainedPledgeCount())
                .put("replayed", replay)
                .put("check_s", Math.round((System.nanoTime() - startNanos) / 1e8) / 10.0)
                .put("correct", check.isCorrect())
                .put(
                        "violations",
                        new JsonArray(check.violationCounts().keySet().stream()
                                .map(failed -> failed.name().toLowerCase(Locale.ROOT))
                                .toList()));
    }
}
