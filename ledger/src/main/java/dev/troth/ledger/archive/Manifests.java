package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.proto.SegmentManifest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link SegmentManifest} behind its SHA-256, and names a segment's objects. */
final class Manifests {
    private Manifests() {}

    static ByteString encode(SegmentManifest manifest) {
        ByteString bytes = manifest.toByteString();
        return Hashes.sha256(bytes).concat(bytes);
    }

    /** Returns null unless {@code bytes} is an intact, consistent manifest of {@code segment}. */
    static @Nullable SegmentManifest decode(ByteString bytes, Segment segment) {
        if (bytes.size() < Hashes.SIZE || !bytes.startsWith(Hashes.sha256(bytes.substring(Hashes.SIZE)))) {
            return null;
        }
        try {
            SegmentManifest manifest = SegmentManifest.parseFrom(bytes.substring(Hashes.SIZE));
            boolean isValid = manifest.getFirstHeight() == segment.firstHeight()
                    && manifest.getBlockCount() == segment.blockCount()
                    && manifest.getChunkSize() > 0
                    && manifest.getChunkSize() <= MirroredStore.MAX_OBJECT_BYTES
                    && manifest.getChunkHashesCount() == Math.ceilDiv(manifest.getLogSize(), manifest.getChunkSize());
            return isValid ? manifest : null;
        } catch (InvalidProtocolBufferException ignored) {
            return null;
        }
    }

    static String getManifestKey(Segment segment) {
        return formatKey(segment, "manifest");
    }

    /** The key is the content's hash, so no writer replaces an object with other content. */
    static String getObjectKey(Segment segment, ByteString hash) {
        return formatKey(segment, Hashes.toHex(hash));
    }

    private static String formatKey(Segment segment, String name) {
        return String.format(Locale.ROOT, "%019d/%s", segment.firstHeight(), name);
    }
}
