package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFilesTest {
    private static final int OTHER_ID = 54_321;

    @TempDir
    private Path directory;

    @Test
    void writesThroughAChainOfSymbolicLinksWhetherOrNotTheTargetExists() throws IOException {
        Files.createSymbolicLink(directory.resolve("current"), Path.of("target"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("current"));

        ConfigFiles.writePublic(link, "first");
        ConfigFiles.writePublic(link, "second");

        assertThat(link).isSymbolicLink();
        assertThat(directory.resolve("target")).hasContent("second");
    }

    @Test
    void refusesALoopOfSymbolicLinks() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("link"));

        assertThatThrownBy(() -> ConfigFiles.writePublic(link, "text")).hasMessageContaining("symbolic links");
    }

    @Test
    void keepsTheOwnerGroupAndModeOfAReplacedFile() throws IOException {
        Path file = createFile("rw-rw----");
        Map<String, Object> expected = readAccess(file);

        ConfigFiles.writePublic(file, "new");
        assertThat(readAccess(file)).isEqualTo(expected);
        ConfigFiles.writePrivate(file, "new");
        assertThat(readAccess(file)).isEqualTo(expected);
        assertThat(file).hasContent("new");
    }

    @Test
    void givesANewKeyTheAccessOfItsTemplate() throws IOException {
        Path template = createFile("r--r-----");

        ConfigFiles.writePrivateLike(directory.resolve("key"), "secret", template);

        assertThat(readAccess(directory.resolve("key"))).isEqualTo(readAccess(template));
    }

    @Test
    void neverLetsOtherUsersReadASecret() throws IOException {
        Path file = createFile("rw-r--r--");

        ConfigFiles.writePrivate(file, "secret");

        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
    }

    @Test
    void refusesATrustFileThatHasAnotherHardLink() throws IOException {
        Path file = createFile("rw-r--r--");
        ConfigFiles.requireSingleLink(file);
        Files.createLink(directory.resolve("other"), file);

        assertThatThrownBy(() -> ConfigFiles.requireSingleLink(file)).hasMessageContaining("2 hard links");
    }

    /** The file belongs to another user if the test runs as root. */
    private Path createFile(String mode) throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "the previous content");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
        if (FileOwnership.isRootProcess()) {
            Files.setAttribute(file, "unix:uid", OTHER_ID);
            Files.setAttribute(file, "unix:gid", OTHER_ID);
        }
        return file;
    }

    private static Map<String, Object> readAccess(Path file) throws IOException {
        return Files.readAttributes(file, "unix:uid,gid,mode");
    }
}
