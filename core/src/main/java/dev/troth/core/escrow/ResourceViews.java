package dev.troth.core.escrow;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.ResourceView;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.Resource;
import dev.troth.protocol.Identifiers;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers queries about resources. */
public final class ResourceViews {
    private ResourceViews() {}

    public static boolean hasResource(Resources resources, String resourceId) {
        return resources.find(resourceId) != null;
    }

    public static @Nullable ResourceView captureResource(
            Resources resources, String resourceId, long nowMillis, Rules rules) {
        ResourceActor resource = resources.find(resourceId);
        return resource == null
                ? null
                : new ResourceSnapshot(resource, resources.hasPostponedHolds(), nowMillis, rules);
    }

    /** Lists resources in id order. The cursor is the name of the last one listed. */
    public static ListResourcesResponse listResources(Resources resources, String afterId, int limit) {
        return listPage(resources, resources.getSorted().navigableKeySet(), afterId, limit);
    }

    public static ListResourcesResponse listResourcesOfAgent(
            Resources resources, String subject, String afterId, int limit) {
        return listPage(resources, resources.getIdsOfAgent(subject), afterId, limit);
    }

    private static ListResourcesResponse listPage(
            Resources resources, NavigableSet<String> resourceIds, String afterId, int limit) {
        ListResourcesResponse.Builder page = ListResourcesResponse.newBuilder();
        String cursor = Identifiers.getName(afterId);
        for (String resourceId : resourceIds.tailSet(afterId, false)) {
            ResourceActor resource = Objects.requireNonNull(resources.find(resourceId));
            if (resource.isDeleted()) {
                continue;
            }
            if (page.getResourcesCount() >= limit) {
                return page.setNextCursor(cursor).build();
            }
            page.addResources(summarize(resource));
            cursor = Identifiers.getName(resourceId);
        }
        return page.build();
    }

    public static NavigableSet<String> getResourceIdsOfAgent(Resources resources, String subject) {
        return resources.getIdsOfAgent(subject);
    }

    /** Returns the view without the resource's holdings. */
    static Resource summarize(ResourceActor resource) {
        ResourceLimits limits = resource.getHoldings().getLimits();
        Resource.Builder view = Resource.newBuilder()
                .setId(resource.getId())
                .setTerms(limits.terms())
                .setDeleted(resource.isDeleted())
                .setVersion(resource.getVersion());
        return (limits.isLowered() ? view.setCeiling(limits.ceiling()) : view).build();
    }
}
