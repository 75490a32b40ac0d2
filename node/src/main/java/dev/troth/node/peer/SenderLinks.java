package dev.troth.node.peer;

import dev.troth.proto.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The links to the replicas of one sender: this replica's own, and those through proxies. Runs on the receiving executor. */
final class SenderLinks {
    private final StreamReceiver receiver;
    private final String sender;
    private final List<ReplicaLink> links = new ArrayList<>();
    private List<Member> members = List.of();

    SenderLinks(StreamReceiver receiver, String sender) {
        this.receiver = receiver;
        this.sender = sender;
    }

    /** Keeps the links to the members that remain, and closes the others. */
    void setMembers(List<Member> members) {
        this.members = members;
        List<ReplicaLink> removed = links.stream()
                .filter(link -> members.stream().noneMatch(link::connectsTo))
                .toList();
        links.removeAll(removed);
        removed.forEach(ReplicaLink::close);
    }

    /**
     * Returns a link through {@code proxyId}, or a direct one if that is null. Attempt 0 leads to the member to which the
     * connecting replica keeps a spare connection, and later attempts lead to the other members in turn.
     */
    ReplicaLink getLink(@Nullable String proxyId, int attempt) {
        PeerContext context = receiver.getContext();
        int firstIndex = context.getFirstMemberIndex(proxyId == null ? context.getReplicaId() : proxyId);
        Member member = members.get(Math.floorMod(firstIndex + attempt, members.size()));
        for (ReplicaLink link : links) {
            if (Objects.equals(link.getProxyId(), proxyId) && link.connectsTo(member)) {
                return link;
            }
        }
        links.add(new ReplicaLink(receiver, sender, member, proxyId));
        return links.getLast();
    }

    List<ReplicaLink> listDirectLinks() {
        return listLinks(null);
    }

    List<ReplicaLink> listProxiedLinks() {
        List<ReplicaLink> proxied = new ArrayList<>();
        listProxyIds().forEach(proxyId -> proxied.addAll(listLinks(proxyId)));
        return proxied;
    }

    private List<ReplicaLink> listLinks(@Nullable String proxyId) {
        List<ReplicaLink> selected = new ArrayList<>();
        for (int attempt = 0; attempt < members.size(); attempt++) {
            selected.add(getLink(proxyId, attempt));
        }
        return selected;
    }

    /** Returns the other replicas of this organization. */
    List<String> listProxyIds() {
        PeerContext context = receiver.getContext();
        return context.getKeySet().getMembersList().stream()
                .map(Member::getId)
                .filter(id -> !id.equals(context.getReplicaId()))
                .toList();
    }

    /** Returns links to other members than {@code activeLink}'s. Those that share no machine with it come first. */
    List<ReplicaLink> listStandbyLinks(ReplicaLink activeLink) {
        List<ReplicaLink> candidates = new ArrayList<>();
        for (String proxyId : listProxyIds()) {
            if (!proxyId.equals(activeLink.getProxyId())) {
                candidates.add(getLink(proxyId, 0));
            }
        }
        candidates.addAll(listDirectLinks());
        candidates.removeIf(link -> link.connectsTo(activeLink.getMember()));
        return candidates;
    }

    void onTick(long elapsedMillis, long minTimeoutMillis, long marginMillis) {
        links.forEach(link -> link.onTick(elapsedMillis, minTimeoutMillis, marginMillis));
    }

    void close() {
        links.forEach(ReplicaLink::close);
    }
}
