package dev.troth.audit.bundle;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.ParticipantBundle;

/** The file form of a bundle: a first line with its kind and version, then the canonical serialization. */
public final class BundleFormat {
    private static final String HOME_MAGIC = "troth-bundle ";
    private static final String PARTICIPANT_MAGIC = "troth-participant-bundle ";

    static final ByteString FIRST_LINE = ByteString.copyFromUtf8(HOME_MAGIC + "1\n");
    public static final ByteString PARTICIPANT_FIRST_LINE = ByteString.copyFromUtf8(PARTICIPANT_MAGIC + "1\n");

    private BundleFormat() {}

    /** Returns whether {@code file} claims to be a home's bundle of any format version. */
    public static boolean isBundle(ByteString file) {
        return hasPrefix(file, HOME_MAGIC);
    }

    /** Returns whether {@code file} claims to be a participant's bundle of any format version. */
    public static boolean isParticipantBundle(ByteString file) {
        return hasPrefix(file, PARTICIPANT_MAGIC);
    }

    public static ByteString encode(AuditBundle bundle) {
        return FIRST_LINE.concat(bundle.toByteString());
    }

    public static AuditBundle decode(ByteString file) throws VerificationException {
        return decodeFile(file, HOME_MAGIC, AuditBundle.parser());
    }

    public static ParticipantBundle decodeParticipantBundle(ByteString file) throws VerificationException {
        return decodeFile(file, PARTICIPANT_MAGIC, ParticipantBundle.parser());
    }

    private static <T extends Message> T decodeFile(ByteString file, String magic, Parser<T> parser)
            throws VerificationException {
        if (hasPrefix(file, magic + "1\r")) {
            throw new VerificationException("the bundle's line endings were converted; copy it again as a binary file");
        }
        String firstLine = magic + "1\n";
        if (!hasPrefix(file, firstLine)) {
            throw new VerificationException(
                    hasPrefix(file, magic)
                            ? "the bundle's format version is not 1, the only one that this release reads"
                            : "the file does not start with \"" + magic + "1\"");
        }
        ByteString body = file.substring(firstLine.length());
        T bundle = Protobufs.parse(DiscardUnknownFieldsParser.wrap(parser), body, "the bundle");
        // Protobuf skips unknown and superseded fields, which no proof would then cover.
        if (!bundle.toByteString().equals(body)) {
            throw new VerificationException("the bundle has unknown fields or is not canonically encoded");
        }
        return bundle;
    }

    private static boolean hasPrefix(ByteString file, String prefix) {
        return file.startsWith(ByteString.copyFromUtf8(prefix));
    }
}
