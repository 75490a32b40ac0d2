package dev.troth.cli.round;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Round;
import java.util.List;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is a round. */
abstract class RoundCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ROUND", description = "A round, such as org-01:evening-peak.")
    Reference round = Reference.UNSET;

    @Override
    protected Reference getSubject() {
        return round;
    }

    final int printRound(Round result) {
        print(result, out -> RoundText.print(result, getOrganizationId(), out));
        return ExitStatus.SUCCESS;
    }

    final int printPledge(Pledge pledge) {
        print(pledge, out -> RoundText.printPledges(List.of(pledge), out));
        if (pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING || pledge.getChangePending()) {
            getErr().println(
                            "troth: UNKNOWN RESULT, the request may take effect: the round's home has not answered yet; repeat the command");
            return ExitStatus.UNKNOWN_RESULT;
        }
        return ExitStatus.SUCCESS;
    }
}
