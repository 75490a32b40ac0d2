package dev.troth.node.history;

/** Observes every certified block after the loaded checkpoint, in height order. */
@FunctionalInterface
public interface BlockListener {
    /** Called on the publish executor, which it must not block. After a restart it sees some blocks again. */
    void onCertified(CertifiedBlock block);
}
