package dev.troth.node.deployment;

/** A failure whose message tells an operator what to correct. */
public final class DeploymentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DeploymentException(String message) {
        super(message);
    }

    public DeploymentException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
