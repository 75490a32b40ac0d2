import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.Federation;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Pledges 1 kW to each round, and prints each outcome as a line of JSON. The SDK verifies every receipt.
 *
 * <p>Arguments: FEDERATION_FILE ORGANIZATION_ID ROUND_ID... The token is in TROTH_TOKEN.
 */
public final class OldJavaClient {
    private OldJavaClient() {}

    public static void main(String[] args) throws IOException {
        Federation federation = Json.readFile(Path.of(args[0]), Federation.newBuilder()).build();
        List<String> roundIds = List.of(args).subList(2, args.length);
        try (TrothClient client = TrothClient.newBuilder()
                .setFederation(federation)
                .setOrganization(args[1])
                .setToken(System.getenv("TROTH_TOKEN"))
                .build()) {
            for (String roundId : roundIds) {
                await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                        .setRoundId(roundId)
                        .setName("java-" + roundId.replace(':', '-'))
                        .setTerms(PledgeTerms.newBuilder().setResource(args[1] + ":plant").setKw(1))
                        .build()));
            }
            for (String roundId : roundIds) {
                Round round = await(client.awaitOutcome(roundId));
                System.out.println(Json.print(round));
            }
        } catch (ApiException e) {
            // The source launcher cannot print an exception that another thread created.
            System.err.println(e);
            System.exit(1);
        }
    }
}
