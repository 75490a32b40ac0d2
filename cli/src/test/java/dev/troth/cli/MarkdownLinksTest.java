package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkdownLinksTest {
    @Test
    void reportsOnlyMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("b.md"), "## Leave, or `retire`\n```sh\n# comment [x](code.md)\n```\n");
        Files.writeString(directory.resolve("a.md"), """
                # Title
                [1](b.md) [2](b.md#leave-or-retire) [3](#title) [4](https://example.org/c.md)
                [5](c.md) [6](b.md#comment) [7](#leave-or-retire)
                """);

        assertThat(MarkdownLinks.findBrokenLinks(directory))
                .containsExactly("a.md: c.md", "a.md: b.md#comment", "a.md: #leave-or-retire");
    }
}
