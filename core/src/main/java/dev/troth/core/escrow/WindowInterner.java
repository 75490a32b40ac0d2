package dev.troth.core.escrow;

import dev.troth.proto.Window;
import org.jspecify.annotations.Nullable;

/** Lets equal windows share one instance, which saves memory and stays in the processor's cache. It is a direct-mapped cache. */
final class WindowInterner {
    private static final int SLOT_COUNT = 1_024;

    private final @Nullable Window[] recentWindows = new Window[SLOT_COUNT];

    Window internWindow(Window window) {
        int slot = Windows.getCacheSlot(window, SLOT_COUNT);
        Window recent = recentWindows[slot];
        if (recent == null || !Windows.isSame(recent, window)) {
            recent = Windows.create(window.getStartMillis(), window.getEndMillis());
            recentWindows[slot] = recent;
        }
        return recent;
    }
}
