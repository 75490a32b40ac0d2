package dev.troth.protocol;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates the secrets of bearer tokens. */
public final class TokenSecrets {
    private static final int SECRET_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private TokenSecrets() {}

    /** The prefix lets secret scanners recognize a leaked token. */
    public static String generate() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return "troth_" + HexFormat.of().formatHex(secret);
    }
}
