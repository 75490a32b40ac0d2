package dev.troth.node.replica.archive;

import dev.troth.node.history.BlockHistory;
import dev.troth.node.replica.certification.Certifier;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;

/** Asks the other replicas for certificates when the signatures of a block do not arrive. Runs on the publish executor. */
public final class CertificateFetcher {
    private static final int MAX_FETCH_COUNT = 1024;

    private final Certifier certifier;
    private final BlockTransferClient transfers;
    private final BlockHistory history;
    private long heightAtLastTick;

    public CertificateFetcher(Certifier certifier, BlockTransferClient transfers, BlockHistory history) {
        this.certifier = certifier;
        this.transfers = transfers;
        this.history = history;
    }

    public void onTick() {
        if (certifier.isWaiting() && history.getCertifiedHeight() == heightAtLastTick) {
            certifier.repeatSignatures();
            requestCertificates(history.getCertifiedHeight() + 1);
        }
        heightAtLastTick = history.getCertifiedHeight();
    }

    public void onResponse(TransferResponse response) {
        long height = response.getRequest().getFirstHeight();
        for (ArchivedBlock block : response.getBlocksList()) {
            certifier.offerCertificate(height++, block.getCertificate());
        }
        if (response.getBlocksCount() > 0 && certifier.needsCertificate(height)) {
            requestCertificates(height);
        }
    }

    private void requestCertificates(long firstHeight) {
        transfers.request(TransferPurpose.TRANSFER_PURPOSE_CERTIFY, firstHeight, MAX_FETCH_COUNT);
    }
}
