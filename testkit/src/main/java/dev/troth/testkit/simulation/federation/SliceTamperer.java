package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.Slice;
import dev.troth.proto.SliceFragment;
import dev.troth.proto.StreamResponse;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Duplicates, replays, drops and alters the slices that an organization sends, as an untrusted relay could. */
final class SliceTamperer implements SimulatedNetwork.FrameInterceptor {
    private final RunContext context;
    private final Choices choices;
    private final Map<String, List<Slice>> slicesBySender = new HashMap<>();
    private final List<String> duplicatingSenders = new ArrayList<>();
    private final List<String> forgingSenders = new ArrayList<>();

    SliceTamperer(RunContext context) {
        this.context = context;
        this.choices = context.createChoices();
    }

    List<Fault> listFaults() {
        return List.of(
                createFault("duplicate_slices", duplicatingSenders), createFault("forge_slices", forgingSenders));
    }

    @Override
    public List<ByteString> intercept(SimulatedMachine sender, SimulatedMachine receiver, ByteString frame) {
        String senderId = sender.getOrganizationId();
        if (senderId.equals(receiver.getOrganizationId()) || senderId.equals(FaultyOrganization.ID)) {
            return List.of(frame);
        }
        try {
            StreamResponse response = StreamResponse.parseFrom(frame);
            SliceFragment fragment = response.getFragment();
            if (fragment.getOffset() == 0 && fragment.getLast()) {
                Slice slice = Slice.parseFrom(fragment.getData());
                if (slice.getSender().equals(senderId)) {
                    return tamperWith(slice).stream()
                            .map(sent -> SliceForgeries.encodeFrame(response.getSubscriptionId(), sent))
                            .toList();
                }
            }
        } catch (InvalidProtocolBufferException _) {
            // The frame is a request.
        }
        return List.of(frame);
    }

    private List<Slice> tamperWith(Slice slice) {
        List<Slice> earlierSlices = slicesBySender.computeIfAbsent(slice.getSender(), _ -> new ArrayList<>());
        earlierSlices.add(slice);
        if (forgingSenders.contains(slice.getSender()) && choices.drawChance(0.3)) {
            context.incrementCounter("slice.forged");
            // The earlier slice may be addressed to another organization, or be signed by retired keys.
            return switch (choices.drawInt(0, 3)) {
                case 0 -> List.of(choices.drawElement(earlierSlices), slice);
                case 1 -> List.of();
                default -> List.of(SliceForgeries.forgeSlice(slice, choices), slice);
            };
        }
        if (duplicatingSenders.contains(slice.getSender())) {
            context.incrementCounter("slice.duplicated");
            List<Slice> sameStream = earlierSlices.stream()
                    .filter(earlier -> earlier.getReceiver().equals(slice.getReceiver()))
                    .toList();
            return List.of(slice, slice, choices.drawElement(sameStream));
        }
        return List.of(slice);
    }

    private static Fault createFault(String name, List<String> activeSenders) {
        return new Fault(name, organization -> {
            activeSenders.add(organization.getId());
            return () -> activeSenders.remove(organization.getId());
        });
    }
}
