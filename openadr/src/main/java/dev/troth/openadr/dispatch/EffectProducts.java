package dev.troth.openadr.dispatch;

import dev.troth.proto.Pledge;
import dev.troth.proto.Resource;
import java.util.Optional;
import java.util.function.Supplier;

/** Determines an effect's product. That is its resource's when it was pledged, and need not be its round's. */
final class EffectProducts {
    private EffectProducts() {}

    /** Returns empty if the product is in doubt, because a replica of a release before 0.3.0 did not report it. */
    static Optional<String> findProduct(Pledge pledge, String roundProduct, Supplier<Resource> resourceSupplier) {
        if (!pledge.getProduct().isEmpty()) {
            return Optional.of(pledge.getProduct());
        }
        Resource resource = resourceSupplier.get();
        return Optional.of(resource.getTerms().getProduct())
                .filter(product -> resource.getVersion() == 1 || product.equals(roundProduct));
    }
}
