package dev.troth.core.day;

import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An accepted pledge of a round with intervals.
 *
 * @param terms validated terms
 * @param product the product of the pledge's resource
 * @param zones the zones of the pledge's resource. Conditions read only the first, which is its primary zone
 * @param window the pledge's own window, or the round's if it states none
 */
public record DayCandidate(
        String id,
        PledgeTerms terms,
        String product,
        List<String> zones,
        Window window,
        @Nullable PledgeGroup group) {
    /** Requires an offer that {@code round} has accepted. */
    public static DayCandidate fromOffer(RoundTerms round, Offer offer) {
        PledgeTerms terms = offer.getTerms();
        return new DayCandidate(
                Identifiers.join(Identifiers.getOrganizationId(terms.getResource()), offer.getName()),
                terms,
                offer.getProduct(),
                offer.getZonesCount() == 0
                        ? List.of(offer.getZone())
                        : Stream.concat(Stream.of(offer.getZone()), offer.getZonesList().stream())
                                .toList(),
                RoundOptions.getWindow(round, terms),
                terms.hasGroup() ? terms.getGroup() : null);
    }
}
