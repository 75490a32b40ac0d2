// The effects whose window has not ended, and what became of them, according to the effect feed.

import { encodeUrl, getName, getOrganizationId } from './api.js';
import { isDeclined } from './pledge-state.js';
import { announcesDeclines } from './rules.js';
import { formatWarning } from './warnings.js';

const PAGE_SIZE = 10_000;

/** In order of precedence. */
const DESCRIPTION_BY_REASON = {
  STAND_DOWN: { tone: 'critical', label: 'Stood down' },
  DECLINED: { tone: 'critical', label: 'Declined' },
  EXPIRED: { tone: 'critical', label: 'Expired' },
  CONDITION_LOST: { tone: 'critical', label: 'Condition lost' },
  TARGET_LOST: { tone: 'warning', label: 'Issued; round below target' },
};

/** Reads the feed once from its start, without the entries that have ended, and then from its cursor. */
export class EffectFeed {
  #session;
  #resourceId;
  #cursor = '';
  /** The cursor has skipped the entries that had ended by this time. */
  #skippedUntilMillis = 0;
  /** By round id, a map from effect id to `{id, roundId, resource, kw, window, startMillis, endMillis, isLate, reasons}`. */
  #effectsByRoundId = new Map();
  #checkedRoundIds = new Set();
  #reducedRoundIds = new Set();
  /** A deferred effect can have a warning before it is issued. */
  #warningsByEffectId = new Map();

  /** Without `resourceId`, it covers every resource that the user may see. */
  constructor(session, resourceId = '') {
    this.#session = session;
    this.#resourceId = resourceId;
  }

