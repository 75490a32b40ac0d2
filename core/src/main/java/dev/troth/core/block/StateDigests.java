package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;

/**
 * The digests of one checkpoint. The rules of the next checkpoint block determine which one its header carries.
 *
 * @param chained over the rows that each checkpoint changed; zero once no later block can need it
 * @param whole over the logical entries of the state
 */
record StateDigests(ByteString chained, ByteString whole) {
    ByteString selectDigest(Rules blockRules) {
        return blockRules.has(Feature.WHOLE_STATE_DIGEST) ? whole : chained;
    }
}
