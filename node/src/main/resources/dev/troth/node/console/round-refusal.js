// Restates the API's refusal of a new round in the terms of the form.

import { formatTime } from './time.js';

const TITLES_BY_FIELD = {
  target_kw: 'Target',
  cap_kw: 'Cap',
  deadline: 'Pledge deadline',
  'window.start': 'Delivery starts',
  'window.end': 'Delivery ends',
  window: 'Delivery',
  decide_by: 'Abort if undecided at',
  audience: 'Organizations',
  product: 'Product',
  max_kw: 'Maximum',
  max_price_per_mwh: 'Highest price per MWh',
  zones: 'Zones',
  zone_limits: 'Zone limits',
  'intervals.duration': 'Interval',
  'intervals.target_kw': 'Targets',
  standby_kw: 'Standby',
  required_kw: 'Stand down below',
  acknowledge_within: 'Acknowledge within',
};

// A plain word is a field only at the start of the message or before "=": elsewhere it can be a user's name.
const FIELD_PATTERN = /(?:^[a-z_.]+|(?<= )[a-z]+[_.][a-z_.]+|(?<= )[a-z]+(?==))(=?)/g;
const INSTANT_PATTERN = /\d{4}-\d\d-\d\dT[\d:.]+Z/g;

/** Replaces field names with the form's titles, instants with times in `timeZone`, and durations with seconds. */
export function formatRoundRefusal(message, timeZone) {
  return message
    .replace(FIELD_PATTERN, (text, equalsSign) => {
      const field = equalsSign ? text.slice(0, -1) : text;
      return Object.hasOwn(TITLES_BY_FIELD, field) ? `"${TITLES_BY_FIELD[field]}"${equalsSign && ' = '}` : text;
    })
    .replace(INSTANT_PATTERN, (instant) => formatTime(new Date(instant), timeZone))
    .replace(/\b(\d+) ms\b/g, (_, millis) => `${millis / 1000} s`)
    .replace(/\bPT(?=\d)(?:(\d+)M)?(?:([\d.]+)S)?\b/g, (_, minutes = 0, seconds = 0) => `${60 * minutes + Number(seconds)} s`);
}
