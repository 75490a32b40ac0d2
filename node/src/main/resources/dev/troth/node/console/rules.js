// The console's only comparisons of rules versions.

/** Version 2 announces declines: an operator can send one, also before the outcome, and the home reports what remains. */
export function announcesDeclines(rulesVersion) {
  return rulesVersion >= 2;
}

/** Returns whether an undecided round aborts when its window ends. */
export function expiresWithWindow(rulesVersion) {
  return rulesVersion >= 2;
}

/** Returns how long before the end of its window an undecided round aborts. */
export function getDeliveryMarginMillis({ rules_version: rulesVersion, deadline, window }) {
  const maxMarginMillis = rulesVersion >= 3 ? 5000 : 0;
  return Math.min(maxMarginMillis, Math.floor((Date.parse(window.end) - Date.parse(deadline)) / 2));
}

/** Returns whether the replacement of a required pledge must reach that pledge's amount by default. */
export function requiresNamedAmount(rulesVersion) {
  return rulesVersion >= 2;
}
