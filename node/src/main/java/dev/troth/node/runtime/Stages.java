package dev.troth.node.runtime;

/** The stages of a replica's pipeline, in the order in which a block passes them. */
public record Stages(
        SerialExecutor propose,
        SerialExecutor prepare,
        SerialExecutor fold,

        SerialExecutor seal,
        SerialExecutor publish,
        SerialExecutor archive,
        SerialExecutor checkpoint) {
    public static Stages create(Environment environment) {
        return new Stages(
                environment.createGroupIoExecutor("propose"),
                environment.createExecutor("prepare"),
                environment.createExecutor("fold"),
                environment.createExecutor("seal"),
                environment.createExecutor("publish"),
                environment.createExecutor("archive"),
                environment.createExecutor("checkpoint"));
    }
}
