package dev.troth.testkit.load;

import dev.troth.core.store.StateStore;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Command;
import dev.troth.proto.Federation;
import dev.troth.proto.Slice;
import dev.troth.testkit.load.RecordedOrganization.RecordedBlock;
import dev.troth.testkit.load.RecordedOrganization.Settings;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs a workload through a federation in virtual time. A slice arrives one block interval after it was sent. */
final class TrafficRecorder {
    /** The blocks of one organization. The workload's clock starts at {@code startMillis}. */
    record Recording(List<RecordedOrganization.RecordedBlock> blocks, long startMillis) {}

    /** The first organization is the busiest. */
    private static final int RECORDED_INDEX = Integer.getInteger("recorded-index", 0);

    private static final long SETTLING_MILLIS = 100;
    /** Fixed, so that each recording of a workload has the same bytes. */
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

    private final Settings settings;
    private final Workload workload;
    private final List<String> organizationIds;
    private final List<RecordedOrganization> organizations = new ArrayList<>();
    private final RunClock clock = new RunClock(START);
    private final RequestFactory requests;

    private TrafficRecorder(
            Workload workload, List<String> organizationIds, List<? extends StateStore> stores, Settings settings) {
        this.settings = settings;
        this.workload = workload;
        this.organizationIds = organizationIds;
        for (int index = 0; index < organizationIds.size(); index++) {
            organizations.add(new RecordedOrganization(
                    organizationIds.get(index),
                    stores.get(index),
                    settings,
                    /* keepsBlocks= */ index == RECORDED_INDEX));
        }
        requests = new RequestFactory(workload, organizationIds, clock.toEpochMillis(0), Duration.ofDays(1));
    }

    /** {@code stores} has an empty store for each organization. */
    static Recording recordWorkload(
            Workload workload,
            List<String> organizationIds,
            List<? extends StateStore> stores,
            Duration blockInterval,
            Settings settings) {
        TrafficRecorder recorder = new TrafficRecorder(workload, organizationIds, stores, settings);
        recorder.provision();
        recorder.submitPledges(blockInterval.toNanos());
        return new Recording(recorder.organizations.get(RECORDED_INDEX).getBlocks(), recorder.clock.toEpochMillis(0));
    }

    /** Returns the recording in {@code file}. If there is no such file, it first writes that of {@code recorder}. */
    static Recording readOrRecord(Path file, Supplier<Recording> recorder) {
        try {
            if (Files.notExists(file)) {
                List<RecordedBlock> recorded = recorder.get().blocks();
                try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
                    for (RecordedBlock block : recorded) {
                        ArchivedBlock.newBuilder()
                                .setBlock(block.bytes())
                                .setCertificate(block.certificate())
                                .build()
                                .writeDelimitedTo(output);
                    }
                }
            }
            List<RecordedBlock> blocks = new ArrayList<>();
            try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
                ArchivedBlock block;
                while ((block = ArchivedBlock.parseDelimitedFrom(input)) != null) {
                    BlockHeader header =
                            BlockHeader.parseFrom(block.getCertificate().getHeader());
                    blocks.add(new RecordedBlock(block.getBlock(), header.getTimeMillis(), block.getCertificate()));
                }
            }
            return new Recording(blocks, START.toEpochMilli());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use -Drecording=" + file, e);
        }
    }

    private void provision() {
        Federation.Builder federation = Federation.newBuilder()
                .setId("benchmark")
                .setRulesVersion(settings.rules().encode());
        organizations.forEach(organization -> federation.addOrganizations(organization.toProto()));
        organizations.forEach(organization -> organization.addGenesis(federation.build()));
        for (int index = 0; index < workload.resources().size(); index++) {
            organizations
                    .get(workload.resources().get(index).organizationIndex())
                    .addCommand(Command.newBuilder().setPutResource(requests.createResourceRequest(index)));
        }
        for (int index = 0; index < workload.rounds().size(); index++) {
            organizations
                    .get(workload.rounds().get(index).homeIndex())
                    .addCommand(Command.newBuilder()
                            .setOpenRound(requests.createRoundRequest(index, clock.toEpochMillis(0))));
        }
        executeBlocks(clock.toEpochMillis(0) - 2, true);
        executeBlocks(clock.toEpochMillis(0) - 1, true);
    }

    private void submitPledges(long intervalNanos) {
        long endNanos = workload.measureEndNanos() + TimeUnit.MILLISECONDS.toNanos(SETTLING_MILLIS);
        List<PlannedPledge> pledges = workload.pledges();
        int index = 0;
        for (long nowNanos = 0; nowNanos < endNanos; nowNanos += intervalNanos) {
            for (; index < pledges.size() && pledges.get(index).sendNanos() <= nowNanos; index++) {
                organizations
                        .get(workload.getOrganizationIndex(pledges.get(index)))
                        .addCommand(Command.newBuilder().setSubmitPledge(requests.createPledgeRequest(index)));
            }
            executeBlocks(clock.toEpochMillis(nowNanos), false);
        }
    }

    private void executeBlocks(long timeMillis, boolean sendAllBatches) {
        List<Slice> slices = organizations.parallelStream()
                .flatMap(organization -> organization.executeBlock(timeMillis, sendAllBatches).stream())
                .toList();
        slices.forEach(slice ->
                organizations.get(organizationIds.indexOf(slice.getReceiver())).addSlice(slice));
    }
}
