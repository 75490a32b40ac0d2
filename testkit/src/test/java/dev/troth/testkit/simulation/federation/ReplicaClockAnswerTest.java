package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.Role;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One replica's wrong clock changes none of its answers. */
class ReplicaClockAnswerTest extends AgentScenario {
    private static final ListEffectsRequest ACTIVE =
            ListEffectsRequest.newBuilder().setActive(true).build();

    @Test
    void fastReplicaListsAndDeclinesARunningEffect() {
        commitPledges("plant", "running");
        SimulatedReplica follower = findFollower();
        follower.getMachine().setClockOffset(Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(3));

        List<Effect> effects = listActiveEffects(follower);

        assertThat(effects).extracting(Effect::getId).containsExactly("org-2:running");
        var outage = DeclineResourceRequest.newBuilder()
                .setName("plant")
                .setWindow(effects.getFirst().getWindow())
                .build();
        assertThat(call(follower, service -> service.declineResource(ADMIN, outage))
                        .getDeclinedList())
                .containsExactly("org-2:running");
    }

    @Test
    void slowReplicaListsNoEndedEffect() {
        call(home.findLeader(), openRound("round", 1, Duration.ofSeconds(3), Duration.ofSeconds(5)));
        call(getReplica(0), submit("ended"));
        SimulatedReplica follower = findFollower();
        follower.getMachine().setClockOffset(Duration.ofHours(-1));
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(listEffectIds()).containsExactly("org-2:ended");
        assertThat(listActiveEffects(follower)).isEmpty();
    }

    @Test
    void restartedFastReplicaDoesNotExpireAToken() {
        var request = CreateTokenRequest.newBuilder()
                .setName("first")
                .setRole(Role.ROLE_AGENT)
                .setExpiresAtMillis(
                        simulation.getWallMillis() + Duration.ofMinutes(30).toMillis())
                .build();
        String secret = call(getReplica(0), service -> service.createToken(ADMIN, request))
                .getSecret();
        checkpointAndRestart();
        SimulatedReplica follower = findFollower();
        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        follower.getMachine().setClockOffset(Duration.ofHours(1));
        simulation.getNetwork().isolate(List.of(follower.getMachine()));
        restart.run();
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(call(follower, service -> service.authenticate(secret)).getTokenName())
                .isEqualTo("first");
        assertRefused(follower, service -> service.listEffects(FIRST, ACTIVE), ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    private List<Effect> listActiveEffects(SimulatedReplica replica) {
        return call(replica, service -> service.listEffects(ADMIN, ACTIVE)).getEffectsList();
    }
}
