package dev.troth.testkit.simulation;

import java.util.HashMap;
import java.util.Map;

/** One direction of a client's TCP connection. It delivers in order, outside any process. */
public final class ClientLink {
    private final Simulation simulation;
    private final SimulatedMachine sender;
    private final SimulatedMachine receiver;
    private final Map<Long, Runnable> arrivalsBySequence = new HashMap<>();
    private long sentCount;
    private long deliveredCount;

    public ClientLink(Simulation simulation, SimulatedMachine sender, SimulatedMachine receiver) {
        this.simulation = simulation;
        this.sender = sender;
        this.receiver = receiver;
    }

    public void sendMessage(int byteCount, Runnable onArrival) {
        transmitMessage(sentCount++, byteCount, onArrival);
    }

    private void transmitMessage(long sequence, int byteCount, Runnable onArrival) {
        SimulatedNetwork network = simulation.getNetwork();
        if (network.isBlocked(sender, receiver) || !sender.isPoweredOn() || !receiver.isPoweredOn()) {
            simulation.schedule(
                    LinkImpairment.RETRANSMISSION_TIMEOUT, () -> transmitMessage(sequence, byteCount, onArrival));
            return;
        }
        simulation.scheduleNanos(network.drawTransitNanos(sender, receiver, byteCount), () -> {
            arrivalsBySequence.put(sequence, onArrival);
            for (Runnable next; (next = arrivalsBySequence.remove(deliveredCount)) != null; deliveredCount++) {
                next.run();
            }
        });
    }
}
