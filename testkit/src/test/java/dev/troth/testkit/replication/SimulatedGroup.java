package dev.troth.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.testkit.simulation.SimulatedNetwork;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One organization's replicas under a steady load of blocks and reads. */
final class SimulatedGroup {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Simulation simulation;
    private final LogChecker checker = new LogChecker();
    private final List<TestReplica> replicas = new ArrayList<>();
    private final KeySet initialKeySet;
    private List<TestReplica> members;
    private KeySet keySet;
    private boolean proposing = true;
    private boolean archiving = true;
    private boolean bootstrapping = true;

    private SimulatedGroup(long seed, int size) {
        simulation = new Simulation(seed);
        for (int index = 0; index < size; index++) {
            addReplica();
        }
        members = List.copyOf(replicas);
        initialKeySet = createKeySet(0, members);
        keySet = initialKeySet;
    }

    /** Creates a group whose replicas have not started. */
    static SimulatedGroup create(long seed, int size) {
        return new SimulatedGroup(seed, size);
    }

    /** Starts a group with empty disks, and waits until all its replicas commit blocks. */
    static SimulatedGroup start(long seed, int size) {
        var group = new SimulatedGroup(seed, size);
        group.members.forEach(TestReplica::start);
        group.waitUntilCommitting(group.members);
        return group;
    }

    /** Adds a machine that is neither running nor a member. */
    TestReplica addReplica() {
        String id = "replica-" + (replicas.size() + 1);
        var replica = new TestReplica(this, simulation.addMachine("org", id, id + ":7000"));
        replicas.add(replica);
        return replica;
    }

    /** Adds and starts a machine that is not a member. */
    TestReplica startReplica() {
        TestReplica replica = addReplica();
        replica.start();
        return replica;
    }

    /** Starts the next key epoch, and waits until the voters have followed it. */
    void changeMembersAndWait(List<TestReplica> newMembers) {
        changeMembers(newMembers, getLeader());
        waitUntilCommitting(newMembers);
        runFor(Duration.ofSeconds(2));
    }

    /** Starts the next key epoch. Only {@code informed} hears of it directly. */
    void changeMembers(List<TestReplica> newMembers, TestReplica informed) {
        members = List.copyOf(newMembers);
        keySet = createKeySet(keySet.getEpoch() + 1, members);
        informed.getLog().setKeySet(keySet);
    }

    Simulation getSimulation() {
        return simulation;
    }

    SimulatedNetwork getNetwork() {
        return simulation.getNetwork();
    }

    LogChecker getChecker() {
        return checker;
    }

    KeySet getInitialKeySet() {
        return initialKeySet;
    }

    KeySet getKeySet() {
        return keySet;
    }

    /** Returns the members, former members and future members. */
    List<TestReplica> getReplicas() {
        return List.copyOf(replicas);
    }

    List<TestReplica> getMembers() {
        return members;
    }

    Optional<TestReplica> findLeader() {
        return replicas.stream()
                .filter(TestReplica::isLeading)
                .max(Comparator.comparingLong(replica -> replica.getStatus().term()));
    }

    TestReplica getLeader() {
        return findLeader().orElseThrow();
    }

    List<TestReplica> getFollowers() {
        return getMembersExcept(getLeader());
    }

    List<TestReplica> getMembersExcept(TestReplica... excluded) {
        List<TestReplica> others = new ArrayList<>(members);
        others.removeAll(List.of(excluded));
        return others;
    }

    /** Returns whether an operator authorizes the first start at each replica that starts. That ends with the first block. */
    boolean isBootstrapping() {
        return bootstrapping && checker.getCommittedHeight() == 0;
    }

    void disableBootstrapping() {
        bootstrapping = false;
    }

    boolean isProposing() {
        return proposing;
    }

    void setProposing(boolean proposing) {
        this.proposing = proposing;
    }

    boolean isArchiving() {
        return archiving;
    }

    void setArchiving(boolean archiving) {
        this.archiving = archiving;
    }

    void isolate(TestReplica... side) {
        getNetwork().isolate(List.of(side).stream().map(TestReplica::getMachine).toList());
    }

    void runFor(Duration duration) {
        simulation.runFor(duration);
        checker.assertNoViolation();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        boolean reached = simulation.tryRunUntil(condition, TIMEOUT);
        checker.assertNoViolation();
        assertThat(reached)
                .as("seed %d: %s; %s", simulation.getSeed(), description, replicas)
                .isTrue();
    }

    /** Waits until each of {@code expected} has recovered and has committed blocks that are not yet proposed. */
    void waitUntilCommitting(List<TestReplica> expected) {
        long height = checker.getCommittedHeight() + 40;
        waitUntil(
                "replicas commit height " + height,
                () -> expected.stream()
                        .allMatch(replica ->
                                replica.isRecovered() && replica.getStatus().committedHeight() >= height));
    }

    /** Asserts that, after the blocks in flight, nothing is committed for several election timeouts. */
    void assertNotCommitting() {
        runFor(Duration.ofMillis(100));
        long height = checker.getCommittedHeight();
        runFor(Duration.ofSeconds(5));
        assertThat(checker.getCommittedHeight()).isEqualTo(height);
    }

    private static KeySet createKeySet(long epoch, List<TestReplica> members) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        members.forEach(member -> keySet.addMembers(Member.newBuilder()
                .setId(member.getId())
                .setPeerAddress(member.getMachine().getAddress())));
        return keySet.build();
    }
}
