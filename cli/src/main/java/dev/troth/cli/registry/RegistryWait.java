package dev.troth.cli.registry;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.RegistryClient;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryMember;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import picocli.CommandLine.Option;

/** The option for how long a command waits until the members have applied something. */
final class RegistryWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            defaultValue = "30s",
            description = "How long to wait for the members to apply it. Default: ${DEFAULT-VALUE}.")
    Duration timeout = Duration.ZERO;

    static List<String> listMemberIds(Registry registry, BiPredicate<Registry, RegistryMember> filter) {
        return registry.getMembersList().stream()
                .filter(member -> filter.test(registry, member))
                .map(RegistryMember::getId)
                .toList();
    }

    /** Returns the registry once no member lags, or after the timeout. */
    Registry awaitMembers(RegistryClient client, BiPredicate<Registry, RegistryMember> lags)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Registry registry = await(client.getRegistry());
        while (!listMemberIds(registry, lags).isEmpty() && waitToRetry(startNanos)) {
            registry = await(client.getRegistry());
        }
        return registry;
    }

    /** Returns false, at once, if the timeout has elapsed since {@code startNanos}. */
    boolean waitToRetry(long startNanos) throws InterruptedException {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
            return false;
        }
        Thread.sleep(POLL_INTERVAL);
        return true;
    }
}
