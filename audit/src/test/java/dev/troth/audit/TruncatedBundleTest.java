package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.RoundExplanation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class TruncatedBundleTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    TruncatedBundleTest() {
        super(Rules.NEWEST, _ -> {});
    }

    /** A cut bundle equals an earlier export, so a verifier must accept it, and can only say where it ends. */
    @Test
    @Tag("known-issue")
    void claimsCompletenessOnlyUntilTheCut() throws Exception {
        settleRound();
        AuditBundle earlierExport = BundleFormat.decode(exportRound(ROUND_ID));
        long exportMillis = timeMillis;
        execute(b, DeliveryHistory.createDecline("b:declined"));
        deliverMessages();

        AuditBundle.Builder bundle = BundleFormat.decode(exportRound(ROUND_ID)).toBuilder();
        RoundExplanation complete = explainSettledBundle(bundle.build());
        assertThat(complete.getPledges(0).getEffectResponse()).isEqualTo(EffectResponse.EFFECT_RESPONSE_DECLINED);
        assertThat(complete.getRemainingKw()).isEqualTo(30);

        // A bundle lists its latest block first.
        while (bundle.getBlocksCount() > earlierExport.getBlocksCount()) {
            bundle.removeBlocks(0);
        }

        RoundExplanation truncated = explainSettledBundle(bundle.build());
        assertThat(truncated.getOutcome().getCommittedKw()).isEqualTo(100);
        assertThat(truncated.getPledges(0).getEffectResponse()).isEqualTo(EffectResponse.EFFECT_RESPONSE_UNSPECIFIED);
        assertThat(truncated.hasRemainingKw()).isFalse();
        assertThat(bundle.build()).isEqualTo(earlierExport);
        assertThat(truncated.getCompleteBeforeMillis()).isLessThanOrEqualTo(exportMillis);
        assertThat(complete.getCompleteBeforeMillis()).isGreaterThan(exportMillis);
    }

    /** A verifier that refused the bundle without its decline and notice would refuse the earlier export too. */
    @Test
    void exportsAParticipantBundleThatIsAPrefixOfTheLaterExport() throws Exception {
        settleRound();
        ByteString earlierExport = b.exportAsParticipant(ROUND_ID);
        execute(b, DeliveryHistory.createDecline("b:declined"));
        deliverMessages();
        ByteString laterExport = b.exportAsParticipant(ROUND_ID);

        ParticipantBundle.Builder bundle = BundleFormat.decodeParticipantBundle(laterExport).toBuilder();
        ParticipantBundle earlierBundle = BundleFormat.decodeParticipantBundle(earlierExport);
        while (bundle.getBatchesCount() > earlierBundle.getBatchesCount()) {
            bundle.removeBatches(bundle.getBatchesCount() - 1);
        }

        VerifiedParticipation complete = ParticipantVerifier.verify(getFederation(), laterExport);
        assertThat(complete.sent()).anyMatch(verified -> verified.message().hasEffectReport());
        assertThat(complete.received()).anyMatch(verified -> verified.message().hasNotice());
        assertThat(bundle.build()).isEqualTo(earlierBundle);
        assertThat(ParticipantVerifier.verify(getFederation(), earlierExport).isSettled())
                .isTrue();
    }

    private void settleRound() {
        organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
        execute(a, createRound(ROUND_ID, 100, 10_000));
        deliverMessages();
        execute(b, createResource("plant"));
        execute(
                b,
                createPledge(ROUND_ID, "declined", createTerms("b:plant", 70)),
                createPledge(ROUND_ID, "delivered", createTerms("b:plant", 30)));
        deliverMessages();
        skipTo(10_000);
    }

    private RoundExplanation explainSettledBundle(AuditBundle bundle) throws VerificationException {
        VerifiedRound round = BundleVerifier.verify(getFederation(), BundleFormat.encode(bundle));
        assertThat(round.isSettled()).isTrue();
        return RoundExplainer.explain(round);
    }
}
