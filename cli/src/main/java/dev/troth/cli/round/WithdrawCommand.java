package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.proto.WithdrawPledgeRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code troth withdraw}. */
@Command(name = "withdraw", description = "Withdraw a pledge before its round's deadline.")
public final class WithdrawCommand extends RoundCommand {
    @Parameters(index = "1", paramLabel = "PLEDGE", description = "A pledge, such as org-02:p1.")
    Reference pledge = Reference.UNSET;

    @Override
    protected Reference getSubject() {
        return pledge;
    }

    @Override
    protected int execute(TrothClient client) {
        return printPledge(await(client.withdrawPledge(WithdrawPledgeRequest.newBuilder()
                .setRoundId(resolveId(round))
                .setName(resolveOwnName(pledge))
                .build())));
    }
}
