package dev.troth.core.escrow;

import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.EffectNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * What a block did to this organization's pledges, in the order of execution.
 *
 * @param answeredPledges those whose offer or withdrawal the home answered
 */
public record EscrowOutput(
        List<PledgeView> answeredPledges,
        List<IssuedEffect> effects,
        List<EffectNotice> notices,
        List<IssuedWarning> warnings) {
    EscrowOutput() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
}
