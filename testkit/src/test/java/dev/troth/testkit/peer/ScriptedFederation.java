package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.Federation;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Scripted organizations on one simulated network with a round trip of 40 ms. Times are virtual. */
final class ScriptedFederation {
    final Simulation simulation;
    final SimulatedNetwork network;
    final List<ScriptedGroup> groups = new ArrayList<>();
    final Federation definition;

    /** Returns once every stream has a route. */
    ScriptedFederation(long seed, int organizationCount) {
        simulation = new Simulation(seed);
        network = simulation.getNetwork();
        Federation.Builder builder = Federation.newBuilder().setId("test");
        for (int index = 0; index < organizationCount; index++) {
            groups.add(new ScriptedGroup(simulation, "org-" + index));
            builder.addOrganizations(groups.getLast().describeOrganization());
        }
        definition = builder.build();
        groups.forEach(group -> group.start(definition));
        runForMillis(1_500);
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Waits until {@code receiver} has exactly the messages that {@code sender} sent, and returns the time taken. */
    long awaitDeliveryMillis(ScriptedGroup sender, ScriptedGroup receiver) {
        return awaitDeliveryMillis(sender, receiver, Duration.ofSeconds(30));
    }

    long awaitDeliveryMillis(ScriptedGroup sender, ScriptedGroup receiver, Duration timeout) {
        long startMillis = simulation.getWallMillis();
        simulation.runUntil(
                receiver.id + " has all messages of " + sender.id,
                () -> receiver.getReceivedMessages(sender).size()
                        >= sender.getSentMessages(receiver).size(),
                timeout);
        assertThat(receiver.getReceivedMessages(sender).equals(sender.getSentMessages(receiver)))
                .as("the received messages equal the sent ones")
                .isTrue();
        return simulation.getWallMillis() - startMillis;
    }

    /** Returns the replicas of {@code sender} that send anything to {@code receiver} within half a second. */
    List<ScriptedReplica> findServingReplicas(ScriptedGroup sender, ScriptedGroup receiver) {
        Set<SimulatedMachine> servers = new HashSet<>();
        network.setFrameInterceptor((from, to, frame) -> {
            if (to.getOrganizationId().equals(receiver.id)
                    && parseResponse(frame).hasHeartbeat()) {
                servers.add(from);
            }
            return List.of(frame);
        });
        runForMillis(500);
        network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        return sender.replicas.stream()
                .filter(replica -> servers.contains(replica.machine))
                .toList();
    }

    /** Returns an empty request for a frame that is a response. */
    static StreamRequest parseRequest(ByteString frame) {
        try {
            StreamRequest request = StreamRequest.parseFrom(frame);
            return request.getSender().isEmpty() ? StreamRequest.getDefaultInstance() : request;
        } catch (InvalidProtocolBufferException exception) {
            return StreamRequest.getDefaultInstance();
        }
    }

    /** Returns an empty response for a frame that is a request. */
    static StreamResponse parseResponse(ByteString frame) {
        try {
            StreamResponse response = StreamResponse.parseFrom(frame);
            return response.getUnknownFields().isEmpty() ? response : StreamResponse.getDefaultInstance();
        } catch (InvalidProtocolBufferException exception) {
            return StreamResponse.getDefaultInstance();
        }
    }
}
