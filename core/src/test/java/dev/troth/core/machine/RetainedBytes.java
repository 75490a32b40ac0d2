package dev.troth.core.machine;

import dev.troth.core.store.StateReader;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Measures the byte arrays and strings that an object keeps strongly reachable, apart from those in a store. */
final class RetainedBytes {
    private RetainedBytes() {}

    static long measureBytes(Object root) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> pending = new ArrayList<>(List.of(root));
        long byteCount = 0;
        while (!pending.isEmpty()) {
            Object object = pending.removeLast();
            if (object == null || object instanceof StateReader || !visited.add(object)) {
                continue;
            }
            switch (object) {
                case byte[] bytes -> byteCount += bytes.length;
                case String text -> byteCount += text.length();
                case Object[] elements -> Collections.addAll(pending, elements);
                case Collection<?> elements -> pending.addAll(elements);
                case Map<?, ?> map -> Collections.addAll(pending, map.keySet(), map.values());
                default -> addFields(object, pending);
            }
        }
        return byteCount;
    }

    /** The classes of the JDK are in named modules, so this follows no {@link java.lang.ref.Reference}. */
    private static void addFields(Object object, List<Object> pending) {
        for (Class<?> type = object.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    try {
                        pending.add(field.get(object));
                    } catch (IllegalAccessException e) {
                        throw new LinkageError("cannot read field=" + field, e);
                    }
                }
            }
        }
    }
}
