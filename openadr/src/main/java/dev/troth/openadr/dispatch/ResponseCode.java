package dev.troth.openadr.dispatch;

/** The application-level result codes of OpenADR 2.0b that this server uses. */
public enum ResponseCode {
    OK(200),
    OUT_OF_SEQUENCE(450),
    NOT_ALLOWED(451),
    INVALID_ID(452),
    NOT_RECOGNIZED(453),
    INVALID_DATA(454);

    private final int number;

    ResponseCode(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
    }
}
