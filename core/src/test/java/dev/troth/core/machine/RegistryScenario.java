package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.Governance;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.RegistryMember;
import dev.troth.proto.SignedChange;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The organization north is the registrar, and any 2 of 3 governance keys sign a change. */
abstract class RegistryScenario extends Scenario {
    static final String REGISTRAR = "north";
    static final List<SigningKey> KEYS = IntStream.range(0, 4)
            .mapToObj(index -> SigningKey.generate(new SplittableRandom(index)))
            .toList();

    static Governance createGovernance(int threshold, List<SigningKey> keys) {
        Governance.Builder governance = Governance.newBuilder().setThreshold(threshold);
        keys.forEach(key ->
                governance.addKeysBuilder().setName("key-" + KEYS.indexOf(key)).setPublicKey(key.getPublicKey()));
        return governance.build();
    }

    static Registrar.Builder createRegistrar(String organizationId) {
        return Registrar.newBuilder()
                .setOrganizationId(organizationId)
                .setGovernance(createGovernance(2, KEYS.subList(0, 3)));
    }

    static SignedChange signChange(RegistryChange.Builder change, int... keyIndexes) {
        SignedChange.Builder signed = SignedChange.newBuilder().setChange(change);
        Arrays.stream(keyIndexes)
                .forEach(index -> signed.addSignatures(KEYS.get(index).signChange(change.build())));
        return signed.build();
    }

    CommandResult execute(String organizationId, RegistryCommand.Builder command) {
        return federation.execute(
                organizationId, ADMIN, Command.newBuilder().setRegistry(command).build());
    }

    void adoptRegistrar(Registrar.Builder registrar, String... organizationIds) {
        for (String id : organizationIds) {
            assertThat(execute(id, RegistryCommand.newBuilder().setAdopt(registrar)))
                    .isInstanceOf(CommandResult.Recorded.class);
        }
        federation.runFor(2 * REPLY_MILLIS);
    }

    Registry getRegistry(String organizationId) {
        return federation
                .getOrganization(organizationId)
                .query(queries -> queries.getRegistry().describeRegistry());
    }

    RegistryMember getMember(String organizationId, String memberId) {
        return getRegistry(organizationId).getMembersList().stream()
                .filter(member -> member.getId().equals(memberId))
                .findFirst()
                .orElseThrow();
    }

    RegistryChange.Builder createNextChange() {
        Registry registry = getRegistry(REGISTRAR);
        return RegistryChange.newBuilder()
                .setFederationId("test")
                .setVersion(registry.getVersion() + 1)
                .setPreviousHash(registry.getHeadHash())
                .setReason("test");
    }

    ApiError submitChange(SignedChange change) {
        return getRefusal(execute(REGISTRAR, RegistryCommand.newBuilder().setSubmitChange(change)));
    }

    void applyChange(RegistryChange.Builder change) {
        assertThat(submitChange(signChange(change, 0, 2)).getMessage()).isEmpty();
        federation.runFor(REPLY_MILLIS);
    }
}
