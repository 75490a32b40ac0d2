package dev.troth.checker;

import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every organization's model, at a point after which no log mentions {@code roundIds}. It is only read, from several threads.
 *
 * @param rounds the homes' models of {@code roundIds}
 */
record FederationModel(Map<String, OrganizationModel> organizations, Set<String> roundIds, List<RoundModel> rounds) {
    FederationModel(Map<String, OrganizationModel> organizations, Set<String> roundIds) {
        this(
                organizations,
                roundIds,
                organizations.values().parallelStream()
                        .flatMap(organization -> roundIds.stream().map(organization.homeRounds::get))
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Returns whether either organization has ended its stream to the other. */
    boolean areDisconnected(String firstId, String secondId) {
        OrganizationModel first = organizations.get(firstId);
        OrganizationModel second = organizations.get(secondId);
        return (first != null && first.log.isDisconnected(secondId))
                || (second != null && second.log.isDisconnected(firstId));
    }

    /** Returns the members that had told {@code receiverId} by {@code height} that they have no outcome of the round. */
    Set<String> findAbandoningIds(String receiverId, String roundId, long height) {
        Participation receiver = findParticipation(receiverId, roundId);
        if (receiver == null) {
            return Set.of();
        }
        Set<String> ids = new HashSet<>();
        receiver.abandonmentHeights.forEach((senderId, receivedHeight) -> {
            Participation sender = findParticipation(senderId, roundId);
            if (receivedHeight <= height && sender != null && sender.isAbandoned()) {
                ids.add(senderId);
            }
        });
        return ids;
    }

    /** Lists those of {@link #roundIds}. */
    List<Participation> listParticipations(OrganizationModel organization) {
        return roundIds.stream()
                .map(organization.participations::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Lists those of {@link #roundIds}. */
    List<LocalPledge> listPledges(OrganizationModel organization) {
        return roundIds.stream()
                .flatMap(roundId -> organization.escrow.listPledges(roundId).stream())
                .toList();
    }

    @Nullable
    RoundModel findRound(String roundId) {
        OrganizationModel home =
                Identifiers.isValidId(roundId) ? organizations.get(Identifiers.getOrganizationId(roundId)) : null;
        return home == null ? null : home.homeRounds.get(roundId);
    }

    @Nullable
    Participation findParticipation(String organizationId, String roundId) {
        OrganizationModel organization = organizations.get(organizationId);
        return organization == null ? null : organization.participations.get(roundId);
    }

    @Nullable
    LocalPledge findLocalPledge(String organizationId, String name) {
        OrganizationModel organization = organizations.get(organizationId);
        return organization == null ? null : organization.escrow.pledgesByName.get(name);
    }

    @Nullable
    LocalPledge findLocalPledge(String pledgeId) {
        return Identifiers.isValidId(pledgeId)
                ? findLocalPledge(Identifiers.getOrganizationId(pledgeId), Identifiers.getName(pledgeId))
                : null;
    }

    /** Returns the home's entry for a pledge that its own organization logged as accepted. */
    @Nullable
    HomePledge findHomePledge(String organizationId, String name, LocalPledge local) {
        RoundModel round = findRound(local.roundId);
        HomePledge pledge = round == null ? null : round.findPledge(local.number);
        return pledge != null && pledge.organizationId.equals(organizationId) && pledge.name.equals(name)
                ? pledge
                : null;
    }
}
