package dev.troth.checker.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.troth.checker.history.Observation;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes an {@link Observation} as the number of its type, followed by its components in order. */
public final class ObservationCodec {
    private static final int ROUND_OPENED = 1;
    private static final int PLEDGE_REPLY = 2;
    private static final int PLEDGE_READ = 3;
    private static final int ROUND_READ = 4;
    private static final int OUTCOME_REPORT = 5;
    private static final int EFFECT_FEED_READ = 6;

    private ObservationCodec() {}

    public static void encode(Observation observation, CodedOutputStream output) throws IOException {
        switch (observation) {
            case Observation.RoundOpened(var roundId, var terms) -> writePrefix(ROUND_OPENED, roundId, terms, output);
            case Observation.PledgeReply(var organizationId, var request, var status, var errorCode, var receipt) -> {
                writePrefix(PLEDGE_REPLY, organizationId, request, output);
                output.writeEnumNoTag(status.getNumber());
                output.writeEnumNoTag(errorCode.getNumber());
                output.writeBoolNoTag(receipt != null);
                if (receipt != null) {
                    output.writeMessageNoTag(receipt);
                }
            }
            case Observation.PledgeRead(var organizationId, var pledge) ->
                writePrefix(PLEDGE_READ, organizationId, pledge, output);
            case Observation.RoundRead(var organizationId, var round) ->
                writePrefix(ROUND_READ, organizationId, round, output);
            case Observation.OutcomeReport(var organizationId, var outcome) ->
                writePrefix(OUTCOME_REPORT, organizationId, outcome, output);
            case Observation.EffectFeedRead(
                    var organizationId,
                    var pages,
                    var completeHeight,
                    var includesWarnings) -> {
                output.writeUInt32NoTag(EFFECT_FEED_READ);
                output.writeStringNoTag(organizationId);
                output.writeUInt32NoTag(pages.size());
                for (ListEffectsResponse page : pages) {
                    output.writeMessageNoTag(page);
                }
                output.writeInt64NoTag(completeHeight);
                output.writeBoolNoTag(includesWarnings);
            }
        }
    }

    public static Observation decode(CodedInputStream input) throws IOException {
        int type = input.readUInt32();
        String id = input.readString();
        return switch (type) {
            case ROUND_OPENED -> new Observation.RoundOpened(id, readMessage(RoundTerms.parser(), input));
            case PLEDGE_REPLY ->
                new Observation.PledgeReply(
                        id,
                        readMessage(SubmitPledgeRequest.parser(), input),
                        PledgeStatus.forNumber(input.readEnum()),
                        ErrorCode.forNumber(input.readEnum()),
                        input.readBool() ? readMessage(Receipt.parser(), input) : null);
            case PLEDGE_READ -> new Observation.PledgeRead(id, readMessage(Pledge.parser(), input));
            case ROUND_READ -> new Observation.RoundRead(id, readMessage(Round.parser(), input));
            case OUTCOME_REPORT -> new Observation.OutcomeReport(id, readMessage(RoundOutcome.parser(), input));
            case EFFECT_FEED_READ ->
                new Observation.EffectFeedRead(id, readPages(input), input.readInt64(), input.readBool());
            default -> throw new IOException("an observation has the unknown type " + type);
        };
    }

    public static <T extends MessageLite> T readMessage(Parser<T> parser, CodedInputStream input) throws IOException {
        return input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
    }

    private static void writePrefix(int type, String id, MessageLite message, CodedOutputStream output)
            throws IOException {
        output.writeUInt32NoTag(type);
        output.writeStringNoTag(id);
        output.writeMessageNoTag(message);
    }

    private static List<ListEffectsResponse> readPages(CodedInputStream input) throws IOException {
        List<ListEffectsResponse> pages = new ArrayList<>();
        for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
            pages.add(readMessage(ListEffectsResponse.parser(), input));
        }
        return pages;
    }
}
