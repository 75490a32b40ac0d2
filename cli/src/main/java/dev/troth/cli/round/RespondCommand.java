package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.json.JsonLayout;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth respond}. */
@Command(name = "respond", description = "Acknowledge an effect, or decline a pledge from its round's deadline on.")
public final class RespondCommand extends ClientCommand {
    enum Response {
        ACKNOWLEDGE,
        DECLINE
    }

    @Parameters(index = "0", paramLabel = "EFFECT", description = "A pledge's id, such as org-02:p1.")
    Reference effect = Reference.UNSET;

    @Parameters(index = "1", paramLabel = "acknowledge|decline")
    Response response = Response.ACKNOWLEDGE;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Logged with the response.")
    String reason = "";

    @Override
    protected Reference getSubject() {
        return effect;
    }

    @Override
    protected int execute(TrothClient client) {
        Pledge pledge = await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId(resolveId(effect))
                .setResponse(
                        switch (response) {
                            case ACKNOWLEDGE -> EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
                            case DECLINE -> EffectResponse.EFFECT_RESPONSE_DECLINED;
                        })
                .setReason(reason)
                .build()));
        print(pledge, out -> {
            if (pledge.hasTerms()) {
                RoundText.printPledges(List.of(pledge), out);
            } else {
                out.println(pledge.getId() + " is " + JsonLayout.formatEnum(pledge.getEffectResponse())
                        + "; its terms are omitted, because its receipt could not be verified");
            }
        });
        return ExitStatus.SUCCESS;
    }
}
