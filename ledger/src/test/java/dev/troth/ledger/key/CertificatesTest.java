package dev.troth.ledger.key;

import static dev.troth.ledger.TestOrganization.FEDERATION_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CertificatesTest {
    private final TestOrganization organization = new TestOrganization("a", 4);
    private final KeySet keySet = organization.toProto().getKeySet();
    private final Certificate certificate = organization.send("b", "r").getCertificate();
    private final BlockHeader header = Certificates.getTrustedHeader(certificate);

    @Test
    void acceptsAMajority() throws Exception {
        assertThat(certificate.getSignaturesCount()).isEqualTo(3);
        assertThat(Certificates.verify(FEDERATION_ID, "a", keySet, certificate)).isEqualTo(header);
    }

    @Test
    void acceptsAHeaderThatIsLinkedToALaterCertificate() throws Exception {
        BlockHeader second = createSuccessor(header);
        Certificate linked = Certificates.linkHeader(header.toByteString(), linkToSuccessor(second));

        assertThat(Certificates.verify(FEDERATION_ID, "a", keySet, Certificates.copy(linked)))
                .isEqualTo(header);
        assertRejected(Certificates.copyWithoutLink(linked), "does not verify");
    }

    @Test
    void rejectsALinkThatIsBrokenOrPassesTheEndOfAnEpoch() {
        Certificate linked = linkToSuccessor(header);
        ByteString forged = header.toBuilder().setHeight(9).build().toByteString();

        assertRejected(linked.toBuilder().setHeader(forged).build(), "no hash chain");
        assertRejected(linkToSuccessor(header.toBuilder().setNextKeySet(keySet).build()), "no hash chain");
        assertRejected(
                certificate.toBuilder()
                        .addAllLaterHeaders(linked.getLaterHeadersList())
                        .build(),
                "does not verify");
    }

    private Certificate linkToSuccessor(BlockHeader first) {
        return Certificates.linkHeader(first.toByteString(), organization.certify(createSuccessor(first)));
    }

    private static BlockHeader createSuccessor(BlockHeader previous) {
        return previous.toBuilder()
                .setHeight(previous.getHeight() + 1)
                .setPreviousHash(Hashes.hashHeader(previous.toByteString()))
                .build();
    }

    @Test
    void rejectsHalfOfTheMembers() {
        assertRejected(certificate.toBuilder().removeSignatures(2).build(), "2 of the 3 required signatures");
    }

    @Test
    void rejectsARepeatedSigner() {
        assertRejected(
                certificate.toBuilder()
                        .setSignatures(2, certificate.getSignatures(0))
                        .build(),
                "is repeated");
    }

    @Test
    void rejectsACachedSignatureUnderAnotherMemberOrHeader() throws Exception {
        Certificates.verify(FEDERATION_ID, "a", keySet, certificate);
        for (int index : List.of(3, 4, -1)) {
            var moved = certificate.getSignatures(0).toBuilder().setMemberIndex(index);
            assertRejected(certificate.toBuilder().setSignatures(2, moved).build(), "does not verify");
        }
        ByteString otherHeader = header.toBuilder().setHeight(9).build().toByteString();
        assertRejected(certificate.toBuilder().setHeader(otherHeader).build(), "does not verify");
    }

    @Test
    void rejectsAnotherOrganizationsKeys() {
        assertRejected(new TestOrganization("b", 4).certify(header), "does not verify");
    }

    @Test
    void rejectsAHeaderOfAnotherFederationOrganizationOrEpoch() {
        assertRejected(
                organization.certify(header.toBuilder().setFederationId("x").build()), "federation_id");
        assertRejected(
                organization.certify(header.toBuilder().setOrganizationId("b").build()), "another organization");
        assertRejected(organization.certify(header.toBuilder().setKeyEpoch(1).build()), "key_epoch is 1, expected 0");
    }

    @Test
    void rejectsRetiredKeysAboveTheEndOfTheirEpoch() throws Exception {
        organization.rotateKeys("b", 3);
        KeyHistory history =
                KeyHistory.verify(TestOrganization.createFederation(organization), "a", organization.getKeyHistory());
        Certificate forged = new TestOrganization("a", 4)
                .certify(header.toBuilder().setHeight(3).build());

        assertThat(history.verifyCertificate(certificate)).isEqualTo(header);
        assertThat(history.verifyCertificate(organization.send("b", "r").getCertificate())
                        .getKeyEpoch())
                .isEqualTo(1);
        assertThatThrownBy(() -> history.verifyCertificate(forged)).hasMessageContaining("not in force at height 3");
    }

    @Test
    void rejectsKeySetsWithTooFewRepeatedOrWeakMembers() throws Exception {
        KeySets.validate(keySet);
        Member first = keySet.getMembers(0);
        ByteString identityPoint = ByteString.fromHex("01" + "00".repeat(31));
        assertInvalid(keySet.toBuilder().removeMembers(0).removeMembers(0), "members has 2 entries");
        assertInvalid(keySet.toBuilder().addMembers(first), "members[4].id repeats");
        assertInvalid(keySet.toBuilder().addMembers(first.toBuilder().setId("x")), "members[4].public_key repeats");
        assertInvalid(keySet.toBuilder().setMembers(0, first.toBuilder().setPublicKey(identityPoint)), "prime order");
    }

    @Test
    void readsItsOwnPemAndNamesWhatItExpectsOtherwise() {
        SigningKey key = SigningKey.generate(new SplittableRandom(1));
        assertThat(SigningKey.fromPem(key.toPem().replace("\n", "\r\n")).getPublicKey())
                .isEqualTo(key.getPublicKey());
        for (String pem : List.of(
                "", key.toPem().replace("PRIVATE", "PUBLIC"), key.toPem().replace("MC4", "!"))) {
            assertThatThrownBy(() -> SigningKey.fromPem(pem)).hasMessageContaining("expected an Ed25519 key");
        }
    }

    private void assertRejected(Certificate altered, String reason) {
        assertThatThrownBy(() -> Certificates.verify(FEDERATION_ID, "a", keySet, altered))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(reason);
    }

    private static void assertInvalid(KeySet.Builder keySet, String reason) {
        assertThatThrownBy(() -> KeySets.validate(keySet.build())).hasMessageContaining(reason);
    }
}
