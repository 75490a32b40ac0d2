package dev.troth.node.group;

import dev.troth.ledger.key.KeySets;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.protocol.HostPort;
import dev.troth.protocol.json.InputErrors;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The syntax of a member's addresses. The rules accept any text, so the log of an earlier release can have malformed ones. */
public final class MemberAddresses {
    private static final int MAX_PORT = 65_535;

    private MemberAddresses() {}

    /** Throws {@code INVALID_ARGUMENT} if an address is malformed. */
    public static void requireValid(Member member) {
        String defect = findDefect(member);
        if (defect != null) {
            throw InputErrors.create(defect);
        }
    }

    /** Describes a malformed address, or returns null. */
    public static @Nullable String findDefect(Member member) {
        if (!isValidPeerAddress(member.getPeerAddress())) {
            return describeDefect(member, "peer_address", "host:port", member.getPeerAddress());
        }
        return isValidUrl(member.getUrl()) ? null : describeDefect(member, "url", "https://host:port", member.getUrl());
    }

    /** Replaces each initial member that has a malformed address by the one with its id and key in the federation file. */
    public static KeySet correctAddresses(String organizationId, KeySet logged, Federation file) {
        KeySet configured = logged.getEpoch() == 0 ? KeySets.findInitialKeySet(file, organizationId) : null;
        if (configured == null || configured.equals(logged)) {
            return logged;
        }
        KeySet.Builder corrected = logged.toBuilder().clearMembers();
        for (Member member : logged.getMembersList()) {
            corrected.addMembers(configured.getMembersList().stream()
                    .filter(other -> other.getId().equals(member.getId())
                            && other.getPublicKey().equals(member.getPublicKey())
                            && findDefect(member) != null)
                    .findFirst()
                    .orElse(member));
        }
        return corrected.build();
    }

    private static String describeDefect(Member member, String field, String syntax, String value) {
        return field + " of member " + member.getId() + " must be " + syntax + " with a port from 1 to " + MAX_PORT
                + ", but is " + InputErrors.quote(value);
    }

    public static boolean isValidPeerAddress(String address) {
        try {
            return HostPort.parse(address).port() > 0;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static boolean isValidUrl(String url) {
        try {
            URI uri = URI.create(url);
            return "https".equalsIgnoreCase(uri.getScheme())
                    && uri.getHost() != null
                    && uri.getPort() != 0
                    && uri.getPort() <= MAX_PORT;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
