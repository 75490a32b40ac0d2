package dev.troth.testkit.simulation;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A directory's entries. Power loss keeps a prefix of the changes since the last sync, as a journal would. */
final class SimulatedDirectory {
    /** The entries as of the last sync, then after each later change. */
    private final List<SortedMap<String, SimulatedFile>> versions = new ArrayList<>(List.of(new TreeMap<>()));

    private String id = "";

    String getId() {
        return id;
    }

    /** Returns a directory with the same files and another id. */
    SimulatedDirectory copyFiles() {
        SimulatedDirectory copy = copy();
        copy.id = id + "/copy";
        return copy;
    }

    List<String> listFiles() {
        return List.copyOf(versions.getLast().keySet());
    }

    boolean hasFile(String name) {
        return versions.getLast().containsKey(name);
    }

    SimulatedFile getFile(String name) {
        SimulatedFile file = versions.getLast().get(name);
        if (file == null) {
            throw new UncheckedIOException(new NoSuchFileException(name));
        }
        return file;
    }

    void create(String name) {
        addVersion().put(name, new SimulatedFile());
    }

    void rename(String source, String target) {
        SimulatedFile file = getFile(source);
        SortedMap<String, SimulatedFile> entries = addVersion();
        entries.remove(source);
        entries.put(target, file);
    }

    void delete(String name) {
        addVersion().remove(name);
    }

    void sync() {
        keepVersion(versions.getLast());
    }

    void losePower(RandomGenerator random) {
        keepVersion(versions.get(random.nextInt(versions.size())));
        versions.getLast().values().forEach(file -> file.losePower(random));
    }

    SimulatedDirectory copy() {
        var copy = new SimulatedDirectory();
        copy.id = id;
        versions.getLast().forEach((name, file) -> copy.versions.getLast().put(name, file.copy()));
        return copy;
    }

    private SortedMap<String, SimulatedFile> addVersion() {
        versions.add(new TreeMap<>(versions.getLast()));
        return versions.getLast();
    }

    private void keepVersion(SortedMap<String, SimulatedFile> entries) {
        versions.clear();
        versions.add(entries);
    }
}
