// Parses and formats amounts. The API's largest, 10^15 kW, is exact as a JavaScript number.

// The locale is fixed, so that two operators read the same digits and separators.
const INTEGER_FORMAT = new Intl.NumberFormat('en-US');

export function formatInteger(value) {
  return INTEGER_FORMAT.format(value);
}

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? '' : 's'}`;
}

/** Exact: 40,001 kW is `40.001 MW`. */
export function formatPower(kw = 0) {
  const fraction = `.${String(kw % 1000).padStart(3, '0')}`.replace(/\.?0*$/, '');
  return `${formatInteger(Math.floor(kw / 1000))}${fraction} MW`;
}

/** Returns the kW of `800`, `12.5` or `800 MW`, or throws a RangeError. A comma has two readings, so it is refused. */
export function parseMegawatts(text) {
  const [, whole, fraction = ''] = /^(\d{1,12})(?:\.(\d{1,3}))? ?(?:MW)?$/.exec(text) ?? [];
  const kw = Number(whole) * 1000 + Number(fraction.padEnd(3, '0'));
  if (!(kw > 0)) {
    throw new RangeError(`"${text}" is not a positive number of MW such as 800 or 12.5, with at most 3 decimals.`);
  }
  return kw;
}

/** Returns the kWh of `700` or `700 kWh`, or throws a RangeError. A comma or a point has two readings, so it is refused. */
export function parseKilowattHours(text) {
  const [, digits] = /^(\d{1,15}) ?(?:kWh)?$/.exec(text) ?? [];
  if (digits === undefined) {
    throw new RangeError(`"${text}" is not a whole number of kWh such as 700, without separators.`);
  }
  return Number(digits);
}

/** Names the first few of `ids`, and counts the rest. */
export function formatIds(ids, maximumCount) {
  const omittedCount = ids.length - maximumCount;
  return ids.slice(0, maximumCount).join(', ') + (omittedCount > 0 ? ` and ${omittedCount} more` : '');
}
