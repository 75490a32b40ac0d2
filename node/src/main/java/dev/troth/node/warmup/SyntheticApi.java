package dev.troth.node.warmup;

import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.node.api.feed.EffectFeed;
import dev.troth.node.api.feed.FeedPage;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.json.Json;
import java.util.List;

/** Does with one organization's blocks what the API does: fills and reads the feeds, builds receipts, and converts JSON. */
final class SyntheticApi implements BlockListener {
    private final String organizationId;
    private final EffectFeed effects = new EffectFeed(new MemoryStateStore());
    private final List<Projection> feeds = List.of(effects, new RoundFeed(new MemoryStateStore(), 0));

    private Round lastRound = Round.getDefaultInstance();

    SyntheticApi(String organizationId) {
        this.organizationId = organizationId;
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        if (!block.sealed().getHeader().getOrganizationId().equals(organizationId)) {
            return;
        }
        long firstSequence = effects.getCount();
        for (Projection feed : feeds) {
            feed.onCertified(block);
            if (block.sealed().getCheckpoint() != null) {
                feed.captureChanges().encodeRows(_ -> {});
            }
        }
        var page = new FeedPage(Integer.MAX_VALUE, /* includesWarnings= */ true);
        effects.read(firstSequence, Long.MAX_VALUE, null, page);
        var _ = page.toResponse("cursor").toByteArray();
        var _ = block.output().events().list(Event.KindCase.ORGANIZATION);
        for (List<CommandResult> results : block.output().results()) {
            for (CommandResult result : results) {
                if (result instanceof CommandResult.OfRound opened) {
                    lastRound = opened.round().toProto();
                }
            }
        }
        block.output().answeredPledges().forEach(pledge -> convertPledge(pledge, block));
    }

    private void convertPledge(PledgeView view, CertifiedBlock block) {
        Pledge.Builder pledge = view.toProto().toBuilder();
        MessageLocation location = view.getAnswerLocation();
        if (location != null && location.getHeight() == block.height()) {
            pledge.setReceipt(block.proofs().getReceipt(location));
        }
        var _ = Json.printUtf8(pledge.build());
        var _ = pledge.build().toByteArray();
        var _ = Json.printUtf8(lastRound.toBuilder().addPledges(pledge).build());
        var request =
                SubmitPledgeRequest.newBuilder().setTerms(pledge.getTerms()).build();
        Json.parse(Json.printUtf8(request), SubmitPledgeRequest.newBuilder());
    }
}
