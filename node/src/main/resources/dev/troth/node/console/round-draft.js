// The text that an operator types to open a round, and its conversion to an OpenRound request.

import { formatZoneLimit } from './day-state.js';
import { formatInteger, parseMegawatts } from './quantities.js';
import { formatClockTime, parseLocalTime, parseTimeZone, toLocalTime } from './time.js';

const MINUTE_MILLIS = 60_000;
const QUARTER_HOUR_MILLIS = 15 * MINUTE_MILLIS;
const MAX_INTERVAL_COUNT = 1000;

/** Proposes a deadline in 10 minutes, and an hour of delivery from the next quarter hour at least 5 minutes later. */
export function createDraft(timeZone, nowMillis) {
  const roundUp = (millis, stepMillis) => Math.ceil(millis / stepMillis) * stepMillis;
  const deadline = roundUp(nowMillis + 10 * MINUTE_MILLIS, MINUTE_MILLIS);
  const start = roundUp(deadline + 5 * MINUTE_MILLIS, QUARTER_HOUR_MILLIS);
  const draft = { timeZone, proposedMillis: { deadline, start, end: start + 4 * QUARTER_HOUR_MILLIS } };
  formatProposedTimes(draft);
  return draft;
}

/** Sets a field to what the user typed. A proposed time keeps its instant in a new time zone; a typed one, its text. */
export function editDraft(draft, field, text) {
  draft[field] = text;
  delete draft.proposedMillis[field];
  if (field === 'timeZone') {
    formatProposedTimes(draft);
  }
}

function formatProposedTimes(draft) {
  let timeZone;
  try {
    timeZone = parseTimeZone(draft.timeZone.trim());
  } catch {
    // The user is still typing, and parseDraft refuses the zone until it is valid.
    return;
  }
  for (const [field, millis] of Object.entries(draft.proposedMillis)) {
    const { date, time } = toLocalTime(millis, timeZone);
    draft[field] = `${date} ${formatClockTime(time)}`;
  }
}

/** Returns `{errors}` with a message for each invalid field, and, if there is none, `name`, `timeZone` and `terms`. */
export function parseDraft(draft, nowMillis) {
  const errors = {};
  const parseOptional = (field, parse) => {
    const text = draft[field]?.trim();
    try {
      return text ? parse(text) : undefined;
    } catch (error) {
      errors[field] = error.message;
    }
  };
  const parseRequired = (field, parse) =>
    parseOptional(field, parse) ?? void (errors[field] ??= 'This field is required.');
  const rejectIf = (isInvalid, field, message) => isInvalid && (errors[field] = message);

  const name = parseRequired('name', parseName);
  const product = parseOptional('product', parseName);
  const audience = parseOptional('audience', parseNames);
  const intervalMinutes = parseOptional('interval', (text) => parseInteger(text, 1, 1440));
  const targetsKw = parseOptional('targets', parseTargets);
  const shortfallPrice = parseOptional('shortfallPrice', (text) => parseInteger(text, 0, 1e12));
  const hasTargets = Boolean(draft.targets?.trim());
  const targetKw = hasTargets ? targetsKw && Math.max(...targetsKw) : parseRequired('target', parseMegawatts);
  rejectIf(hasTargets && draft.target?.trim(), 'target', 'Leave this empty, because each interval has its own target.');
  rejectIf((hasTargets || shortfallPrice >= 0) && !draft.interval?.trim(), 'interval', 'A market day needs this field.');
  const capKw = parseOptional('cap', parseMegawatts);
  rejectIf(audience?.length === 0, 'audience', 'Name at least one organization, or leave the field empty.');
  rejectIf(capKw < targetKw, 'cap', 'The cap must be at least the target.');

  const options = {
    max_kw: parseOptional('maximum', parseMegawatts),
    max_price_per_mwh: parseOptional('maxPrice', (text) => parseInteger(text, -1e12, 1e12)),
    zones: parseOptional('zones', parseNames),
    zone_limits: parseOptional('zoneLimits', parseZoneLimits),
    standby_kw: parseOptional('standby', parseMegawatts),
    required_kw: parseOptional('required', parseMegawatts),
    acknowledge_within: parseOptional('acknowledgeWithin', (text) => `PT${parseInteger(text, 1, 900)}S`),
  };
  rejectIf(options.max_kw < (capKw ?? targetKw), 'maximum', 'The maximum must be at least the target and the cap.');
  rejectIf(options.zones?.length === 0, 'zones', 'Name at least one zone, or leave the field empty.');
  const isOptimized = intervalMinutes || options.zone_limits;
  rejectIf(capKw && isOptimized, 'cap', 'A round with intervals or zone limits takes a maximum, and no cap.');
  rejectIf(options.standby_kw && !capKw && !options.max_kw && !isOptimized, 'standby', 'Standby needs a cap or a maximum.');
  rejectIf(options.required_kw > targetKw, 'required', 'This must be at most the target.');

  const timeZone = parseRequired('timeZone', parseTimeZone);
  if (!timeZone) {
    return { errors };
  }
  const parseTime = (text) => new Date(parseLocalTime(text, timeZone, nowMillis));
  const [deadline, start, end] = ['deadline', 'start', 'end'].map((field) => parseRequired(field, parseTime));
  const decideBy = parseOptional('decideBy', parseTime);
  rejectIf(deadline <= nowMillis, 'deadline', 'The deadline has passed.');
  rejectIf(end <= deadline, 'end', 'Delivery must end after the deadline.');
  rejectIf(end <= start, 'end', 'Delivery must end after it starts.');
  rejectIf(decideBy <= deadline, 'decideBy', 'This time must be after the deadline.');
  const intervalCount = (end - start) / (intervalMinutes * MINUTE_MILLIS);
  if (intervalCount > 0) {
    const isWhole = Number.isInteger(intervalCount) && intervalCount <= MAX_INTERVAL_COUNT;
    rejectIf(!isWhole, 'interval', `This must divide the delivery into at most ${MAX_INTERVAL_COUNT} intervals.`);
    const message = `Delivery has ${intervalCount} intervals in ${timeZone}, but there are ${targetsKw?.length} targets.`;
    rejectIf(isWhole && targetsKw && targetsKw.length !== intervalCount, 'targets', message);
  }
  if (Object.keys(errors).length > 0) {
    return { errors };
  }
  const terms = {
    target_kw: targetKw,
    cap_kw: capKw,
    deadline,
    window: { start, end },
    decide_by: decideBy,
    product,
    audience,
    ...options,
  };
  if (intervalMinutes) {
    terms.intervals = {
      duration: `PT${intervalMinutes}M`,
      target_kw: targetsKw ?? Array(intervalCount).fill(targetKw),
      max_kw: terms.max_kw && Array(intervalCount).fill(terms.max_kw),
      shortfall: shortfallPrice === undefined ? undefined : { price_per_mwh: shortfallPrice },
    };
    delete terms.max_kw;
  }
  return { errors, name, timeZone, terms };
}

