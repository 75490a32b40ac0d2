package dev.troth.core.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.core.organization.Tokens;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WireSchema;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Validation;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.Inbox;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses each block and passes its slices through the inbox. Called serially, in height order. */
final class BlockVerifier {
    private static final Function<Rules, WireSchema> SCHEMAS = WireSchema.createAll(Block.getDescriptor());

    private final Tokens tokens;
    private long lastHeight;
    private long lastTimeMillis;
    private Rules lastRules = Rules.VERSION_1;

    /** Null before genesis. */
    private @Nullable Inbox inbox;

    BlockVerifier(@Nullable ChainState loaded, StateReader store) {
        tokens = new Tokens(store);
        if (loaded != null) {
            lastHeight = loaded.getHeight();
            lastTimeMillis = loaded.getTimeMillis();
            lastRules = loaded.getRules();
            inbox = new Inbox(loaded.getInboxState());
        }
    }

    VerifiedBlock verify(long height, ByteString blockBytes) {
        if (height != lastHeight + 1) {
            throw new InvariantViolation("the block at height=" + height + " follows height=" + lastHeight);
        }
        Rules rules = Rules.decode(readRulesVersion(blockBytes), "the log");
        Block block =
                Protobufs.parseTrusted(Block.parser(), SCHEMAS.apply(rules).hideNewerContent(blockBytes), "block");
        if (inbox == null) {
            ChainState initial = ChainState.fromGenesis(block.getGenesis());
            inbox = new Inbox(initial.getInboxState());
            lastRules = initial.getRules();
            if (block.getGenesis().hasAdminToken()) {
                tokens.registerToken(block.getGenesis().getAdminToken(), /* hasSecretRow= */ false);
            }
        }
        if (block.getRulesVersion() != rules.getVersion() || !rules.includes(lastRules)) {
            throw new InvariantViolation("the block at height=" + height + " has rules_version="
                    + block.getRulesVersion() + ", expected at least " + lastRules.getVersion());
        }
        lastRules = rules;
        lastTimeMillis = Math.max(lastTimeMillis, block.getTimeMillis());
        List<SliceVerdict> verdicts = new ArrayList<>(block.getSlicesCount());
        for (Slice slice : block.getSlicesList()) {
            verdicts.add(inbox.accept(slice));
        }
        for (CommandBatch batch : block.getCommandBatchesList()) {
            for (Command command : batch.getCommandsList()) {
                applyCommand(inbox, batch.getCaller(), command);
            }
        }
        lastHeight = height;
        return new VerifiedBlock(height, blockBytes, Hashes.hashInputs(blockBytes), block, verdicts, inbox.getState());
    }

    /** The state machine adds an organization and changes a token under the same conditions. */
    private void applyCommand(Inbox current, Caller caller, Command command) {
        boolean isRelevant = command.hasAddOrganization() || command.hasRegisterToken() || command.hasRevokeToken();
        if (!isRelevant
                || Validation.validateCommand(command, current.getState().getOrganizationId()) != null) {
            return;
        }
        if (!command.hasAddOrganization()) {
            tokens.applyCommand(caller, command, lastTimeMillis, lastRules);
        } else if (!lastRules.has(Feature.AUTHENTICATED_ADMISSIONS)
                || tokens.checkCaller(caller, lastTimeMillis) == null) {
            current.addOrganization(command.getAddOrganization());
        }
    }

    /** The version determines how the rest of the block is parsed. */
    private static int readRulesVersion(ByteString blockBytes) {
        CodedInputStream input = blockBytes.newCodedInput();
        int version = 0;
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == Block.RULES_VERSION_FIELD_NUMBER) {
                    version = input.readUInt32();
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException exception) {
            throw new InvariantViolation("trusted block is malformed: " + exception.getMessage(), exception);
        }
        return version;
    }
}
