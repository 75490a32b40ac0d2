package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.proto.Block;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.Organization;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * A version 1 block treats the fields, kinds and enum values of version 2 as release 0.1.0 does, which does not know them.
 * That release computed both checksums, from this class.
 */
final class NewerContentTest {
    private static final long RELEASED_MESSAGE_CHECKSUM = 1239094922L;
    private static final long RELEASED_COMMAND_CHECKSUM = 3602850247L;
    private static final int SEED_COUNT = 150;

    /** The numbers that version 2 assigns in some message, and the values that it adds to some enum. */
    private static final List<Integer> NEWER_NUMBERS = List.of(2, 3, 4, 5, 9, 9, 17, 18, 19, 20, 21);

    private static final List<Long> VALUES = List.of(0L, 2L, 3L, 8L, (1L << 32) + 8);
    private static final Condition CONDITION = Condition.newBuilder()
            .setAnyOf(ConditionList.newBuilder()
                    .addConditions(requirePledge("east:line"))
                    .addConditions(Condition.newBuilder().setRequiresResource("east:plant")))
            .build();

    private final SplittableRandom random = new SplittableRandom(1);
    private final CRC32C checksum = new CRC32C();

    @Test
    void messagesGiveTheEventsAndAnswersOfTheRelease() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var federation = new TestFederation(seed, "home", "east", "west");
            federation.corruptBatches(this::prependMutations);
            runRound(federation);
            for (TestOrganization organization : federation.getOrganizations()) {
                organization.events.forEach(event -> checksum.update(event.toByteArray()));
                organization.sent.values().stream()
                        .flatMap(List::stream)
                        .forEach(message -> checksum.update(message.toByteArray()));
            }
        }

        assertThat(checksum.getValue()).isEqualTo(RELEASED_MESSAGE_CHECKSUM);
    }

    @Test
    void commandsGiveTheHeadersOfTheRelease() {
        BlockExecutor executor = BlockExecutor.load(new MemoryStateStore());
        Organization.Builder home = Organization.newBuilder().setId("home").setKeySet(KeySet.getDefaultInstance());
        Block.Builder block = Block.newBuilder().setTimeMillis(START).setRulesVersion(1);
        Block first = block.clone()
                .setGenesis(Genesis.newBuilder()
                        .setOrganizationId("home")
                        .setFederation(Federation.newBuilder().addOrganizations(home)))
                .addCommandBatches(CommandBatch.newBuilder()
                        .setCaller(ADMIN)
                        .addCommands(createPut("home:plant", createResourceTerms(1_000_000)))
                        .addCommands(createOpen("home:r", createRoundTerms(10))))
                .build();
        executor.seal(executor.execute(executor.prepare(1, first.toByteString(), 0)));
        for (int height = 2; height < 20 * SEED_COUNT; height++) {
            Command command = createSubmit(
                    "home:r", "w" + height, createFirm("home:plant", 1).setCondition(CONDITION));
            ByteString batch = CommandBatch.newBuilder()
                    .setCaller(ADMIN)
                    .build()
                    .toByteString()
                    .concat(encodeField(
                            CommandBatch.COMMANDS_FIELD_NUMBER, mutateMessage(command.toByteString(), false)));
            ByteString bytes = block.setCheckpoint(height % 500 == 0)
                    .build()
                    .toByteString()
                    .concat(encodeField(Block.COMMAND_BATCHES_FIELD_NUMBER, batch));
            checksum.update(executor.seal(executor.execute(executor.prepare(height, bytes, 0)))
                    .getHeaderBytes()
                    .toByteArray());
        }

        assertThat(checksum.getValue()).isEqualTo(RELEASED_COMMAND_CHECKSUM);
    }

    private static void runRound(TestFederation federation) {
        federation.execute("east", ADMIN, createPut("east:plant", createResourceTerms(100)));
        federation.execute("west", ADMIN, createPut("west:plant", createResourceTerms(100)));
        federation.execute("home", OPERATOR, createOpen("home:r", createRoundTerms(20)));
        federation.runFor(100);
        federation.execute("east", AGENT, createSubmit("home:r", "line", createShared("east:plant", 20)));
        federation.execute(
                "west",
                AGENT,
                createSubmit("home:r", "p", createFirm("west:plant", 20).setCondition(CONDITION)));
        federation.runUntil(DEADLINE + 5_000);
        federation.execute("east", AGENT, createResponse("east:line", EFFECT_RESPONSE_DECLINED));
        federation.runFor(100);
    }

    /** Keeps the original messages, so that the round continues unless a mutation is valid. */
    private List<ByteString> prependMutations(List<ByteString> messages) {
        List<ByteString> result = new ArrayList<>();
        for (ByteString message : messages) {
            for (int count = 0; count < 4; count++) {
                result.add(mutateMessage(message, true));
            }
            result.add(message);
        }
        return result;
    }

    /** Changes one message, at a random depth. Unless {@code mayBreak}, the result parses with version 1's schema. */
    private ByteString mutateMessage(ByteString bytes, boolean mayBreak) {
        UnknownFieldSet fields;
        try {
            fields = UnknownFieldSet.parseFrom(bytes);
        } catch (InvalidProtocolBufferException _) {
            // A string, or packed numbers.
            return mayBreak
                    ? ByteString.copyFrom(new byte[] {drawElement(VALUES).byteValue()})
                    : bytes;
        }
        if (fields.asMap().isEmpty() || random.nextInt(5) == 0) {
            ByteString added = drawField(mayBreak ? drawElement(NEWER_NUMBERS) : 9 + 8 * random.nextInt(2), mayBreak);
            return random.nextBoolean() ? bytes.concat(added) : added.concat(bytes);
        }
        List<Integer> numbers = fields.asMap().keySet().stream().sorted().toList();
        int number = random.nextBoolean() ? numbers.getLast() : drawElement(numbers);
        List<ByteString> nested = fields.getField(number).getLengthDelimitedList();
        Field.Builder replacement = Field.newBuilder();
        if (nested.isEmpty()) {
            replacement.addVarint(drawElement(VALUES));
        }
        nested.forEach(value -> replacement.addLengthDelimited(mutateMessage(value, mayBreak)));
        return fields.toBuilder()
                .clearField(number)
                .addField(number, replacement.build())
                .build()
                .toByteString();
    }

    private ByteString drawField(int number, boolean mayBreak) {
        return switch (random.nextInt(4)) {
            case 0 -> encodeField(number, ByteString.fromHex("0801"));
            case 1 -> encodeField(number, ByteString.fromHex(mayBreak ? "ff" : ""));
            default -> encodeField(number, Field.newBuilder().addVarint(drawElement(VALUES)));
        };
    }

    private static ByteString encodeField(int number, ByteString value) {
        return encodeField(number, Field.newBuilder().addLengthDelimited(value));
    }

    private static ByteString encodeField(int number, Field.Builder field) {
        return UnknownFieldSet.newBuilder()
                .addField(number, field.build())
                .build()
                .toByteString();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
