// The console's only comparisons of rules versions.

/** Version 2 announces declines: an operator can send one, also before the outcome, and the home reports what remains. */
export function announcesDeclines(rulesVersion) {
  return rulesVersion >= 2;
}

/** Returns whether an undecided round aborts when its window ends. */
export function expiresWithWindow(rulesVersion) {
  return rulesVersion >= 2;
}

/** Returns whether the replacement of a required pledge must reach that pledge's amount by default. */
export function requiresNamedAmount(rulesVersion) {
  return rulesVersion >= 2;
}

/** Returns whether an organization takes the decline of a pledge that its home has not answered. */
export function declinesPendingPledges(rulesVersion) {
  return rulesVersion >= 3;
}

/** Returns whether a round has `assured_kw`, and warns of effects that are not acknowledged. */
export function warnsOfSilence(rulesVersion) {
  return rulesVersion >= 4;
}

/** Returns whether an operator can end a finalized round. */
export function hasStandDowns(rulesVersion) {
  return rulesVersion >= 4;
}

/** Returns whether an agent can report the energy that an effect delivered. */
export function hasDeliveryReports(rulesVersion) {
  return rulesVersion >= 4;
}

/** Returns whether a round can have intervals and zone limits. */
export function hasMarketDays(rulesVersion) {
  return rulesVersion >= 6;
}

/** Returns whether an organization refuses a delivery report that it cannot send to the round's home. */
export function refusesUnsendableReports(rulesVersion) {
  return rulesVersion >= 5;
}
