package dev.troth.cli;

import dev.troth.node.deployment.DeploymentException;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Reserves the name of a {@link TestToolCommand}, and reports how to install it if it is not on the class path. */
abstract class TestToolPlaceholder implements Runnable {
    @Command(name = "bench", description = "Measure a workload. Requires the test tools, which are not installed.")
    static final class Bench extends TestToolPlaceholder {}

    @Command(name = "simulate", description = "Simulate federations. Requires the test tools, which are not installed.")
    static final class Simulate extends TestToolPlaceholder {}

    @Unmatched
    List<String> ignoredArguments = new ArrayList<>();

    /** Returns the installed command of the same name if {@code type} is its placeholder, and otherwise {@code type}. */
    static Class<?> resolveCommand(Class<?> type) {
        if (!TestToolPlaceholder.class.isAssignableFrom(type)) {
            return type;
        }
        String name = type.getAnnotation(Command.class).name();
        return ServiceLoader.load(TestToolCommand.class).stream()
                .<Class<?>>map(ServiceLoader.Provider::type)
                .filter(installed ->
                        installed.getAnnotation(Command.class).name().equals(name))
                .findFirst()
                .orElse(type);
    }

    @Override
    public void run() {
        throw new DeploymentException("this command requires the test tools, which are not installed; unpack"
                + " troth-VERSION-testtools.tar.gz of the same build over this installation, as in docs/deployment.md");
    }
}
