package dev.troth.ledger.archive;

/** The archive has lost a block. {@link BlockArchive#repair} restores it from another replica's copy. */
public final class CorruptBlockException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long height;

    public CorruptBlockException(long height) {
        super("the archived block at height " + height + " is missing or fails its checksum");
        this.height = height;
    }

    public long getHeight() {
        return height;
    }
}
