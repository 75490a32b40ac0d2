package dev.troth.testkit.growth;

/**
 * One point of the growth benchmark.
 *
 * @param agentCount each agent has one resource
 * @param openRoundCount rounds that stay open throughout, and get no pledge
 */
public record FederationSize(int organizationCount, int agentCount, int pledgesPerSecond, int openRoundCount) {
    /** Returns a federation with the same rate and the same number of open rounds per organization. */
    public FederationSize scaleTo(int newOrganizationCount, int newAgentCount) {
        return new FederationSize(
                newOrganizationCount,
                newAgentCount,
                Math.toIntExact((long) pledgesPerSecond * newOrganizationCount / organizationCount),
                Math.toIntExact((long) openRoundCount * newOrganizationCount / organizationCount));
    }
}
