package dev.troth.audit;

import java.io.IOException;

/** Writes the fixtures below the working directory, for {@code testkit/planted-bugs/run}. */
final class FixtureWriter {
    private FixtureWriter() {}

    public static void main(String[] arguments) throws IOException {
        Fixtures.writeMissingFixtures();
    }
}
