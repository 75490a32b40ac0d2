package dev.troth.protocol;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Generates the secrets of bearer tokens. */
public final class TokenSecrets {
    private static final int SECRET_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private TokenSecrets() {}

    public static String generate() {
        return generate(RANDOM);
    }

    /** The prefix lets secret scanners recognize a leaked token. */
    public static String generate(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return "troth_" + HexFormat.of().formatHex(secret);
    }
}
