package dev.troth.ledger.key;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Ed25519 signatures. ACCP is about 15 times faster than the JDK, which takes over where ACCP's native library
 * does not load. The two accept exactly the same signatures. BouncyCastle accepts more, so verifying with it could make
 * replicas disagree.
 */
final class Signatures {
    static final int PUBLIC_KEY_SIZE = 32;

    /** A signed message starts with its context, so that no signature is valid for another kind of message. */
    static final ByteString HEADER_CONTEXT = ByteString.copyFromUtf8("troth.v1.BlockHeader\0");

    static final ByteString REGISTRY_CHANGE_CONTEXT = ByteString.copyFromUtf8("troth.v1.RegistryChange\0");
    static final ByteString KEY_PROOF_CONTEXT = ByteString.copyFromUtf8("troth.v1.KeyProof\0");

    static final ByteString RELAY_GRANT_CONTEXT = ByteString.copyFromUtf8("troth.v1.RelayGrant\0");

    static final ByteString TIMED_DECLARATION_CONTEXT = ByteString.copyFromUtf8("troth.v1.TimedDeclaration\0");

    static final ByteString EPOCH_ATTESTATION_CONTEXT = ByteString.copyFromUtf8("troth.v1.EpochAttestation\0");

    private static final int SIGNATURE_SIZE = 64;
    private static final String ALGORITHM = "Ed25519";
    private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b6570032100");
    private static final Provider PROVIDER = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null
            ? AmazonCorrettoCryptoProvider.INSTANCE
            : Security.getProvider("SunEC");

    /**
     * A direct-mapped cache of the hashes of valid (key, signature, message) triples. A leader checks each peer
     * certificate when it arrives and again in the block. A hit or a miss changes no result.
     */
    private static final AtomicReferenceArray<ByteString> VERIFIED = new AtomicReferenceArray<>(1 << 13);

    /** Initialized verifiers by public key. Decoding the key each time would add a third to the cost. */
    private static final ThreadLocal<Map<ByteString, Signature>> VERIFIERS = ThreadLocal.withInitial(HashMap::new);

    private static final int MAX_VERIFIER_COUNT = 2048;

    private Signatures() {}

    static void initializeProvider() {
        PROVIDER.getService("Signature", ALGORITHM);
    }

    static Signature createSigner(byte[] pkcs8) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM, PROVIDER);
            signer.initSign(KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(pkcs8)));
            return signer;
        } catch (GeneralSecurityException e) {
            throw new InvariantViolation(PROVIDER + " rejected an Ed25519 private key", e);
        }
    }

    static ByteString sign(Signature signer, ByteString message) {
        try {
            signer.update(message.toByteArray());
            return UnsafeByteOperations.unsafeWrap(signer.sign());
        } catch (SignatureException e) {
            throw new InvariantViolation(PROVIDER + " failed to sign a message", e);
        }
    }

    static boolean isValid(ByteString publicKey, ByteString message, ByteString signature) {
        if (publicKey.size() != PUBLIC_KEY_SIZE || signature.size() != SIGNATURE_SIZE) {
            return false;
        }
        ByteString cacheKey = Hashes.sha256(publicKey.concat(signature).concat(message));
        int slot = Math.floorMod(cacheKey.hashCode(), VERIFIED.length());
        if (cacheKey.equals(VERIFIED.get(slot))) {
            return true;
        }
        boolean valid = verify(publicKey, message, signature);
        if (valid) {
            VERIFIED.set(slot, cacheKey);
        }
        return valid;
    }

    private static boolean verify(ByteString publicKey, ByteString message, ByteString signature) {
        Map<ByteString, Signature> verifiers = VERIFIERS.get();
        try {
            // Removed while in use, because an exception leaves a verifier in an unknown state.
            Signature verifier = verifiers.remove(publicKey);
            if (verifier == null) {
                verifier = Signature.getInstance(ALGORITHM, PROVIDER);
                var keySpec =
                        new X509EncodedKeySpec(X509_PREFIX.concat(publicKey).toByteArray());
                verifier.initVerify(KeyFactory.getInstance(ALGORITHM).generatePublic(keySpec));
            }
            verifier.update(message.toByteArray());
            boolean valid = verifier.verify(signature.toByteArray());
            if (verifiers.size() == MAX_VERIFIER_COUNT) {
                verifiers.clear();
            }
            verifiers.put(publicKey, verifier);
            return valid;
        } catch (InvalidKeySpecException | InvalidKeyException | SignatureException e) {
            // The JDK throws on an encoding that is not a curve point, where ACCP returns false.
            return false;
        } catch (NoSuchAlgorithmException e) {
            throw new InvariantViolation(PROVIDER + " has no Ed25519", e);
        }
    }
}
