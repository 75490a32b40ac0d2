package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.tls.FederationTrustManager;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.proto.KeyBackupContent;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.time.Instant;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A file with one replica's secrets: a format line, a salt, a nonce, and a {@link KeyBackupContent} in AES-256-GCM. The key is derived
 * from a passphrase with PBKDF2-HMAC-SHA256, and the first three parts are the associated data.
 */
public record KeyBackup(Path file) {
    private static final ByteString FORMAT_LINE = ByteString.copyFromUtf8("troth-key-backup-v1\n");
    private static final int SALT_BYTES = 16;
    private static final int NONCE_BYTES = 12;
    private static final int HEADER_BYTES = FORMAT_LINE.size() + SALT_BYTES + NONCE_BYTES;
    private static final int TAG_BYTES = 16;
    private static final int KEY_BITS = 256;
    private static final int ITERATION_COUNT = 600_000;
    private static final int MIN_PASSPHRASE_LENGTH = 20;
    private static final int MAX_FILE_BYTES = 16 << 20;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Replaces an earlier key backup of the same passphrase and replica atomically, and refuses to replace any other file. */
    public void write(KeyBackupContent content, String passphrase) {
        if (passphrase.length() < MIN_PASSPHRASE_LENGTH) {
            throw new DeploymentException("the passphrase has " + passphrase.length()
                    + " characters, expected at least " + MIN_PASSPHRASE_LENGTH);
        }
        String ownerId = Files.exists(file) ? getOwnerId(read(passphrase)) : getOwnerId(content);
        if (!ownerId.equals(getOwnerId(content))) {
            throw new DeploymentException(
                    file + " has the keys of " + ownerId + "; choose another file for " + getOwnerId(content));
        }
        byte[] saltAndNonce = new byte[SALT_BYTES + NONCE_BYTES];
        RANDOM.nextBytes(saltAndNonce);
        ByteString header = FORMAT_LINE.concat(ByteString.copyFrom(saltAndNonce));
        try {
            byte[] ciphertext =
                    createCipher(Cipher.ENCRYPT_MODE, header, passphrase).doFinal(content.toByteArray());
            ConfigFiles.replaceFile(
                    file, header.concat(ByteString.copyFrom(ciphertext)), PosixFilePermissions.fromString("rw-------"));
        } catch (IOException | GeneralSecurityException e) {
            throw new DeploymentException("cannot write " + file, e);
        }
    }

    public KeyBackupContent read(String passphrase) {
        try (InputStream input = Files.newInputStream(file)) {
            ByteString bytes = ByteString.copyFrom(input.readNBytes(MAX_FILE_BYTES));
            if (!bytes.startsWith(FORMAT_LINE) || bytes.size() < HEADER_BYTES + TAG_BYTES) {
                throw new DeploymentException(file + " is not a key backup");
            }
            return KeyBackupContent.parseFrom(
                    createCipher(Cipher.DECRYPT_MODE, bytes.substring(0, HEADER_BYTES), passphrase)
                            .doFinal(bytes.substring(HEADER_BYTES).toByteArray()));
        } catch (AEADBadTagException _) {
            throw new DeploymentException(
                    "cannot decrypt " + file + ": the passphrase is wrong, or the file is damaged");
        } catch (IOException | GeneralSecurityException e) {
            throw new DeploymentException("cannot read " + file, e);
        }
    }

    /** Throws unless a replica that is restored from {@code content} could connect and sign at {@code now}. */
    public static void requireCurrentKeys(KeyBackupContent content, KeySet keySet, Federation federation, Instant now) {
        String outdated = "the key backup of " + getOwnerId(content) + " is outdated: ";
        Member member = keySet.getMembersList().stream()
                .filter(candidate ->
                        candidate.getId().equals(content.getConfig().getReplicaId()))
                .findFirst()
                .orElseThrow(() -> new DeploymentException(
                        outdated + "key epoch " + keySet.getEpoch() + " does not list that replica"));
        if (content.getSigningKeysList().stream()
                .noneMatch(pem -> SigningKey.fromPem(pem).getPublicKey().equals(member.getPublicKey()))) {
            throw new DeploymentException(outdated + "it lacks the signing key of key epoch " + keySet.getEpoch());
        }
        try {
            FederationTrustManager.verifyIssuer(
                    federation,
                    new TlsIdentity(content.getTlsCertificate(), content.getTlsKey()).parseCertificate(),
                    now);
        } catch (CertificateException e) {
            throw new DeploymentException(outdated + "its TLS certificate is invalid: " + e.getMessage());
        }
    }

    /** Returns an id such as "org-01:replica-2". */
    public static String getOwnerId(KeyBackupContent content) {
        return content.getConfig().getOrganizationId() + ":"
                + content.getConfig().getReplicaId();
    }

    private static Cipher createCipher(int mode, ByteString header, String passphrase) throws GeneralSecurityException {
        int nonceOffset = FORMAT_LINE.size() + SALT_BYTES;
        byte[] salt = header.substring(FORMAT_LINE.size(), nonceOffset).toByteArray();
        byte[] key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(new PBEKeySpec(passphrase.toCharArray(), salt, ITERATION_COUNT, KEY_BITS))
                .getEncoded();
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(key, "AES"),
                new GCMParameterSpec(
                        TAG_BYTES * Byte.SIZE, header.substring(nonceOffset).toByteArray()));
        cipher.updateAAD(header.toByteArray());
        return cipher;
    }
}
