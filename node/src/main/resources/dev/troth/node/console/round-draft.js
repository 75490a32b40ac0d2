// The text that an operator types to open a round, and its conversion to an OpenRound request.

import { formatInteger, parseMegawatts } from './quantities.js';
import { formatClockTime, parseLocalTime, parseTimeZone, toLocalTime } from './time.js';

const MINUTE_MILLIS = 60_000;
const QUARTER_HOUR_MILLIS = 15 * MINUTE_MILLIS;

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
  const targetKw = parseRequired('target', parseMegawatts);
  const capKw = parseOptional('cap', parseMegawatts);
  rejectIf(audience?.length === 0, 'audience', 'Name at least one organization, or leave the field empty.');
  rejectIf(capKw < targetKw, 'cap', 'The cap must be at least the target.');

  const options = {
    max_kw: parseOptional('maximum', parseMegawatts),
    max_price_per_mwh: parseOptional('maxPrice', (text) => parseInteger(text, -1e12, 1e12)),
    zones: parseOptional('zones', parseNames),
    standby_kw: parseOptional('standby', parseMegawatts),
    required_kw: parseOptional('required', parseMegawatts),
    acknowledge_within: parseOptional('acknowledgeWithin', (text) => `PT${parseInteger(text, 1, 900)}S`),
  };
  rejectIf(options.max_kw < (capKw ?? targetKw), 'maximum', 'The maximum must be at least the target and the cap.');
  rejectIf(options.zones?.length === 0, 'zones', 'Name at least one zone, or leave the field empty.');
  rejectIf(options.standby_kw && !capKw && !options.max_kw, 'standby', 'Standby needs a cap or a maximum.');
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
  return { errors, name, timeZone, terms };
}

/** Returns `[label, value]` for each hard limit and each reaction to a loss. The value is absent if `terms` lack it. */
export function listRoundOptions(terms, formatKw) {
  return [
    ['Maximum', terms.max_kw && formatKw(terms.max_kw)],
    ['Highest price per MWh', terms.max_price_per_mwh !== undefined && formatInteger(terms.max_price_per_mwh)],
    ['Zones', terms.zones?.join(', ')],
    ['Standby', terms.standby_kw && formatKw(terms.standby_kw)],
    ['Stands down below', terms.required_kw && formatKw(terms.required_kw)],
    ['Acknowledge within', terms.acknowledge_within?.slice(2).replace('M', ' min ').replace('S', ' s').trim()],
  ];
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
