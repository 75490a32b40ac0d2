package dev.troth.node.replica.admin;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.proto.Certificate;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves later key sets to a replica that missed the return of members that it has revoked, and so ignores their
 * heartbeats. Only a majority of the receiver's latest key set can certify the next one. Thread-safe.
 */
public final class KeyHistoryExchange {
    /** Far above a certificate of five members. */
    private static final int MAX_CERTIFICATE_BYTES = 64 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(KeyHistoryExchange.class);

    private final String federationId;
    private final String organizationId;
    private final GroupMesh mesh;
    private final Function<String, List<Certificate>> keyHistoryReader;

    public KeyHistoryExchange(
            String federationId,
            String organizationId,
            GroupMesh mesh,
            Function<String, List<Certificate>> keyHistoryReader) {
        this.federationId = federationId;
        this.organizationId = organizationId;
        this.mesh = mesh;
        this.keyHistoryReader = keyHistoryReader;
    }

    /** Sends the certificates that end {@code firstEpoch} and each later epoch. It may read the archive. */
    public void sendEpochEnds(String receiverId, long firstEpoch) {
        try {
            keyHistoryReader.apply(organizationId).stream()
                    .skip(Math.max(0, firstEpoch))
                    .forEach(epochEnd -> mesh.send(receiverId, GroupChannel.KEY_HISTORY, epochEnd.toByteString()));
        } catch (ApiException exception) {
            // The archive is damaged. The receiver's next heartbeat repeats this call.
            LOGGER.debug("Cannot read the key history for replica={}: {}", receiverId, exception.getMessage());
        }
    }

    /** Call it on the I/O thread, so that a revoked replica can fill no queue. */
    public void receiveEpochEnd(String senderId, ByteString message) {
        if (message.size() > MAX_CERTIFICATE_BYTES) {
            return;
        }
        try {
            Certificate epochEnd = Protobufs.parse(Certificate.parser(), message, "a certificate");
            mesh.setKeySet(KeySets.getSuccessor(
                    Certificates.verify(federationId, organizationId, mesh.getKeySet(), epochEnd)));
        } catch (VerificationException exception) {
            LOGGER.debug("Ignoring a certificate from replica={}: {}", senderId, exception.getMessage());
        }
    }
}
