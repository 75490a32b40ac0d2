import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { isDeclined } from './pledge-state.js';

/** A decline is final, so its poller exists only to retry a failed read. */
const INTERVAL_MILLIS = 86_400_000;

/** The reasons of the organization's own declines. A round does not list them, so each is read when it is first shown. */
export class DeclineReasons {
  #pollersById = new Map();

  render(session, pledge) {
    if (!isDeclined(pledge) || !session.isOwn(pledge.id)) {
      return null;
    }
    if (!this.#pollersById.has(pledge.id)) {
      const path = encodeUrl`/v1/rounds/${pledge.round_id}/pledges/${pledge.id.split(':')[1]}`;
      const poller = session.startPoller(
        () => session.sendRequest(path),
        () => INTERVAL_MILLIS,
      );
      this.#pollersById.set(pledge.id, poller);
    }
    const reason = this.#pollersById.get(pledge.id).value?.decline_reason;
    return reason && html.div(`Reason: ${reason}`);
  }
}
