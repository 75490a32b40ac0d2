package dev.troth.testkit.simulation.federation;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Estimates the heap that a simulated process retains. The JVM's own figure is of no use here, because the simulated
 * disks and state stores share its heap. The traversal stops at them, as it does at every other class of the simulation.
 */
final class RetainedSize {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;
    private static final int ENTRY_BYTES = 40;

    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> unvisited = new ArrayDeque<>();

    private final Set<String> excludedClassNames;

    private RetainedSize(Set<String> excludedClassNames) {
        this.excludedClassNames = excludedClassNames;
    }

    static long estimateBytes(Object root, Set<String> excludedClassNames) throws IllegalAccessException {
        var traversal = new RetainedSize(excludedClassNames);
        traversal.addReference(root);
        long totalBytes = 0;
        while (!traversal.unvisited.isEmpty()) {
            Object object = traversal.unvisited.remove();
            totalBytes += HEADER_BYTES + traversal.visitContents(object) + traversal.visitFields(object);
        }
        return totalBytes;
    }

    private void addReference(Object object) {
        if (object == null) {
            return;
        }
        String className = object.getClass().getName();
        if (!className.startsWith("dev.troth.testkit.")
                && !excludedClassNames.contains(className)
                && visited.add(object)) {
            unvisited.add(object);
        }
    }

    /** The JDK's fields are not accessible, so its containers are read through their methods. */
    private long visitContents(Object object) {
        return switch (object) {
            case byte[] bytes -> bytes.length;
            case Object[] elements -> addReferences(Arrays.asList(elements), FIELD_BYTES);
            case String text -> HEADER_BYTES + text.length();
            case BitSet bits -> bits.size() / Byte.SIZE;
            case Map<?, ?> map -> addReferences(map.keySet(), ENTRY_BYTES) + addReferences(map.values(), 0);
            case Collection<?> elements when isJdkClass(object.getClass()) -> addReferences(elements, FIELD_BYTES);
            case AtomicReference<?> reference -> addReferences(Collections.singleton(reference.get()), FIELD_BYTES);
            default -> object.getClass().isArray() ? (long) Array.getLength(object) * FIELD_BYTES : 0;
        };
    }

    private long visitFields(Object object) throws IllegalAccessException {
        long bytes = 0;
        for (Class<?> type = object.getClass(); !isJdkClass(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    bytes += FIELD_BYTES;
                    field.setAccessible(true);
                    addReference(field.getType().isPrimitive() ? null : field.get(object));
                }
            }
        }
        return bytes;
    }

    private long addReferences(Collection<?> elements, long bytesPerElement) {
        elements.forEach(this::addReference);
        return elements.size() * bytesPerElement;
    }

    private static boolean isJdkClass(Class<?> type) {
        return type.getModule().isNamed();
    }
}
