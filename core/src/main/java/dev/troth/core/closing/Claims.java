package dev.troth.core.closing;

import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.GrantRequests;
import dev.troth.proto.RoundEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The claims of one round, in the order of their first pledges. A claim outlasts its withdrawn pledges. */
final class Claims {
    private final ClosingPledges pledges;
    private final List<Claim> claims = new ArrayList<>();
    private final Map<String, Claim> claimsByResource = new HashMap<>();
    /** Ends with the last shared pledge or later. It is null for a firm pledge. */
    private @Nullable Claim[] claimsByPledge = {};

    private int scannedCount;

    Claims(ClosingPledges pledges) {
        this.pledges = pledges;
    }

    /** The caller must not change the list. */
    List<Claim> listAll() {
        scanNewPledges();
        return claims;
    }

    @Nullable
    Claim findByResource(String resourceId) {
        scanNewPledges();
        return claimsByResource.get(resourceId);
    }

    /** Returns null for a firm pledge. */
    @Nullable
    Claim findByPledge(int index) {
        scanNewPledges();
        return index < claimsByPledge.length ? claimsByPledge[index] : null;
    }

    /** Returns false for a firm pledge. */
    boolean testClaim(int pledgeIndex, Predicate<Claim> predicate) {
        Claim claim = findByPledge(pledgeIndex);
        return claim != null && predicate.test(claim);
    }

    int getClaimIndex(int pledgeIndex) {
        Claim claim = findByPledge(pledgeIndex);
        return claim == null ? Selector.NO_CLAIM : claim.index;
    }

    /** Returns the pledged kW of the shared pledges that pass {@code isCounted}, by claim. */
    long[] sumPledges(IntPredicate isCounted) {
        long[] totalsKw = new long[listAll().size()];
        BitSet shared = pledges.getShared();
        for (int index = shared.nextSetBit(0); index >= 0; index = shared.nextSetBit(index + 1)) {
            if (isCounted.test(index)) {
                totalsKw[Objects.requireNonNull(claimsByPledge[index]).index] += pledges.getKw(index);
            }
        }
        return totalsKw;
    }

    /** Returns, by claim, what a decision commits or retains as standby. {@code dispositions} lists every pledge. */
    long[] sumDebits(Dispositions dispositions) {
        long[] debitKw = sumPledges(index -> dispositions.getDispositions(index) == Disposition.DISPOSITION_COMMITTED
                || dispositions.getDispositions(index) == Disposition.DISPOSITION_STANDBY);
        for (DispositionDetail detail : dispositions.getDetailsList()) {
            Claim claim = detail.getCommittedKw() == 0 ? null : findByPledge(detail.getNumber() - 1);
            if (claim != null) {
                debitKw[claim.index] -= pledges.getKw(detail.getNumber() - 1) - detail.getCommittedKw();
            }
        }
        return debitKw;
    }

    /** Returns whether each claim has, and expects, its element of {@code totalsKw}. */
    boolean isGranted(long[] totalsKw) {
        for (Claim claim : listAll()) {
            if (Math.min(claim.getGrantedKw(), claim.getExpectedKw()) < totalsKw[claim.index]) {
                return false;
            }
        }
        return isAttainable(totalsKw);
    }

    boolean isAttainable(long[] totalsKw) {
        for (Claim claim : listAll()) {
            if (claim.getAttainableKw() < totalsKw[claim.index]) {
                return false;
            }
        }
        return true;
    }

    Claims createGrantedCopy() {
        Claims copy = new Claims(pledges);
        listAll().forEach(claim -> copy.claims.add(claim.createGrantedCopy()));
        copy.claimsByPledge = new Claim[claimsByPledge.length];
        pledges.getShared().stream()
                .forEach(index -> copy.claimsByPledge[index] = copy.claims.get(getClaimIndex(index)));
        copy.scannedCount = scannedCount;
        return copy;
    }

    /** Returns the event with the requests that {@code createRequest} gives, or null if there is none. */
    RoundEvent.@Nullable Builder createRequests(Function<Claim, @Nullable GrantRequest> createRequest) {
        GrantRequests.Builder requests = GrantRequests.newBuilder();
        for (Claim claim : listAll()) {
            GrantRequest request = createRequest.apply(claim);
            if (request != null) {
                requests.addRequests(request);
            }
        }
        return requests.getRequestsCount() == 0 ? null : RoundEvent.newBuilder().setGrantsRequested(requests);
    }

    private void scanNewPledges() {
        if (scannedCount < pledges.size()) {
            BitSet shared = pledges.getShared();
            for (int index = shared.nextSetBit(scannedCount); index >= 0; index = shared.nextSetBit(index + 1)) {
                addPledge(index);
            }
            scannedCount = pledges.size();
        }
    }

    private void addPledge(int index) {
        Claim claim = claimsByResource.computeIfAbsent(
                pledges.parseOffer(index).getTerms().getResource(),
                resourceId -> new Claim(claims.size(), resourceId, pledges.getOwnerIndex(index)));
        if (claim.index == claims.size()) {
            claims.add(claim);
        }
        if (index >= claimsByPledge.length) {
            claimsByPledge = Arrays.copyOf(claimsByPledge, Math.max(pledges.size(), 2 * claimsByPledge.length));
        }
        claimsByPledge[index] = claim;
    }
}
