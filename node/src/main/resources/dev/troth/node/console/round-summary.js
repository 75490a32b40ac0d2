// A round's totals and terms.

import { getOrganizationId } from './api.js';
import { countLostIntervals } from './day-state.js';
import { html, svg } from './dom.js';
import { formatCount, formatIds, formatInteger, formatPower } from './quantities.js';
import { listRoundOptions } from './round-draft.js';
import { findRemainingKw, getRemainingMillis, isCurrent, isDecided, isHome, mayOmitLoss } from './round-state.js';
import { expiresWithWindow } from './rules.js';
import { formatCountdown, formatTime, formatWindow, toLocalTime } from './time.js';
import { renderAssuredTile } from './warnings.js';
import { renderProperties, renderTile } from './widgets.js';

const LIMITED_SEARCH_TEXT = 'Gave up at its step limit, so a cheaper or smaller selection may exist';

const { div, section, span } = html;

/** `index` is absent until the pledges are read. */
export function renderRoundSummary(session, round, index) {
  const pledgedLabel = isHome(session, round) ? 'Pledged' : `Pledged by ${session.status.organization_id}`;
  const pledgedNote = `${formatCount(round.pledge_count, 'pledge')} accepted; withdrawn ones add nothing`;
  const expiryMillis = getExpiryMillis(round);
  const hasUnreportedLoss = index?.hasLostPledge && mayOmitLoss(session, round);
  return section(
    { class: 'panel' },
    div(
      { class: 'tiles' },
      round.status === 'FINALIZED' && renderFinalizedTile(session, round, hasUnreportedLoss),
      renderAssuredTile(session, round, hasUnreportedLoss),
      round.status === 'FINALIZED' && round.standby_kw && isHome(session, round) && renderStandbyTile(round),
      round.status === 'ABORTED' && renderAbortedTile(round),
      !isDecided(round) && !round.intervals && renderHoldingTile(round, index),
      round.intervals
        ? renderTile('pledged', pledgedLabel, formatInteger(round.pledge_count), 'Accepted pledges, with every alternative')
        : renderTile('pledged', pledgedLabel, formatPower(round.pledged_kw), pledgedNote),
      renderTargetTile(round),
      renderClockTile(session, round),
    ),
    isHome(session, round) && !hasUnreportedLoss && !round.intervals && renderMeter(round),
    renderProperties([
      ['Deadline', formatTime(round.deadline)],
      ['Delivery', formatWindow(round.window)],
      ['Aborts if undecided at', !isDecided(round) && Number.isFinite(expiryMillis) && formatTime(expiryMillis)],
      ['Product', round.product],
      ...listRoundOptions(round, formatPower),
      ['Reported as delivered', round.delivery_count && `${formatInteger(round.delivered_kwh ?? 0)} kWh`],
      ['Opened by', round.opened_by],
      ['Cancelled by', round.cancelled_by],
      ['Organizations', formatAudience(round)],
      ['Cannot pledge yet', round.unannounced_organizations && renderUnannounced(round.unannounced_organizations)],
      ['Cannot pledge', round.unreachable_organizations && renderUnreachable(round.unreachable_organizations)],
      ['Search', round.status === 'FINALIZED' && round.search_limited && !round.day && span({ class: 'warning' }, LIMITED_SEARCH_TEXT)],
      ['Rules version', round.rules_version],
    ]),
  );
}

/** Returns Infinity if the round waits as long as necessary. */
function getExpiryMillis(round) {
  return Math.min(
    round.decide_by ? Date.parse(round.decide_by) : Infinity,
    expiresWithWindow(round.rules_version) ? Date.parse(round.window.end) : Infinity,
  );
}

function renderTargetTile(round) {
  if (round.intervals) {
    const note = round.intervals.shortfall ? 'A shortfall has a price' : 'One short interval aborts the day';
    return renderTile('target', 'Peak target', formatPower(round.target_kw), note);
  }
  return renderTile('target', 'Target', formatPower(round.target_kw), round.cap_kw ? `Cap ${formatPower(round.cap_kw)}` : 'No cap');
}

function renderHoldingTile(round, index) {
  if (round.holding_kw === undefined) {
    return renderTile('holding', 'Conditions hold', '–', `Known only to the home, ${getOrganizationId(round.id)}`);
  }
  let note = 'Meets the target, if its pledges are confirmed';
  if (round.holding_kw < round.target_kw) {
    note = span({ class: 'warning' }, `${formatPower(round.target_kw - round.holding_kw)} below the target`);
  } else if (index?.hasSharedPledge) {
    note = 'Meets the target, but shared pledges can lose their capacity';
  }
  return renderTile('holding', 'Conditions hold', formatPower(round.holding_kw), note);
}

function renderStandbyTile(round) {
  return renderTile('standby', 'Standby', formatPower(round.available_standby_kw), `${formatPower(round.called_kw)} called`);
}

function renderAbortedTile(round) {
  if ((round.intervals || round.zone_limits) && round.abort_reason === 'TARGET_NOT_MET' && !round.search_limited) {
    const cause = 'No selection meets every target within the limits';
    return renderTile('committed', 'Committed', formatPower(round.committed_kw), span({ class: 'critical' }, cause));
  }
  if (round.search_limited) {
    const cause = 'The search for a selection gave up at its step limit, although one may exist';
    return renderTile('committed', 'Committed', formatPower(round.committed_kw), span({ class: 'critical' }, cause));
  }
  if (round.smallest_selection_kw) {
    const cause = `The smallest selection that meets the target, ${formatPower(round.smallest_selection_kw)}, exceeds the maximum`;
    return renderTile('committed', 'Committed', formatPower(round.committed_kw), span({ class: 'critical' }, cause));
  }
  const heldKw = round.target_kw - round.shortfall_kw;
  const note = round.shortfall_kw
    ? span(
        { class: 'critical' },
        `Conditions held for ${formatPower(heldKw)}, ${formatPower(round.shortfall_kw)} short of the target`,
      )
    : 'No pledge takes effect';
  return renderTile('committed', 'Committed', formatPower(round.committed_kw), note);
}

