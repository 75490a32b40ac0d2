package dev.troth.openadr.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Pledge;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The responses are those of a replica of release 0.2.0, for a pledge in a round with product=shed. */
class EffectProductsTest {
    @Test
    void takesTheProductOfAResourceThatNeverChanged() {
        assertThat(findProduct("line", 1)).contains("line");
    }

    @Test
    void findsNoProductIfAChangedResourceDiffersFromTheRound() {
        assertThat(findProduct("absorb", 2)).isEmpty();
    }

    /** Expected failure: version 1 had product=absorb when it was pledged, so the result should not be shed. */
    @Test
    @Tag("known-issue")
    void takesTheRoundsProductIfTheResourceHasChangedToIt() {
        assertThat(findProduct("shed", 2)).contains("shed");
    }

    private static Optional<String> findProduct(String resourceProduct, long resourceVersion) {
        Resource resource = Resource.newBuilder()
                .setTerms(ResourceTerms.newBuilder().setProduct(resourceProduct))
                .setVersion(resourceVersion)
                .build();
        return EffectProducts.findProduct(Pledge.getDefaultInstance(), "shed", () -> resource);
    }
}
