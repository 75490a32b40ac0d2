package dev.troth.testkit.simulation.federation;

import dev.troth.testkit.fault.MachineFault;
import dev.troth.testkit.simulation.LinkImpairment;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Applies the faults of the matrix to one simulated replica.
 *
 * @param remoteMachines the other ends of the links in the fault's scope
 * @param bottleneckFactory creates one direction of a narrow link
 */
record MatrixFaults(
        Simulation simulation,
        SimulatedReplica replica,
        List<SimulatedMachine> remoteMachines,
        Supplier<LinkImpairment> bottleneckFactory) {
    /** The data, and the journal of the file system. */
    private static final int WRITES_PER_SYNC = 3;

    /** Returns the action that ends the fault. */
    Runnable inject(MachineFault.Kind kind) {
        SimulatedMachine machine = replica.getMachine();
        SimulatedStorage storage = machine.getStorage();
        return switch (kind) {
            case NONE -> () -> {};
            case KILL -> replica.beginOutage(SimulatedMachine::crash);
            case SIGTERM -> replica.terminate();
            case POWER_LOSS -> replica.beginOutage(SimulatedMachine::losePower);
            case PAUSE -> {
                machine.pause();
                yield machine::resume;
            }
            case SLOW_DISK -> {
                storage.setSyncLatency(
                        Duration.ofSeconds(WRITES_PER_SYNC).dividedBy(MachineFault.SLOW_DISK_WRITES_PER_SECOND));
                yield () -> storage.setSyncLatency(SimulatedStorage.DEFAULT_SYNC_LATENCY);
            }
            case FULL_DISK -> {
                storage.setFull(true);
                yield () -> storage.setFull(false);
            }
            case EMPTY_DISK -> {
                Runnable restart = replica.beginOutage(SimulatedMachine::crash);
                storage.erase();
                restart.run();
                yield () -> {};
            }
            case STARVED_CPU -> {
                var starved = new AtomicBoolean(true);
                throttleCpu(starved);
                yield () -> starved.set(false);
            }
            case CLOCK_AHEAD -> stepClock(MachineFault.CLOCK_STEP);
            case CLOCK_BEHIND -> stepClock(MachineFault.CLOCK_STEP.negated());
            case CUT ->
                Fault.combineActions(
                        List.of(inject(MachineFault.Kind.DROP_INBOUND), inject(MachineFault.Kind.DROP_OUTBOUND)));
            case DROP_INBOUND -> applyToLinks(remote -> blockLink(remote, machine));
            case DROP_OUTBOUND -> applyToLinks(remote -> blockLink(machine, remote));
            case DELAY -> impairOutbound(LinkImpairment.createDelay(MachineFault.LINK_DELAY));
            case LOSS ->
                impairOutbound(LinkImpairment.createLoss(MachineFault.LOSS_PERCENT, simulation.createRandom()));
            case NARROW -> {
                LinkImpairment inbound = bottleneckFactory.get();
                yield Fault.combineActions(List.of(
                        applyToLinks(remote -> impairLink(remote, machine, inbound)),
                        impairOutbound(bottleneckFactory.get())));
            }
        };
    }

    private void throttleCpu(AtomicBoolean starved) {
        if (starved.get()) {
            replica.getMachine().pause();
            simulation.schedule(
                    MachineFault.STARVED_CPU_PERIOD.minus(MachineFault.STARVED_CPU_QUOTA),
                    replica.getMachine()::resume);
            simulation.schedule(MachineFault.STARVED_CPU_PERIOD, () -> throttleCpu(starved));
        }
    }

    private Runnable stepClock(Duration offset) {
        replica.getMachine().setClockOffset(offset);
        return () -> replica.getMachine().setClockOffset(Duration.ZERO);
    }

    private Runnable impairOutbound(LinkImpairment impairment) {
        return applyToLinks(remote -> impairLink(replica.getMachine(), remote, impairment));
    }

    private Runnable applyToLinks(Function<SimulatedMachine, Runnable> fault) {
        return Fault.combineActions(remoteMachines.stream().map(fault).toList());
    }

    private Runnable blockLink(SimulatedMachine sender, SimulatedMachine receiver) {
        simulation.getNetwork().block(sender, receiver);
        return () -> simulation.getNetwork().unblock(sender, receiver);
    }

    private Runnable impairLink(SimulatedMachine sender, SimulatedMachine receiver, LinkImpairment impairment) {
        return simulation.getNetwork().impairLink(sender, receiver, impairment);
    }
}
