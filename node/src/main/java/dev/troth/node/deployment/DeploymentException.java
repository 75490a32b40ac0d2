package dev.troth.node.deployment;

import dev.troth.protocol.json.InputErrors;
import java.io.IOException;

/** A failure whose message tells an operator what to correct. */
public final class DeploymentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DeploymentException(String message) {
        super(message);
    }

    public DeploymentException(String message, Throwable cause) {
        super(message + ": " + (cause instanceof IOException e ? InputErrors.describeFileFailure(e) : cause), cause);
    }
}
