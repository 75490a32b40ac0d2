package dev.troth.openadr.xml;

/** A request body that is not an OpenADR 2.0b payload, or lacks a required element. */
public final class InvalidPayloadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidPayloadException(String message) {
        super(message);
    }
}
