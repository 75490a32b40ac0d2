package dev.troth.testkit.simulation.federation;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One kind of fault.
 *
 * @param injector starts the fault in an organization and returns the action that ends it, or null if the fault model
 *     does not allow the fault at this moment
 */
record Fault(String name, Function<SimulatedOrganization, @Nullable Runnable> injector) {
    static Runnable combineActions(List<Runnable> actions) {
        return () -> actions.forEach(Runnable::run);
    }
}
