package dev.troth.ledger.store;

/** Every store has answered, and none has an intact copy of an object. */
public final class LostObjectException extends StoreException {
    private static final long serialVersionUID = 1L;

    LostObjectException(String message) {
        super(message);
    }
}
