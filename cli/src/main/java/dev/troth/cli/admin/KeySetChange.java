package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A command that starts a new key epoch, and waits until a majority of its members work in it. */
abstract class KeySetChange extends ClientCommand {
    /** Returns the members of the next epoch. Returning the current ones makes a repeated command succeed. */
    abstract List<Member> computeMembers(ReplicaGroup.View current);

    /** Runs once the organization has logged {@code next}. */
    void onLogged(KeySet next) {}

    @Override
    protected final int execute(TrothClient client) throws VerificationException {
        try (var group = new ReplicaGroup(connection, client, getOrganizationId())) {
            ReplicaGroup.View view = group.fetchConfirmedView();
            List<Member> members = computeMembers(view);
            long epoch = view.keySet().getEpoch();
            if (!members.equals(view.keySet().getMembersList())) {
                KeySet next = KeySet.newBuilder()
                        .setEpoch(view.keySet().getEpoch() + 1)
                        .addAllMembers(members)
                        .build();
                KeySets.validate(next);
                await(client.changeKeySet(next));
                onLogged(next);
                epoch = next.getEpoch();
            }
            view = waitUntilInForce(group, epoch);
            KeySet keySet = view.keySet();
            print(
                    keySet,
                    out -> out.printf(
                            "%s is in key epoch %d with %s%n",
                            getOrganizationId(),
                            keySet.getEpoch(),
                            keySet.getMembersList().stream().map(Member::getId).collect(Collectors.joining(", "))));
            return ExitStatus.SUCCESS;
        }
    }

    private ReplicaGroup.View waitUntilInForce(ReplicaGroup group, long epoch) {
        ReplicaGroup.View view = group.pollUntil(current -> isInForce(current, epoch), connection.getTimeout());
        if (!isInForce(view, epoch)) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "epoch=" + epoch + " is logged, but a majority is not ready or a former member still votes;"
                            + " keep it running while `troth replica status --json` lists it in voter_ids");
        }
        return view;
    }

    /** While a former member is still a Raft voter, stopping it leaves a group that one restart can block. */
    private static boolean isInForce(ReplicaGroup.View view, long epoch) {
        List<String> memberIds =
                view.keySet().getMembersList().stream().map(Member::getId).toList();
        List<ReplicaStatus> readyStatuses = view.statuses().entrySet().stream()
                .filter(entry -> view.isReady(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return view.keySet().getEpoch() >= epoch
                && readyStatuses.size() >= KeySets.getQuorum(view.keySet())
                && readyStatuses.stream().allMatch(status -> memberIds.containsAll(status.getVoterIdsList()));
    }
}
