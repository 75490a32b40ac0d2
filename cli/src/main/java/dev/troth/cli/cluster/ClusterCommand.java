package dev.troth.cli.cluster;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.StatusText;
import dev.troth.cli.registry.PracticeRegistrar;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.proto.ReplicaStatus;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code troth cluster}. */
@Command(
        name = "cluster",
        description = "Run a whole federation from one directory, for development and tests.",
        subcommands = {
            ClusterCommand.InitCommand.class,
            ClusterCommand.StartCommand.class,
            ClusterCommand.StatusCommand.class,
            ClusterCommand.RestartCommand.class,
            ClusterCommand.StopCommand.class
        })
public final class ClusterCommand {
    private static String formatCount(List<ClusterReplica> replicas) {
        return replicas.size() == 1 ? replicas.getFirst().toString() : replicas.size() + " replicas";
    }

    abstract static class DirectoryCommand implements Callable<Integer> {
        @Option(
                names = "--dir",
                paramLabel = "D",
                required = true,
                defaultValue = "${env:TROTH_DIR}",
                description = "The cluster directory. Default: $TROTH_DIR.")
        Path directory = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        final PrintWriter getOut() {
            return spec.commandLine().getOut();
        }
    }

    abstract static class SelectionCommand extends DirectoryCommand {
        @Option(names = "--host", paramLabel = "HOST", description = "Only the replicas of this host.")
        @Nullable
        String host;

        @Option(
                names = "--only",
                paramLabel = "ORGANIZATION[:REPLICA]",
                split = ",",
                description = "Only these organizations or replicas.")
        List<String> selectors = new ArrayList<>();

        final List<ClusterReplica> selectReplicas(Cluster cluster) {
            Set<ClusterReplica> selected = new HashSet<>();
            for (String selector : selectors) {
                String[] parts = selector.split(":", 2);
                ClusterOrganization organization = cluster.getOrganization(parts[0]);
                selected.addAll(
                        parts.length == 1 ? organization.replicas() : List.of(organization.getReplica(parts[1])));
            }
            return (host == null ? cluster.getReplicas() : cluster.getReplicasOnHost(host))
                    .stream()
                            .filter(replica -> selectors.isEmpty() || selected.contains(replica))
                            .toList();
        }
    }

    abstract static class LaunchCommand extends SelectionCommand {
        @Mixin
        LaunchOptions launchOptions = new LaunchOptions();

        @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait. Default: 5m.")
        Duration timeout = Cluster.DEFAULT_READY_TIMEOUT;

        final List<ClusterReplica> prepareLaunch(Cluster cluster) {
            if (host == null && cluster.getHosts().size() > 1) {
                throw new DeploymentException(
                        "copy " + directory + " to each of " + cluster.getHosts() + " and give --host there");
            }
            launchOptions.applyTo(cluster);
            return selectReplicas(cluster);
        }
    }

    @Command(name = "init", description = "Generate a cluster's keys and configuration, and start nothing.")
    static final class InitCommand extends DirectoryCommand {
        @Mixin
        ShapeOptions shape = new ShapeOptions();

        @Mixin
        LaunchOptions launchOptions = new LaunchOptions();

        @Override
        public Integer call() {
            Cluster cluster = shape.createCluster(directory);
            launchOptions.applyTo(cluster);
            getOut().printf(
                            "Created %d replicas in %s. Their first `troth cluster start` needs --bootstrap%n",
                            cluster.getReplicas().size(), directory);
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "start",
            description = "Create the cluster if needed, start what is down, and wait until it is ready.")
    static final class StartCommand extends LaunchCommand {
        @Mixin
        ShapeOptions shape = new ShapeOptions();

        @Option(names = "--no-wait", description = "Return as soon as the processes exist.")
        boolean noWait;

        @Option(
                names = "--bootstrap",
                description =
                        "Begin the history of organizations that have never run, here or elsewhere. Implied if this command creates the cluster.")
        boolean bootstrap;

        @Override
        public Integer call() {
            Cluster cluster = openOrCreate();
            List<ClusterReplica> replicas = prepareLaunch(cluster);
            if (bootstrap) {
                cluster.authorizeFirstStart(replicas);
            }
            if (noWait) {
                cluster.launch(replicas);
            } else {
                cluster.start(replicas, timeout);
                new PracticeRegistrar(cluster).adoptAt(replicas);
            }
            getOut().printf(
                            "%s %s. URLs and admin tokens are in %s%n",
                            noWait ? "Started" : "Ready:", formatCount(replicas), directory.resolve("cluster.json"));
            return ExitStatus.SUCCESS;
        }

        private Cluster openOrCreate() {
            if (Cluster.exists(directory)) {
                Cluster cluster = Cluster.open(directory);
                shape.requireMatch(cluster);
                Rules requestedRules = shape.rulesOption.findRules();
                if (requestedRules != null && requestedRules != Rules.DEFAULT) {
                    // The release that created the cluster wrote no limit if that version was its default.
                    cluster.limitRules(requestedRules);
                }
                shape.createRegistrar(cluster);
                return cluster;
            }
            if (shape.toSpec().hosts().size() > 1) {
                // Each host would generate other keys.
                throw new DeploymentException("run `troth cluster init` once, and copy " + directory + " to each host");
            }
            return shape.createCluster(directory);
        }
    }

    @Command(name = "status", description = "Show each replica's state. The exit status is 0 only if all are ready.")
    static final class StatusCommand extends SelectionCommand {
        @Option(names = "--json", description = "Print one JSON object for each replica.")
        boolean json;

        @Override
        public Integer call() {
            Cluster cluster = Cluster.open(directory);
            try (var monitor = new ClusterMonitor(cluster)) {
                List<ReplicaStatus> statuses = monitor.fetchStatuses(selectReplicas(cluster));
                StatusText.print(statuses, json, getOut());
                return statuses.stream().allMatch(ReplicaStatus::getReady) ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
            }
        }
    }

    @Command(name = "restart", description = "Restart replicas one at a time, so that each organization keeps serving.")
    static final class RestartCommand extends LaunchCommand {
        @Override
        public Integer call() {
            Cluster cluster = Cluster.open(directory);
            for (ClusterReplica replica : prepareLaunch(cluster)) {
                cluster.restart(replica, timeout);
                getOut().println("Restarted " + replica);
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "stop", description = "Stop the replicas that run on this host. Their data stays.")
    static final class StopCommand extends SelectionCommand {
        @Override
        public Integer call() {
            Cluster cluster = Cluster.open(directory);
            List<ClusterReplica> running = selectReplicas(cluster).stream()
                    .filter(ClusterReplica::isRunning)
                    .toList();
            cluster.stop(running);
            getOut().println("Stopped " + formatCount(running));
            return ExitStatus.SUCCESS;
        }
    }
}