function renderFinalizedTile(session, round, hasUnreportedLoss) {
  const committed = formatPower(round.committed_kw);
  const capWarning =
    round.committed_kw > round.cap_kw &&
    span({ class: 'warning' }, `Committed ${formatPower(round.committed_kw - round.cap_kw)} above the cap. `);
  if (hasUnreportedLoss) {
    const note = span({ class: 'critical' }, `Of ${committed} committed, before the losses above`);
    return renderTile('committed', 'Remaining', 'Unknown', [capWarning, note]);
  }
  if (round.intervals) {
    return renderDayTile(session, round);
  }
  if (round.remaining_kw !== undefined) {
    const missingKw = round.target_kw - round.remaining_kw;
    return renderTile(
      'committed',
      isCurrent(session, round) ? 'Remaining' : 'Remaining when last heard',
      span({ class: missingKw > 0 && 'critical' }, formatPower(round.remaining_kw)),
      [
        capWarning,
        `Of ${committed} committed${describeCalls(session, round)}; `,
        missingKw > 0 ? `${formatPower(missingKw)} below the target` : 'meets the target',
      ],
    );
  }
  const note = findRemainingKw(round) === undefined ? 'At the decision; declines are not subtracted' : 'No loss reported';
  return renderTile('committed', 'Committed', committed, [capWarning, note]);
}

function renderDayTile(session, round) {
  const shortCount = round.day?.shortfalls?.length ?? 0;
  const lostCount = countLostIntervals(round);
  const notes = [
    shortCount > 0 && span({ class: 'warning' }, `${formatCount(shortCount, 'interval')} short at the decision. `),
    lostCount > 0 && span({ class: 'critical' }, `${formatCount(lostCount, 'interval')} below the target after losses`),
    shortCount + lostCount === 0 && 'Meets the target of every interval',
  ];
  if (round.remaining_kw === undefined) {
    return renderTile('committed', 'Peak committed', formatPower(round.committed_kw), notes);
  }
  const label = isCurrent(session, round) ? 'Peak remaining' : 'Peak remaining when last heard';
  return renderTile('committed', label, formatPower(round.remaining_kw), notes);
}

/** `remaining_kw` includes the calls of standby, whose sum only the home knows. */
function describeCalls(session, round) {
  if (isHome(session, round)) {
    return round.called_kw ? ` and ${formatPower(round.called_kw)} called` : '';
  }
  return round.standby_kw ? ', and any standby that the home has called' : '';
}

function renderClockTile(session, round) {
  if (isDecided(round)) {
    const { date, time, offset } = toLocalTime(round.decided_at);
    return renderTile('decided', round.status === 'ABANDONED' ? 'Abandoned' : 'Decided', time, `${date} ${offset}`);
  }
  const homeId = getOrganizationId(round.id);
  const remainingMillis = getRemainingMillis(session, round);
  const label = remainingMillis > 0 ? 'Closes in' : 'Past the deadline by';
  const note = session.knowsClock(homeId) ? `By the clock of ${homeId}` : `By our clock; that of ${homeId} is unknown`;
  return renderTile('countdown', label, formatCountdown(Math.abs(remainingMillis)), note);
}

function renderMeter(round) {
  const scaleKw = 1.05 * Math.max(round.pledged_kw, round.target_kw, round.cap_kw ?? 0);
  const toPercent = (kw) => `${(100 * kw) / scaleKw}%`;
  const renderBar = (kind, kw) => svg.rect({ class: kind, y: 22, height: 16, rx: 2, width: toPercent(kw) });
  const renderMarker = (text, kw, textY) => [
    svg.line({ class: 'marker', x1: toPercent(kw), x2: toPercent(kw), y1: 16, y2: 44 }),
    svg.text({ x: toPercent(kw), y: textY, 'text-anchor': kw < scaleKw / 20 ? 'start' : 'middle' }, text),
  ];
  return svg.svg(
    // The tiles give the same values as text.
    { class: 'meter', height: round.cap_kw ? 60 : 46, 'aria-hidden': 'true' },
    renderBar('track', scaleKw),
    renderBar('pledged', round.pledged_kw),
    isDecided(round)
      ? [renderBar('shortfall', round.committed_kw), renderBar('committed', round.remaining_kw ?? round.committed_kw)]
      : renderBar('holding', round.holding_kw),
    round.shortfall_kw && !round.smallest_selection_kw && [
      renderBar('shortfall', round.target_kw),
      renderBar('holding', round.target_kw - round.shortfall_kw),
    ],
    renderMarker('Target', round.target_kw, 11),
    round.cap_kw && renderMarker('Cap', round.cap_kw, 57),
  );
}

function renderUnreachable(organizationIds) {
  return span({ class: 'warning' }, `${formatIds(organizationIds, 8)}: unreachable, or without this home as a member`);
}

function renderUnannounced(organizationIds) {
  const text = `${formatIds(organizationIds, 8)}: unreachable, or without memory for more rounds`;
  return span({ class: 'warning' }, text);
}

function formatAudience({ audience, omitted_organizations: omittedIds }) {
  if (omittedIds) {
    return `All except ${formatIds(omittedIds, 8)}, not known to have rules version 4`;
  }
  return audience ? formatIds(audience, 8) : 'All';
}
