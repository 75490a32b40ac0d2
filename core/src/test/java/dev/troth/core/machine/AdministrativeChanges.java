package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createRetire;

import dev.troth.proto.Command;
import dev.troth.proto.Resource;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.SplittableRandom;

/** Adds departures, retirements, deletions, changed limits and leader changes to a {@link ContingencyWorkload}. */
final class AdministrativeChanges {
    /** From the deadlines to the pruning of the last window. */
    private static final List<Integer> SPREADS_MILLIS = List.of(300, 4_000, 30_000, 90_000, 240_000);

    private final SplittableRandom random;
    private final TestFederation federation;

    private AdministrativeChanges(long seed, TestFederation federation) {
        random = new SplittableRandom(seed).split();
        this.federation = federation;
    }

    static void scheduleChanges(long seed, TestFederation federation) {
        var changes = new AdministrativeChanges(seed, federation);
        for (int count = changes.random.nextInt(5, 40); count > 0; count--) {
            federation.scheduleAction(changes.drawTimeMillis(), changes::applyChange);
        }
    }

    private long drawTimeMillis() {
        return random.nextInt(5) == 0
                ? START + random.nextInt(5_000, 20_000)
                : DEADLINE + 10_000 + random.nextInt(choose(SPREADS_MILLIS));
    }

    private void applyChange() {
        List<TestOrganization> organizations = List.copyOf(federation.getOrganizations());
        TestOrganization organization = choose(organizations);
        switch (random.nextInt(20)) {
            case 0 -> federation.execute(organization.id, ADMIN, createRetire(organization.id));
            case 1 -> federation.execute(organization.id, ADMIN, createRetire(choose(organizations).id));
            case 2, 3, 4 -> organization.leaderTerm++;
            case 5, 6 -> federation.storeCheckpoints();
            case 7, 8 -> organization.pledgeMemoryGib = random.nextInt(3);
            default -> changeResource(organization);
        }
    }

    private void changeResource(TestOrganization organization) {
        List<Resource> resources =
                organization.query(queries -> queries.listResources("", 100)).getResourcesList();
        if (resources.isEmpty()) {
            return;
        }
        Resource resource = choose(resources);
        String name = Identifiers.getName(resource.getId());
        Command.Builder command = Command.newBuilder();
        if (random.nextBoolean()) {
            command.getDeleteResourceBuilder().setName(name).setIfVersion(resource.getVersion());
        } else {
            command.getPutResourceBuilder()
                    .setName(name)
                    .setIfVersion(resource.getVersion())
                    .setTerms(resource.getTerms().toBuilder()
                            .setCapacityKw(resource.getTerms().getCapacityKw() * random.nextInt(1, 7) / 4)
                            .setZone(choose(List.of("north", "north", "south"))));
        }
        federation.execute(organization.id, ADMIN, command.build());
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
