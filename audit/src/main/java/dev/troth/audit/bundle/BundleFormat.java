package dev.troth.audit.bundle;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AuditBundle;

/** The file form of an {@link AuditBundle}: a versioned first line, then the canonical serialization. */
public final class BundleFormat {
    private static final ByteString MAGIC = ByteString.copyFromUtf8("troth-bundle ");

    static final ByteString FIRST_LINE = MAGIC.concat(ByteString.copyFromUtf8("1\n"));

    private BundleFormat() {}

    /** Returns whether {@code file} claims to be a bundle of any format version. */
    public static boolean isBundle(ByteString file) {
        return file.startsWith(MAGIC);
    }

    public static ByteString encode(AuditBundle bundle) {
        return FIRST_LINE.concat(bundle.toByteString());
    }

    public static AuditBundle decode(ByteString file) throws VerificationException {
        if (file.startsWith(MAGIC.concat(ByteString.copyFromUtf8("1\r")))) {
            throw new VerificationException("the bundle's line endings were converted; copy it again as a binary file");
        }
        if (!file.startsWith(FIRST_LINE)) {
            throw new VerificationException(
                    isBundle(file)
                            ? "the bundle's format version is not 1, the only one that this release reads"
                            : "the file does not start with \"troth-bundle 1\"");
        }
        ByteString body = file.substring(FIRST_LINE.size());
        AuditBundle bundle = Protobufs.parse(DiscardUnknownFieldsParser.wrap(AuditBundle.parser()), body, "the bundle");
        // Protobuf skips unknown and superseded fields, which no proof would then cover.
        if (!bundle.toByteString().equals(body)) {
            throw new VerificationException("the bundle has unknown fields or is not canonically encoded");
        }
        return bundle;
    }
}
