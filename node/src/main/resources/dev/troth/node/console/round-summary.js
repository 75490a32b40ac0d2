// The top of a round's page: what it waits for, its totals and its terms.

import { getOrganizationId } from './api.js';
import { html, svg } from './dom.js';
import { formatCount, formatIds, formatPower } from './quantities.js';
import { getRemainingMillis, isDecided, isHome, listAwaitedIds } from './round-state.js';
import { formatCountdown, formatTime, formatWindow, toLocalTime } from './time.js';
import { renderNotice, renderProperties, renderTile } from './widgets.js';

const { div, section, span } = html;

export function renderRoundSummary(session, round) {
  const pledgeCount = formatCount(round.pledge_count, 'pledge');
  const pledgedLabel = isHome(session, round) ? 'Pledged' : `Pledged by ${session.status.organization_id}`;
  return [
    renderWaitNotice(session, round),
    section(
      { class: 'panel' },
      div(
        { class: 'tiles' },
        isDecided(round) ? renderOutcomeTile(round) : renderHoldingTile(round),
        renderTile('pledged', pledgedLabel, formatPower(round.pledged_kw), `${pledgeCount}, before conditions`),
        renderTile(
          'target',
          'Target',
          formatPower(round.target_kw),
          round.cap_kw ? `Cap ${formatPower(round.cap_kw)}` : 'No cap',
        ),
        renderClockTile(session, round),
      ),
      isHome(session, round) && renderMeter(round),
      renderProperties([
        ['Deadline', formatTime(round.deadline)],
        ['Delivery', formatWindow(round.window)],
        ['Aborts if undecided at', round.decide_by && formatTime(round.decide_by)],
        ['Product', round.product],
        ['Organizations', round.audience ? formatIds(round.audience, 8) : 'All'],
      ]),
    ),
  ];
}

function renderWaitNotice(session, round) {
  const awaited = listAwaitedIds(session, round).map((id) =>
    session.findPeer(id)?.reachable === false ? `${id} (unreachable)` : id,
  );
  if (awaited.length === 0) {
    return null;
  }
  let explanation = 'Only the home can decide. Pledged capacity stays held until its outcome arrives.';
  if (isDecided(round)) {
    explanation = 'The outcome is final, but not every organization has confirmed that it applied it.';
  } else if (isHome(session, round)) {
    explanation = 'The deadline has passed, and votes are outstanding. Firm capacity stays held until the decision.';
  }
  return renderNotice('warning', `Waiting for ${formatIds(awaited, 10)}.`, explanation);
}

function renderHoldingTile(round) {
  if (round.holding_kw === undefined) {
    return renderTile('holding', 'Conditions hold', '–', `Known only to the home, ${getOrganizationId(round.id)}`);
  }
  const missingKw = round.target_kw - round.holding_kw;
  const note =
    missingKw > 0 ? span({ class: 'warning' }, `${formatPower(missingKw)} below the target`) : 'Meets the target';
  return renderTile('holding', 'Conditions hold', formatPower(round.holding_kw), note);
}

function renderOutcomeTile(round) {
  let note = round.status === 'FINALIZED' ? 'Final' : 'No pledge takes effect';
  if (round.shortfall_kw) {
    note = span({ class: 'critical' }, `${formatPower(round.shortfall_kw)} short of the target`);
  } else if (round.committed_kw > round.cap_kw) {
    note = span({ class: 'warning' }, `${formatPower(round.committed_kw - round.cap_kw)} above the cap`);
  }
  return renderTile('committed', 'Committed', formatPower(round.committed_kw), note);
}

function renderClockTile(session, round) {
  if (isDecided(round)) {
    const { date, time, offset } = toLocalTime(round.decided_at);
    return renderTile('decided', 'Decided', time, `${date} ${offset}`);
  }
  const remainingMillis = getRemainingMillis(session, round);
  const label = remainingMillis > 0 ? 'Closes in' : 'Past the deadline by';
  const note = `By the clock of ${getOrganizationId(round.id)}`;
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
    isDecided(round) ? renderBar('committed', round.committed_kw) : renderBar('holding', round.holding_kw),
    round.shortfall_kw && [
      renderBar('shortfall', round.target_kw),
      renderBar('holding', round.target_kw - round.shortfall_kw),
    ],
    renderMarker('Target', round.target_kw, 11),
    round.cap_kw && renderMarker('Cap', round.cap_kw, 57),
  );
}
