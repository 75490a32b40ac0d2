package dev.troth.node.api;

import dev.troth.proto.Caller;
import dev.troth.protocol.ApiException;

/** Charges the received, not yet parsed bytes of one request or stream to its token. Not thread-safe. */
public final class BodyAccount {
    /** Less than the transport's own state for a request. A pledge or a status probe fits, and takes no lock. */
    static final int UNCHARGED_BYTES = 1 << 10;

    private final AdmissionControl admission;
    private String tokenName = AccessControl.UNKNOWN_TOKEN;
    private long bufferedBytes;

    BodyAccount(AdmissionControl admission) {
        this.admission = admission;
    }

    /** Moves the charge to {@code caller}. Throws {@link ApiException} with OVERLOADED if it exceeds that share. */
    public void setCaller(Caller caller) {
        long movedBytes = bufferedBytes;
        clear();
        tokenName = caller.getTokenName();
        addBytes(movedBytes);
    }

    /** Throws {@link ApiException} with OVERLOADED, and adds nothing, if the token would exceed its share. */
    public void addBytes(long byteCount) {
        setBufferedBytes(bufferedBytes + byteCount);
    }

    /** {@code byteCount} may exceed what was added, as it does for a message that was compressed. */
    public void removeBytes(long byteCount) {
        setBufferedBytes(Math.max(0, bufferedBytes - byteCount));
    }

    public void clear() {
        setBufferedBytes(0);
    }

    public boolean isCharged() {
        return bufferedBytes > UNCHARGED_BYTES;
    }

    private void setBufferedBytes(long newBytes) {
        long increase = Math.max(newBytes, UNCHARGED_BYTES) - Math.max(bufferedBytes, UNCHARGED_BYTES);
        if (increase > 0) {
            admission.acquire(tokenName, increase);
        } else if (increase < 0) {
            admission.release(tokenName, -increase);
        }
        bufferedBytes = newBytes;
    }
}
