package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Starts two organizations of three processes once, and passes the {@link Cluster} to each test class. */
final class SharedCluster implements ParameterResolver {
    static final String HOME = "org-01";
    static final String PARTICIPANT = "org-02";

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == Cluster.class;
    }

    @Override
    public Cluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.create(SharedCluster.class))
                .getOrComputeIfAbsent(TemporaryCluster.class, _ -> start(), TemporaryCluster.class)
                .getCluster();
    }

    /** A defect on an event loop is logged there, and would not fail any request. */
    static void assertNoErrorLogged(Cluster cluster) throws IOException {
        for (ClusterReplica replica : cluster.getReplicas()) {
            assertThat(replica.isRunning()).as("%s is running", replica).isTrue();
            assertThat(Files.readAllLines(replica.getLogFile()).stream()
                            .filter(line -> line.contains("\"level\":\"ERROR\"")))
                    .isEmpty();
        }
    }

    private static TemporaryCluster start() {
        try {
            TemporaryCluster temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)));
            BlockTimeFreeze.installAgent(temporary.getCluster());
            temporary.getCluster().start();
            return temporary;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
