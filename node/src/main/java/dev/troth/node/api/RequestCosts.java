package dev.troth.node.api;

import com.google.protobuf.Message;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.GetPledgeResult;
import dev.troth.proto.GetPledgesResponse;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import java.util.List;
import java.util.stream.Stream;

/** Estimates of the peak heap, in bytes, that a request or a response occupies. */
public final class RequestCosts {
    static final long REQUEST_COST = 8 << 10;

    /** A resource with 1,000 intervals, holders and energy balances; or the federation. */
    static final long VIEW_COST = 256 << 10;

    static final long ARCHIVE_COST = 16 << 20;

    /** One element of a listing, which shares its terms with the state. */
    private static final long LISTED_ITEM_COST = 256;

    /** One pledge in flight, without its serialized request. */
    private static final long PLEDGE_COST = 1 << 10;

    /** One parsed response or report of a batch, and its result. */
    private static final long EFFECT_ITEM_COST = 512;

    /** A condition that is a list is five objects, however short its encoding. */
    private static final long CONDITION_NODE_COST = 160;

    private static final long STRING_COST = 56;

    /** The parsed command, and its encoding on the way to the leader. */
    private static final long COST_PER_COMMAND_BYTE = 4;

    /** Apart from conditions, neither the objects of a response nor its JSON exceed its encoding by more. */
    private static final long COST_PER_RESPONSE_BYTE = 8;

    private RequestCosts() {}

    static long estimateListing(int limit) {
        int itemCount = limit == 0 ? ApiLimits.DEFAULT_PAGE_SIZE : Math.clamp(limit, 0, ApiLimits.MAX_PAGE_SIZE);
        return REQUEST_COST + itemCount * LISTED_ITEM_COST;
    }

    /** For a submission or a withdrawal, with its result on a stream. */
    static long estimatePledge(Command command) {
        PledgeTerms terms = command.getSubmitPledge().getTerms();
        if (!terms.hasCondition()) {
            return PLEDGE_COST + command.getSerializedSize();
        }
        return capCost(PLEDGE_COST
                + COST_PER_COMMAND_BYTE * command.getSerializedSize()
                + CONDITION_NODE_COST * countNodes(terms.getCondition()));
    }

    static long estimateUnaryPledge(Command command) {
        return PLEDGE_COST + estimatePledge(command);
    }

    static long estimateCommand(Command command) {
        int stringCount = command.getPutResource().getTerms().getAgentsCount()
                + command.getOpenRound().getTerms().getAudienceCount();
        return capCost(REQUEST_COST + COST_PER_COMMAND_BYTE * command.getSerializedSize() + STRING_COST * stringCount);
    }

    /** For responses to effects, or delivery reports, with their results. */
    static long estimateEffectBatch(Message request, int itemCount) {
        return REQUEST_COST + COST_PER_COMMAND_BYTE * request.getSerializedSize() + EFFECT_ITEM_COST * itemCount;
    }

    /** The pledges that it decodes, and their receipts. */
    static long estimateLookups(Message request, int itemCount) {
        return estimateEffectBatch(request, itemCount) + 2 * PLEDGE_COST * itemCount;
    }

    /** For a response that is not yet encoded. */
    public static long estimateResponse(Message response) {
        Stream<Pledge> pledges = switch (response) {
            case Round round -> round.getPledgesList().stream();
            case ListPledgesResponse page -> page.getPledgesList().stream();
            case GetPledgesResponse lookups -> lookups.getResultsList().stream().map(GetPledgeResult::getPledge);
            default -> Stream.empty();
        };
        long nodeCount = pledges.mapToLong(
                        pledge -> countNodes(pledge.getTerms().getCondition()))
                .sum();
        return COST_PER_RESPONSE_BYTE * response.getSerializedSize() + CONDITION_NODE_COST * nodeCount;
    }

    /** Only an invalid command costs more. It must be admitted, so that its caller gets 413 instead of 429. */
    private static long capCost(long costBytes) {
        return Math.min(costBytes, 8L * ApiLimits.MAX_MESSAGE_BYTES);
    }

    private static int countNodes(Condition condition) {
        List<Condition> children = switch (condition.getKindCase()) {
            case ALL_OF -> condition.getAllOf().getConditionsList();
            case ANY_OF -> condition.getAnyOf().getConditionsList();
            case AT_LEAST -> condition.getAtLeast().getConditionsList();
            default -> List.of();
        };
        int nodeCount = 1;
        for (Condition child : children) {
            nodeCount += countNodes(child);
        }
        return nodeCount;
    }
}
