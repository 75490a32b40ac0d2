package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.GovernanceSignature;
import dev.troth.proto.RegistryChange;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.security.Signature;
import java.util.Base64;
import java.util.random.RandomGenerator;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** A replica's Ed25519 private key. Thread-safe. */
public final class SigningKey {
    private static final String PEM_TYPE = "PRIVATE KEY";
    private static final ByteString PKCS8_PREFIX = ByteString.fromHex("302e020100300506032b657004220420");

    private final byte[] pkcs8;
    private final ByteString publicKey;
    private final Signature signer;

    private SigningKey(Ed25519PrivateKeyParameters key) {
        pkcs8 = PKCS8_PREFIX.concat(ByteString.copyFrom(key.getEncoded())).toByteArray();
        publicKey = ByteString.copyFrom(key.generatePublicKey().getEncoded());
        signer = Signatures.createSigner(pkcs8);
    }

    /** Outside tests, {@code random} must be a {@code SecureRandom}. */
    public static SigningKey generate(RandomGenerator random) {
        byte[] seed = new byte[Ed25519PrivateKeyParameters.KEY_SIZE];
        random.nextBytes(seed);
        return new SigningKey(new Ed25519PrivateKeyParameters(seed));
    }

    /**
     * Reads unencrypted PKCS #8, as {@code openssl genpkey -algorithm ed25519} writes it.
     *
     * @throws IllegalArgumentException if {@code pem} holds no such key
     */
    public static SigningKey fromPem(String pem) {
        String expected = "expected an Ed25519 key in a PEM block of type " + PEM_TYPE;
        try (PemReader reader = new PemReader(new StringReader(pem))) {
            PemObject block = reader.readPemObject();
            if (block != null
                    && block.getType().equals(PEM_TYPE)
                    && PrivateKeyFactory.createKey(block.getContent()) instanceof Ed25519PrivateKeyParameters key) {
                return new SigningKey(key);
            }
        } catch (IOException | RuntimeException e) {
            throw new IllegalArgumentException(expected + ": " + e.getMessage(), e);
        }
        throw new IllegalArgumentException(expected);
    }

    public String toPem() {
        return "-----BEGIN " + PEM_TYPE + "-----\n" + Base64.getEncoder().encodeToString(pkcs8) + "\n-----END "
                + PEM_TYPE + "-----\n";
    }

    public ByteString getPublicKey() {
        return publicKey;
    }

    public synchronized ByteString signHeader(ByteString headerBytes) {
        return Signatures.sign(signer, Signatures.HEADER_CONTEXT.concat(headerBytes));
    }

    public synchronized ByteString signAttestation(MembershipChallenge challenge, long epoch) {
        return Signatures.sign(signer, challenge.encodeAttestation(epoch));
    }

    /** Signs a serialized {@code RelayGrant}, which lets a third organization forward part of an incoming stream. */
    public synchronized ByteString signRelayGrant(ByteString grantBytes) {
        return Signatures.sign(signer, Signatures.RELAY_GRANT_CONTEXT.concat(grantBytes));
    }

    public static boolean isValidRelayGrant(ByteString publicKey, ByteString grantBytes, ByteString signature) {
        return Signatures.isValid(publicKey, Signatures.RELAY_GRANT_CONTEXT.concat(grantBytes), signature);
    }

    /** Signs with a governance key. */
    public synchronized GovernanceSignature signChange(RegistryChange change) {
        return GovernanceSignature.newBuilder()
                .setPublicKey(publicKey)
                .setSignature(Signatures.sign(signer, encodeChange(change)))
                .build();
    }

    public static boolean isValidChangeSignature(RegistryChange change, GovernanceSignature signature) {
        return Signatures.isValid(signature.getPublicKey(), encodeChange(change), signature.getSignature());
    }

    private static ByteString encodeChange(RegistryChange change) {
        return Signatures.REGISTRY_CHANGE_CONTEXT.concat(change.toByteString());
    }

    /** Signs the challenge of a {@code KeyProof}. */
    public synchronized ByteString signChallenge(ByteString challenge) {
        return Signatures.sign(signer, Signatures.KEY_PROOF_CONTEXT.concat(challenge));
    }

    public static boolean isValidChallengeSignature(ByteString publicKey, ByteString challenge, ByteString signature) {
        return Signatures.isValid(publicKey, Signatures.KEY_PROOF_CONTEXT.concat(challenge), signature);
    }

    public synchronized DeclareDiskIntactRequest signDeclaration(DeclareDiskIntactRequest request) {
        return request.toBuilder()
                .setTimedSignature(Signatures.sign(signer, encodeTimedDeclaration(request)))
                .build();
    }

    public static boolean isValidTimedDeclaration(ByteString publicKey, DeclareDiskIntactRequest request) {
        return Signatures.isValid(publicKey, encodeTimedDeclaration(request), request.getTimedSignature());
    }

    private static ByteString encodeTimedDeclaration(DeclareDiskIntactRequest request) {
        ByteBuffer fields = ByteBuffer.allocate(Long.BYTES + 2)
                .putLong(request.getSignedAtMillis())
                .put((byte) (request.getAcceptDataLoss() ? 1 : 0))
                .put((byte) ((request.getBootstrap() ? 1 : 0)
                        | (request.getWholeGroup() ? 2 : 0)
                        | (request.getRecoverSite() ? 4 : 0)
                        | (request.getLostPeerIdsCount() > 0 ? 8 : 0)));
        return Signatures.TIMED_DECLARATION_CONTEXT
                .concat(ByteString.copyFrom(fields.flip()))
                .concat(request.getStartId())
                .concat(encodeLostPeerIds(request))
                .concat(request.getReasonBytes());
    }

    private static ByteString encodeLostPeerIds(DeclareDiskIntactRequest request) {
        ByteString encoded =
                request.getLostPeerIdsCount() == 0 ? ByteString.EMPTY : encodeInt(request.getLostPeerIdsCount());
        for (ByteString id : request.getLostPeerIdsList().asByteStringList()) {
            encoded = encoded.concat(encodeInt(id.size())).concat(id);
        }
        return encoded;
    }

    private static ByteString encodeInt(int value) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(value).flip());
    }
}