  /**
   * Reads to the end of the feed. Applying a page twice changes nothing, so reads may overlap. `hasLostEffect` then covers
   * at least the rounds whose window ends after `sinceMillis`.
   */
  async readNewEntries(sinceMillis = Infinity) {
    // An idle organization's block time, by which it lists commitments, can be earlier than its clock.
    const blockTimeMillis = Date.parse(this.#session.status.block_time) || 0;
    const hasEnded = (entry) => Date.parse(entry.window.end) <= blockTimeMillis;
    const windowStartMillis = Math.min(sinceMillis, blockTimeMillis);
    let cursor = sinceMillis < this.#skippedUntilMillis ? '' : this.#cursor;
    const skippedUntilMillis = Math.max(windowStartMillis, cursor ? this.#skippedUntilMillis : 0);
    let page;
    do {
      page = await this.#readPage(cursor, windowStartMillis);
      for (const effect of page.effects.filter((each) => !hasEnded(each))) {
        this.#getEffect(effect.id, effect).isLate = effect.late;
      }
      for (const notice of page.notices.filter((each) => !hasEnded(each))) {
        this.#getEffect(notice.effect_id, notice).reasons.add(notice.cause === 'STAND_DOWN' ? notice.cause : notice.reason);
      }
      for (const notice of page.notices.filter((each) => each.reason !== 'TARGET_LOST')) {
        this.#reducedRoundIds.add(notice.round_id);
      }
      for (const warning of (page.warnings ?? []).filter((each) => !hasEnded(each))) {
        this.#warningsByEffectId.set(warning.effect_id, warning);
      }
      this.#cursor = cursor = page.next_cursor;
      this.#skippedUntilMillis = skippedUntilMillis;
    } while (page.has_more);
  }

  async #readPage(cursor, windowStartMillis) {
    const query = new URLSearchParams({ resource: this.#resourceId, limit: PAGE_SIZE, after: cursor });
    const path = `/v1/effects?${query}&include_warnings=true`;
    try {
      return await this.#session.sendRequest(`${path}&window_start=${new Date(windowStartMillis).toISOString()}`);
    } catch (error) {
      // During an upgrade, a load balancer can pass the request to a replica of release 0.5.0.
      if (error.code !== 'INVALID_ARGUMENT' || !error.message.includes('window_start')) {
        throw error;
      }
      return this.#session.sendRequest(path);
    }
  }

  /** Returns whether an effect of the round is declined, has expired or has lost its condition. */
  hasLostEffect(roundId) {
    return this.#reducedRoundIds.has(roundId);
  }

  /** A decline under rules version 1 has no notice in the feed, so only its pledge shows it. */
  applyResponse(effect, pledge) {
    if (isDeclined(pledge) && this.#findLoss(effect) !== 'STAND_DOWN') {
      effect.reasons.add('DECLINED');
    }
  }

  /** Reads the pledges of version 1 rounds, once each. Every decline after the upgrade has a notice. */
  async readUnannouncedDeclines() {
    if (!announcesDeclines(this.#session.status.rules_version)) {
      return;
    }
    for (const [roundId, effects] of this.#effectsByRoundId) {
      if (!this.#checkedRoundIds.has(roundId)) {
        const round = await this.#session.sendRequest(encodeUrl`/v1/rounds/${roundId}?limit=1`);
        for (const effect of announcesDeclines(round.rules_version) ? [] : effects.values()) {
          const path = encodeUrl`/v1/rounds/${roundId}/pledges/${getName(effect.id)}`;
          this.applyResponse(effect, await this.#session.sendRequest(path));
        }
        this.#checkedRoundIds.add(roundId);
      }
    }
  }

  /**
   * Returns `{due, cancelled}`: the effects whose window has not ended by the organization's clock, earliest start first.
   * The due ones are those that a plant must still deliver.
   */
  listComingEffects() {
    const nowMillis = this.#session.getClockMillis();
    const effects = [...this.#effectsByRoundId.values()]
      .flatMap((roundEffects) => [...roundEffects.values()])
      .filter((effect) => effect.endMillis > nowMillis)
      .sort((left, right) => left.startMillis - right.startMillis);
    const { due = [], cancelled = [] } = Object.groupBy(effects, (each) => (this.#findLoss(each) ? 'cancelled' : 'due'));
    return { due, cancelled };
  }

  /** Returns the effect's window, up to a stand-down that follows its start. */
  getDeliveryWindow({ id, window }) {
    const standDownAt = this.#warningsByEffectId.get(id)?.stand_down_at;
    return Date.parse(standDownAt) > Date.parse(window.start) ? { start: window.start, end: standDownAt } : window;
  }

  /** Returns the key of `DESCRIPTION_BY_REASON` that says why nothing remains to deliver, if any. */
  #findLoss({ id, window, reasons }) {
    // The notice of a stand-down comes only at its time.
    const standDownMillis = Date.parse(this.#warningsByEffectId.get(id)?.stand_down_at);
    const isStoodDown = standDownMillis <= Math.max(Date.parse(window.start), this.#session.getClockMillis());
    const noticed = Object.keys(DESCRIPTION_BY_REASON).find((each) => each !== 'TARGET_LOST' && reasons.has(each));
    return noticed ?? (isStoodDown ? 'STAND_DOWN' : undefined);
  }

  /** Returns the text of the warning in force, if any. A lost effect gets no CLEARED, and has none. */
  describeWarning(effect) {
    const warning = this.#warningsByEffectId.get(effect.id);
    return warning && warning.reason !== 'CLEARED' && !this.#findLoss(effect) ? formatWarning(warning) : undefined;
  }

  /** Returns the distinct warnings of the effects of `holder`, a committed one of `holders`. */
  listWarnings(holder, holders) {
    return [...new Set(this.#listHolderEffects(holder, holders).flatMap((each) => this.describeWarning(each) ?? []))];
  }

  /** Returns `{tone, label}`. */
  describeEffect(effect) {
    const { roundId, isLate, reasons } = effect;
    const reason = this.#findLoss(effect) ?? (reasons.has('TARGET_LOST') && 'TARGET_LOST');
    if (reason) {
      return DESCRIPTION_BY_REASON[reason];
    }
    const label = isLate ? 'Issued late' : 'Issued';
    if (!this.#session.isConnectedTo(getOrganizationId(roundId))) {
      return { tone: 'warning', label: `${label}; no news from the home` };
    }
    return announcesDeclines(this.#session.status.rules_version)
      ? { tone: isLate ? 'warning' : 'good', label }
      : { tone: 'neutral', label: `${label}; may be declined` };
  }

  /** Returns `{tone, label, kw}` for each state among the effects of `holder`, a committed one of `holders`. */
  describeCommitment(holder, holders) {
    const effects = this.#listHolderEffects(holder, holders);
    const parts = effects.map((effect) => ({ ...this.describeEffect(effect), kw: effect.kw }));
    // The effect is deferred, or the pledge was abandoned, or declined before the outcome or on standby, and not committed.
    const unissuedKw = holder.kw - sumKw(effects);
    if (unissuedKw > 0) {
      parts.push({ tone: 'warning', label: 'Not issued: deferred, abandoned, or declined before the outcome or on standby', kw: unissuedKw });
    }
    return [...Map.groupBy(parts, (part) => part.label).values()].map((group) => ({ ...group[0], kw: sumKw(group) }));
  }

  #listHolderEffects(holder, holders) {
    const effects = holder.round_id ? this.#listEffects(holder.round_id) : this.#listUnnamedEffects(holders);
    return effects.filter(({ window }) => window.start === holder.window.start && window.end === holder.window.end);
  }

  #listEffects(roundId) {
    return [...(this.#effectsByRoundId.get(roundId)?.values() ?? [])];
  }

  /** A holder without a round id stands for the rounds of its window that no committed holder names. */
  #listUnnamedEffects(holders) {
    const namedIds = new Set(holders.filter((holder) => holder.committed).map((holder) => holder.round_id));
    return [...this.#effectsByRoundId.keys()]
      .filter((roundId) => !namedIds.has(roundId))
      .flatMap((roundId) => this.#listEffects(roundId));
  }

  #getEffect(id, { round_id: roundId, resource, kw, window }) {
    const effects = this.#effectsByRoundId.get(roundId) ?? this.#effectsByRoundId.set(roundId, new Map()).get(roundId);
    if (!effects.has(id)) {
      const [startMillis, endMillis] = [window.start, window.end].map(Date.parse);
      effects.set(id, { id, roundId, resource, kw, window, startMillis, endMillis, reasons: new Set() });
    }
    return effects.get(id);
  }
}

function sumKw(items) {
  return items.reduce((kw, item) => kw + item.kw, 0);
}
