package dev.troth.cli.relay;

import dev.troth.node.deployment.ConfigFiles;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A relay's stored cursor, with the name of the feed that it belongs to. It excludes other relays until it is closed. */
final class CursorFile implements AutoCloseable {
    private final Path file;
    private final String feedName;
    private final FileChannel lockChannel;

    /** {@code feedName} is an organization's or a resource's id. */
    CursorFile(Path file, String feedName) throws IOException {
        this.file = file;
        this.feedName = feedName;
        lockChannel = FileChannel.open(Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock()) {
            lockChannel.close();
            throw InputErrors.create("another relay is using --cursor-file " + file);
        }
    }

    /** Returns an empty cursor if the file does not exist. */
    String readCursor() {
        if (Files.notExists(file)) {
            return "";
        }
        List<String> lines = ConfigFiles.read(file).lines().toList();
        if (lines.size() != 2) {
            throw InputErrors.create(
                    "--cursor-file " + file + " is not a relay's; delete it to post the feed from its start");
        } else if (!lines.getFirst().equals(feedName)) {
            throw InputErrors.create("--cursor-file " + file + " belongs to the feed of "
                    + InputErrors.quote(lines.getFirst()) + ", and would skip entries of " + feedName);
        }
        return lines.getLast();
    }

    void writeCursor(String cursor) {
        ConfigFiles.writePublic(file, feedName + "\n" + cursor + "\n");
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private boolean tryLock() throws IOException {
        try {
            return lockChannel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
