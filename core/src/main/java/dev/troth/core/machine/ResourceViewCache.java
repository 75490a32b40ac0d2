package dev.troth.core.machine;

import dev.troth.core.view.ResourceView;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The views of the large resources that were read since the last block, so that concurrent reads cost the fold one copy. */
final class ResourceViewCache {
    private static final int MAX_VIEW_COUNT = 16;

    private final Map<String, ResourceView> viewsByName = new HashMap<>();

    @Nullable
    ResourceView getOrCapture(String name, Supplier<@Nullable ResourceView> capture) {
        ResourceView view = viewsByName.get(name);
        if (view == null) {
            view = capture.get();
            if (view != null && view.isLarge()) {
                if (viewsByName.size() == MAX_VIEW_COUNT) {
                    viewsByName.clear();
                }
                viewsByName.put(name, view);
            }
        }
        return view;
    }

    void clear() {
        viewsByName.clear();
    }
}
