package dev.troth.core.escrow;

import dev.troth.core.rules.Rules;

/** What a decision may know of the block that is executing. */
record BlockContext(long timeMillis, Rules rules) {}
