package dev.troth.openadr.dispatch;

/** The result of a VEN's request, as an {@code eiResponse} reports it. */
public record Reply(ResponseCode code, String description) {
    public static final Reply OK = new Reply(ResponseCode.OK, "OK");

    public boolean isOk() {
        return code == ResponseCode.OK;
    }
}
