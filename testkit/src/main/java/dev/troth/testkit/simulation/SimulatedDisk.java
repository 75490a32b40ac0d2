package dev.troth.testkit.simulation;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;

/** A process's handle on a directory. {@code beforeMutation} runs before each change, and may kill the process. */
record SimulatedDisk(
        SimulatedStorage storage, String directoryName, SimulatedDirectory directory, Runnable beforeMutation)
        implements Disk {
    @Override
    public DiskFile open(String name) {
        if (!directory.hasFile(name)) {
            beforeMutation.run();
            storage.requireFreeSpace();
            directory.create(name);
        }
        return new OpenFile(directory.getFile(name));
    }

    @Override
    public DiskFile openUncached(String name) {
        return new OpenFile(directory.getFile(name).getDeviceView());
    }

    @Override
    public List<String> listFiles() {
        return directory.listFiles();
    }

    @Override
    public void rename(String source, String target) {
        beforeMutation.run();
        storage.reportRemoval(directoryName, source);
        directory.rename(source, target);
    }

    @Override
    public void delete(String name) {
        beforeMutation.run();
        storage.reportRemoval(directoryName, name);
        directory.delete(name);
    }

    @Override
    public void syncDirectory() {
        beforeMutation.run();
        storage.performSync(directory::sync);
    }

    /** A simulated disk has no capacity. It is full only during a fault, which no process can anticipate. */
    @Override
    public long getUsableBytes() {
        return Long.MAX_VALUE;
    }

    private final class OpenFile implements DiskFile {
        private final SimulatedFile file;
        private boolean closed;

        OpenFile(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public long getSize() {
            return getOpenFile().getSize();
        }

        @Override
        public int read(long position, ByteBuffer destination) {
            return getOpenFile().read(Math.clamp(position, Integer.MIN_VALUE, Integer.MAX_VALUE), destination);
        }

        @Override
        public void write(long position, ByteBuffer source) {
            beforeMutation.run();
            byte[] bytes = new byte[source.remaining()];
            source.get(bytes);
            storage.performWrite(getOpenFile(), Math.toIntExact(position), bytes);
        }

        @Override
        public void truncate(long size) {
            beforeMutation.run();
            getOpenFile().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() {
            beforeMutation.run();
            storage.syncFile(directoryName, getOpenFile());
        }

        @Override
        public void close() {
            closed = true;
        }

        private SimulatedFile getOpenFile() {
            if (closed) {
                throw new UncheckedIOException(new ClosedChannelException());
            }
            return file;
        }
    }
}
