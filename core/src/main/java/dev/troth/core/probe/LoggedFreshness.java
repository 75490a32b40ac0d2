package dev.troth.core.probe;

import dev.troth.proto.PeerFreshness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The freshness that one round event states. Only a replay of the home's blocks checks its round trips. */
public final class LoggedFreshness implements Freshness {
    private final String homeId;
    private final long timeMillis;
    private final Map<String, PeerFreshness> peers = new HashMap<>();

    public LoggedFreshness(String homeId, List<PeerFreshness> evidence, long timeMillis) {
        this.homeId = homeId;
        this.timeMillis = timeMillis;
        evidence.forEach(peer -> peers.put(peer.getOrganizationId(), peer));
        peers.remove(homeId);
    }

    @Override
    public String getHomeId() {
        return homeId;
    }

    @Override
    public long getTimeMillis() {
        return timeMillis;
    }

    @Override
    public @Nullable PeerFreshness findEvidence(String organizationId) {
        return peers.get(organizationId);
    }
}
