package dev.troth.cli.day;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.client.PledgeResponse;
import dev.troth.client.TrothClient;
import dev.troth.proto.ApiError;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import dev.troth.protocol.json.JsonLayout;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.IntFunction;

/** Submits many pledges for one command, and reports those that were not accepted. */
public final class PledgeSubmission {
    private static final int MAX_REPORTED_COUNT = 50;

    private PledgeSubmission() {}

    /**
     * Returns the exit status.
     *
     * @param labels names the request with an index in an error message
     * @param printsJson prints every pledge's id, status and refusal to {@code out}, in place of the total
     */
    public static int submitPledges(
            TrothClient client,
            List<SubmitPledgeRequest> requests,
            IntFunction<String> labels,
            boolean printsJson,
            PrintWriter out,
            PrintWriter err) {
        List<PledgeResponse> responses = await(client.submitPledges(requests));
        int failedCount = 0;
        int unknownCount = 0;
        for (int index = 0; index < requests.size(); index++) {
            PledgeResponse response = responses.get(index);
            if (printsJson) {
                out.append(Json.print(createView(requests.get(index), response)))
                        .append('\n');
            }
            if (!response.isAccepted()) {
                unknownCount += response.isUnknown() ? 1 : 0;
                if (++failedCount <= MAX_REPORTED_COUNT) {
                    err.println("troth: " + labels.apply(index) + ": " + describeFailure(response));
                }
            }
        }
        String summary = (requests.size() - failedCount) + " pledges accepted";
        if (failedCount == 0 && !printsJson) {
            out.println(summary + ", with verified receipts");
        }
        out.flush();
        if (failedCount == 0) {
            return ExitStatus.SUCCESS;
        }
        err.printf(
                "troth: the bid is INCOMPLETE: %s, %d unknown, %d refused or withdrawn%s%n",
                summary,
                unknownCount,
                failedCount - unknownCount,
                failedCount > MAX_REPORTED_COUNT ? "; --json lists all" : "");
        return unknownCount > 0 ? ExitStatus.UNKNOWN_RESULT : ExitStatus.FAILURE;
    }

    private static Pledge.Builder createView(SubmitPledgeRequest request, PledgeResponse response) {
        var pledge = Pledge.newBuilder()
                .setId(Identifiers.join(
                        Identifiers.getOrganizationId(request.getTerms().getResource()), request.getName()))
                .setRoundId(request.getRoundId())
                .setTerms(request.getTerms())
                .setStatus(response.status());
        ApiError error = response.error();
        if (error != null) {
            pledge.setRefusal(error)
                    .setStatus(response.isRefused() ? PledgeStatus.PLEDGE_STATUS_REFUSED : response.status());
        }
        return pledge;
    }

    private static String describeFailure(PledgeResponse response) {
        ApiError error = response.error();
        String cause = error == null ? JsonLayout.formatEnum(response.status()) : Text.formatError(error);
        return response.isUnknown() ? "UNKNOWN RESULT, repeat the command: " + cause : cause;
    }
}
