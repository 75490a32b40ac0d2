package dev.troth.node.api.feed;

import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;

/** What one position of the feed holds. */
sealed interface FeedEntry {
    String getResourceId();

    record OfEffect(IssuedEffect effect) implements FeedEntry {
        @Override
        public String getResourceId() {
            return effect.resourceId();
        }
    }

    record OfNotice(EffectNotice notice) implements FeedEntry {
        @Override
        public String getResourceId() {
            return notice.getResource();
        }
    }

    record OfWarning(EffectWarning warning) implements FeedEntry {
        @Override
        public String getResourceId() {
            return warning.getResource();
        }
    }
}
