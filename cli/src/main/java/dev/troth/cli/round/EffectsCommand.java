package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Text;
import dev.troth.client.EffectFeed;
import dev.troth.client.TrothClient;
import dev.troth.proto.Effect;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth effects}. */
@Command(name = "effects", description = "Print the effect feed: what this organization's resources must deliver.")
public final class EffectsCommand extends ClientCommand {
    private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

    @Option(names = "--resource", paramLabel = "RESOURCE", description = "Only this resource's effects.")
    @Nullable
    Reference resource;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Resume after an earlier run.")
    String cursor = "";

    @Option(names = "--follow", description = "Keep waiting for new effects.")
    boolean follow;

    @Override
    protected @Nullable Reference getSubject() {
        return resource;
    }

    @Override
    protected int execute(TrothClient client) {
        EffectFeed feed = client.openEffectFeed(resource == null ? "" : resolveId(resource), cursor);
        String previousCursor;
        do {
            previousCursor = feed.getCursor();
            for (Effect effect : feed.poll(follow ? FOLLOW_WAIT : Duration.ZERO)) {
                print(effect, out -> out.println(describe(effect)));
            }
        } while (!getOut().checkError() && (follow || !feed.getCursor().equals(previousCursor)));
        // After a write error, the feed's own cursor would skip the effects that were not printed.
        getErr().println("Resume with --after=" + Text.sanitize(previousCursor));
        return ExitStatus.SUCCESS;
    }

    private static String describe(Effect effect) {
        return Text.sanitize("%s: %s delivers %s during %s for %s%s"
                .formatted(
                        effect.getId(),
                        effect.getResource(),
                        formatPower(effect.getKw()),
                        Text.formatWindow(effect.getWindow()),
                        effect.getRoundId(),
                        effect.getLate() ? " (late)" : ""));
    }
}
