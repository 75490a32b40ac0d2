package dev.troth.node.warmup;

import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Federation;
import dev.troth.proto.Role;
import dev.troth.proto.Slice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** Block executors that exchange certified slices in virtual time, on the calling thread. It is deterministic. */
public final class InMemoryFederation {
    public static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setSubject("admin")
            .setRole(Role.ROLE_ADMIN)
            .build();

    private record SentSlice(Slice slice, long arrivalMillis) {}

    private final Map<String, InMemoryOrganization> organizations = new LinkedHashMap<>();
    private final Queue<SentSlice> sentSlices = new ArrayDeque<>();
    private final long linkDelayMillis;
    private final BlockListener listener;

    /**
     * Creates a federation whose first blocks are still to be executed.
     *
     * @param createStore returns an empty store for an organization id
     * @param linkDelay a slice enters the receiver's first later block that is at least this much after the sender's
     * @param listener receives every organization's blocks
     */
    public InMemoryFederation(
            List<String> organizationIds,
            Rules rules,
            Function<String, ? extends StateStore> createStore,
            Duration linkDelay,
            BlockListener listener) {
        this.linkDelayMillis = linkDelay.toMillis();
        this.listener = listener;
        organizationIds.forEach(
                id -> organizations.put(id, new InMemoryOrganization(id, rules, createStore.apply(id))));
        Federation.Builder file = Federation.newBuilder().setId("in-memory").setRulesVersion(rules.encode());
        organizations.values().forEach(organization -> file.addOrganizations(organization.toProto()));
        organizations.values().forEach(organization -> organization.addGenesis(file.build(), ADMIN));
    }

    public void addCommand(String organizationId, Caller caller, Command.Builder command) {
        getOrganization(organizationId).addCommand(caller, command.build());
    }

    /** The organization executes no block before {@code resumeMillis}, and keeps its inputs until then. */
    public void pauseOrganization(String organizationId, long resumeMillis) {
        getOrganization(organizationId).pauseUntil(resumeMillis);
    }

    /**
     * Gives a block to each organization that has an input or a due timer.
     *
     * @param flush whether to send the messages that are not urgent too
     */
    public void executeBlocks(long timeMillis, boolean flush) {
        while (!sentSlices.isEmpty() && sentSlices.element().arrivalMillis() <= timeMillis) {
            Slice slice = sentSlices.remove().slice();
            getOrganization(slice.getReceiver()).addSlice(slice);
        }
        Consumer<Slice> sendSlice = slice -> sentSlices.add(new SentSlice(slice, timeMillis + linkDelayMillis));
        for (InMemoryOrganization organization : organizations.values()) {
            CertifiedBlock block = organization.executeBlock(timeMillis);
            if (block != null) {
                listener.onCertified(block);
                organization.buildSlices(block).forEach(sendSlice);
            }
            if (flush) {
                organization.takeHeldSlices().forEach(sendSlice);
            }
        }
    }

    private InMemoryOrganization getOrganization(String id) {
        return Objects.requireNonNull(organizations.get(id), id);
    }
}
