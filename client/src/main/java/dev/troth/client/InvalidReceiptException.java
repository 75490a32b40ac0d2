package dev.troth.client;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;

/** A read whose response the federation file's keys do not prove. Do not act on it. Its code is {@code INTERNAL}. */
public final class InvalidReceiptException extends ApiException {
    private static final long serialVersionUID = 1L;

    InvalidReceiptException(String roundId, String reason) {
        super(ApiErrors.create(
                ErrorCode.ERROR_CODE_INTERNAL, "the receipt for round " + roundId + " is invalid: " + reason));
    }
}
