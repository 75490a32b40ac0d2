package dev.troth.cli.registry;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.Reference;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.Registrar;
import org.jspecify.annotations.Nullable;

/** A command that, in a cluster directory and without --organization, asks the registrar. */
public abstract class RegistrarCommand extends ClientCommand {
    @Override
    protected @Nullable Reference getSubject() {
        Cluster cluster = connection.openCluster();
        Registrar registrar = cluster == null ? null : new PracticeRegistrar(cluster).findRegistrar();
        return registrar == null ? null : new Reference(registrar.getOrganizationId(), "");
    }
}
