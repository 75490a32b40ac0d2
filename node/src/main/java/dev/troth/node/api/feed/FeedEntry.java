package dev.troth.node.api.feed;

import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;

/** What one position of the feed holds. */
sealed interface FeedEntry {
    String getResourceId();

    long getWindowEndMillis();

    record OfEffect(IssuedEffect effect) implements FeedEntry {
        @Override
        public String getResourceId() {
            return effect.resourceId();
        }

        @Override
        public long getWindowEndMillis() {
            return effect.window().getEndMillis();
        }
    }

    record OfNotice(EffectNotice notice) implements FeedEntry {
        @Override
        public String getResourceId() {
            return notice.getResource();
        }

        @Override
        public long getWindowEndMillis() {
            return notice.getWindow().getEndMillis();
        }
    }

    record OfWarning(EffectWarning warning) implements FeedEntry {
        @Override
        public String getResourceId() {
            return warning.getResource();
        }

        @Override
        public long getWindowEndMillis() {
            return warning.getWindow().getEndMillis();
        }
    }
}
