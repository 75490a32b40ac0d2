package dev.troth.core.closing;

import dev.troth.proto.SelectionLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The pools as one event states them. Without an element, a claim is granted and nothing limits it. */
public final class LoggedPools implements GrantPools {
    private record LoggedClaim(SelectionLimit limit) implements PooledClaim {
        @Override
        public long getDemandKw() {
            return 0;
        }

        @Override
        public long getGrantedKw() {
            return limit.getGrantedKw();
        }

        @Override
        public long getAvailableKw() {
            return limit.getAvailableKw();
        }

        @Override
        public long getAttainableKw() {
            return limit.getAttainableKw();
        }

        @Override
        public boolean isProvisional() {
            return limit.getProvisional();
        }

        @Override
        public boolean isContested() {
            return limit.getContested();
        }

        @Override
        public List<String> listHolderIds() {
            return limit.getHolderIdsList();
        }

        @Override
        public List<String> listTakerIds() {
            return limit.getTakenByList();
        }
    }

    static final PooledClaim UNLIMITED = new LoggedClaim(SelectionLimit.newBuilder()
            .setGrantedKw(Long.MAX_VALUE)
            .setAvailableKw(Long.MAX_VALUE)
            .setAttainableKw(Long.MAX_VALUE)
            .build());

    private final Map<String, PooledClaim> claimsByResource = new HashMap<>();

    public LoggedPools(List<SelectionLimit> limits) {
        limits.forEach(limit -> claimsByResource.put(limit.getResource(), new LoggedClaim(limit)));
    }

    @Override
    public List<PooledClaim> loadClaims(ClosingRound round) {
        return round.getClosingState().getClaims().listAll().stream()
                .map(claim -> claimsByResource.getOrDefault(claim.resourceId, UNLIMITED))
                .toList();
    }
}
