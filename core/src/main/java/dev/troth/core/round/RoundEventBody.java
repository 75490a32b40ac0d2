package dev.troth.core.round;

import dev.troth.core.actor.EventBody;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Event;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundEvent;

/** A round's event on its way to the encode stage. */
record RoundEventBody(RoundEvent event) implements EventBody {
    @Override
    public void setKind(Event.Builder envelope) {
        envelope.setRound(event);
    }

    @Override
    public void prefetch(Prefetcher prefetcher) {
        Offer offer = event.getOfferAnswered().getOffer();
        prefetcher.touch(event.getCause().getSequence());
        prefetcher.touch(offer.getName());
        prefetcher.touch(offer.getProduct());
        prefetcher.touch(offer.getTerms().getResource());
    }
}
