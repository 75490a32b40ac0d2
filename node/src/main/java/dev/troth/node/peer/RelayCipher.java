package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EncryptedFragment;
import dev.troth.proto.SliceFragment;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the fragments of one relayed subscription with HPKE (RFC 9180) in base mode, to a key that the receiver
 * generates for that subscription and signs in its grant. It does not authenticate the sender: a slice's certificate does.
 */
final class RelayCipher {
    private static final byte[] INFO = "troth/relayed-stream/v1".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] NO_ASSOCIATED_DATA = {};
    private static final int SEED_BYTES = 32;

    private RelayCipher() {}

    /** The sender's side. */
    static final class Encryptor {
        private final HPKEContextWithEncapsulation context;
        private boolean sentKey;

        Encryptor(ByteString encryptionKey, RandomGenerator random) throws VerificationException {
            HPKE suite = createSuite();
            try {
                // The library would draw this ephemeral key from a generator that the simulation cannot seed.
                context = suite.setupBaseS(
                        suite.deserializePublicKey(encryptionKey.toByteArray()), INFO, generateKeyPair(suite, random));
            } catch (IllegalArgumentException | IllegalStateException exception) {
                throw new VerificationException("encryption_key is not a usable X25519 key: " + exception.getMessage());
            }
        }

        EncryptedFragment encryptFragment(SliceFragment fragment) {
            EncryptedFragment.Builder encrypted = EncryptedFragment.newBuilder();
            if (!sentKey) {
                sentKey = true;
                encrypted.setEncapsulatedKey(ByteString.copyFrom(context.getEncapsulation()));
            }
            try {
                byte[] ciphertext = context.seal(NO_ASSOCIATED_DATA, fragment.toByteArray());
                return encrypted
                        .setCiphertext(UnsafeByteOperations.unsafeWrap(ciphertext))
                        .build();
            } catch (InvalidCipherTextException exception) {
                throw new IllegalStateException("cannot encrypt a fragment", exception);
            }
        }
    }

    /** The receiver's side. Its private key exists only in memory, for as long as the subscription. */
    static final class Decryptor {
        private final HPKE suite = createSuite();
        private final AsymmetricCipherKeyPair keyPair;
        private @Nullable HPKEContext context;

        Decryptor(RandomGenerator random) {
            keyPair = generateKeyPair(suite, random);
        }

        ByteString getEncryptionKey() {
            return ByteString.copyFrom(suite.serializePublicKey(keyPair.getPublic()));
        }

        /** Fails if {@code encrypted} is altered, or is not the successor of the previous fragment. */
        SliceFragment decryptFragment(EncryptedFragment encrypted) throws VerificationException {
            byte[] plaintext;
            try {
                // A sender at which the subscription expired resumes it with a new context.
                if (!encrypted.getEncapsulatedKey().isEmpty()) {
                    context = suite.setupBaseR(encrypted.getEncapsulatedKey().toByteArray(), keyPair, INFO);
                }
                if (context == null) {
                    throw new VerificationException("the first encrypted fragment has no encapsulated_key");
                }
                plaintext = context.open(
                        NO_ASSOCIATED_DATA, encrypted.getCiphertext().toByteArray());
            } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException exception) {
                throw new VerificationException("cannot decrypt a fragment: " + exception.getMessage());
            }
            return Protobufs.parse(
                    SliceFragment.parser(), UnsafeByteOperations.unsafeWrap(plaintext), "a decrypted fragment");
        }
    }

    private static HPKE createSuite() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_CHACHA20_POLY1305);
    }

    private static AsymmetricCipherKeyPair generateKeyPair(HPKE suite, RandomGenerator random) {
        byte[] seed = new byte[SEED_BYTES];
        random.nextBytes(seed);
        return suite.deriveKeyPair(seed);
    }
}