/** Returns `[label, value]` for each hard limit and each reaction to a loss. The value is absent if `terms` lack it. */
export function listRoundOptions(terms, formatKw) {
  return [
    ['Maximum', terms.max_kw && formatKw(terms.max_kw)],
    ['Highest price per MWh', terms.max_price_per_mwh !== undefined && formatInteger(terms.max_price_per_mwh)],
    ['Zones', terms.zones?.join(', ')],
    ['Zone limits', terms.zone_limits?.map(formatZoneLimit).join('; ')],
    ['Shortfall price per MWh', terms.intervals?.shortfall && formatInteger(terms.intervals.shortfall.price_per_mwh)],
    ['Standby', terms.standby_kw && formatKw(terms.standby_kw)],
    ['Stands down below', terms.required_kw && formatKw(terms.required_kw)],
    ['Acknowledge within', terms.acknowledge_within?.slice(2).replace('M', ' min ').replace('S', ' s').trim()],
  ];
}

/** A spreadsheet copies a column as lines, and a row with tabs. An empty cell would shift every later target. */
function parseTargets(text) {
  return text.split(/\r?\n|\t/).map((cell, index) => {
    try {
      return parseMegawattsOrZero(cell.trim());
    } catch (error) {
      throw new RangeError(`Target ${index + 1}: ${error.message}`);
    }
  });
}

function parseMegawattsOrZero(text) {
  return /^0(\.0*)?$/.test(text) ? 0 : parseMegawatts(text);
}

function parseZoneLimits(text) {
  return text.split(';').map((limit) => {
    const [, zone, value] = /^\s*(\S+?)\s*=\s*(.+?)\s*$/.exec(limit) ?? [];
    if (!zone) {
      throw new RangeError(`"${limit}" is not a limit such as line-7=50 or line-7=org-02:line-7.`);
    }
    return { zone: parseName(zone), ...(value.includes(':') ? { resource: value } : { max_kw: parseMegawattsOrZero(value) }) };
  });
}

function parseInteger(text, minimum, maximum) {
  const value = /^-?\d+$/.test(text) ? Number(text) : NaN;
  if (!(value >= minimum && value <= maximum)) {
    throw new RangeError(`"${text}" is not a whole number from ${minimum} to ${maximum}.`);
  }
  return value;
}

function parseNames(text) {
  return text
    .split(/[\s,;]+/)
    .filter(Boolean)
    .map(parseName);
}

function parseName(text) {
  // A browser resolves "." and ".." in a URL's path, so it cannot send them as names.
  if (!/^[\w.-]{1,64}$/.test(text) || /^\.\.?$/.test(text)) {
    throw new RangeError(`"${text}" is not a name of 1 to 64 letters, digits, ".", "_" or "-".`);
  }
  return text;
}
