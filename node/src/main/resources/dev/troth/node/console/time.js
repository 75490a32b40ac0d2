// Converts between instants, in milliseconds since the epoch, and local times in an IANA time zone.

const TIME_ZONE_KEY = 'troth.time-zone';
const DAY_MILLIS = 86_400_000;
const formatByTimeZone = new Map();

let displayTimeZone = localStorage.getItem(TIME_ZONE_KEY) ?? new Intl.DateTimeFormat().resolvedOptions().timeZone;

export function getDisplayTimeZone() {
  return displayTimeZone;
}

export function setDisplayTimeZone(timeZone) {
  displayTimeZone = timeZone;
  localStorage.setItem(TIME_ZONE_KEY, timeZone);
}

export function listTimeZones() {
  return [...new Set(['UTC', displayTimeZone, ...Intl.supportedValuesOf('timeZone')])];
}

/** Returns `{date: '2027-03-21', time: '14:05:00', offset: 'UTC+1'}`. `instant` may also be an RFC 3339 string. */
export function toLocalTime(instant, timeZone = displayTimeZone) {
  const parts = getFormat(timeZone).formatToParts(new Date(instant));
  const fields = Object.fromEntries(parts.map((part) => [part.type, part.value]));
  return {
    date: `${fields.year}-${fields.month}-${fields.day}`,
    time: `${fields.hour}:${fields.minute}:${fields.second}`,
    offset: fields.timeZoneName.replace('GMT', 'UTC').replace(/\+0$/, ''),
  };
}

function getFormat(timeZone) {
  if (!formatByTimeZone.has(timeZone)) {
    const twoDigitFields = ['month', 'day', 'hour', 'minute', 'second'].map((field) => [field, '2-digit']);
    const options = { timeZone, year: 'numeric', hourCycle: 'h23', timeZoneName: 'shortOffset' };
    formatByTimeZone.set(
      timeZone,
      new Intl.DateTimeFormat('en-US', { ...options, ...Object.fromEntries(twoDigitFields) }),
    );
  }
  return formatByTimeZone.get(timeZone);
}

/** Omits seconds that are 0. */
export function formatClockTime(time) {
  return time.replace(/:00$/, '');
}

export function formatTime(instant, timeZone) {
  const { date, time, offset } = toLocalTime(instant, timeZone);
  return `${date} ${formatClockTime(time)} ${offset}`;
}

export function formatWindow(window) {
  const start = toLocalTime(window.start);
  const end = toLocalTime(window.end);
  return start.date === end.date && start.offset === end.offset
    ? `${start.date} ${formatClockTime(start.time)}–${formatClockTime(end.time)} ${end.offset}`
    : `${formatTime(window.start)} – ${formatTime(window.end)}`;
}

/** Returns `4m 07s`, `2h 04m` or `3d 02h`. The units keep it from being read as a time of day. */
export function formatCountdown(millis) {
  const seconds = Math.ceil(millis / 1000);
  const [minutes, hours, days] = [60, 3600, 86_400].map((unitSeconds) => Math.floor(seconds / unitSeconds));
  const padCount = (count) => String(count).padStart(2, '0');
  if (days > 0) {
    return `${days}d ${padCount(hours % 24)}h`;
  }
  return hours > 0 ? `${hours}h ${padCount(minutes % 60)}m` : `${minutes}m ${padCount(seconds % 60)}s`;
}

/** Returns the zone's canonical name, or throws a RangeError. */
export function parseTimeZone(text) {
  const error = new RangeError(`"${text}" is not an IANA time zone, such as Europe/Paris or UTC.`);
  // Browsers also accept abbreviations, with surprising results: BST is Asia/Dhaka, and EST has no daylight saving.
  if (!text.includes('/') && text.toUpperCase() !== 'UTC') {
    throw error;
  }
  try {
    return getFormat(text).resolvedOptions().timeZone;
  } catch {
    throw error;
  }
}

/**
 * Returns the instant of `2027-03-21 14:05`, or of `14:05` on the local date of `nowMillis`. Throws a RangeError if the
 * time is malformed, or if a clock change skips or repeats it.
 */
export function parseLocalTime(text, timeZone, nowMillis) {
  const match = /^(?:(\d{4}-\d\d-\d\d)[ T]+)?(\d\d?):(\d\d)(:\d\d)?$/.exec(text);
  const [, date = toLocalTime(nowMillis, timeZone).date, hour = '', minute, seconds = ':00'] = match ?? [];
  const localText = `${date}T${hour.padStart(2, '0')}:${minute}${seconds}`;
  const localMillis = Date.parse(`${localText}Z`);
  // Date.parse rolls February 30 and 24:00 over, so the result must print as it was typed.
  if (Number.isNaN(localMillis) || !new Date(localMillis).toISOString().startsWith(localText)) {
    throw new RangeError(`"${text}" is not a 24-hour time such as 14:05 or 2027-03-21 14:05.`);
  }
  const offsets = new Set([-DAY_MILLIS, DAY_MILLIS].map((shift) => getOffsetMillis(localMillis + shift, timeZone)));
  const instants = [...offsets]
    .map((offset) => localMillis - offset)
    .filter((instant) => instant + getOffsetMillis(instant, timeZone) === localMillis);
  if (instants.length === 0) {
    throw new RangeError(`${text} does not exist in ${timeZone}: a clock change skips it.`);
  }
  if (instants.length > 1) {
    const choices = instants.map((instant) => formatTime(instant, 'UTC')).join(' and ');
    throw new RangeError(`${text} occurs twice in ${timeZone}, at ${choices}. Enter the round's times in UTC.`);
  }
  return instants[0];
}

function getOffsetMillis(instant, timeZone) {
  const { date, time } = toLocalTime(instant, timeZone);
  return Date.parse(`${date}T${time}Z`) - instant;
}
