import { encodeUrl, getName } from './api.js';

const INTERVAL_MILLIS = 500;
const MAX_PAGES_PER_READ = 10;

/** The logged reasons of the organization's own declines. Only those of rendered pledges are read. */
export class DeclineReasons {
  #session;
  /** By pledge id, `{pledge, cursor, reason}`. `reason` is undefined until the search has ended. */
  #searches = new Map();

  constructor(session) {
    this.#session = session;
    session.startPoller(
      () => Promise.all([...this.#searches.values()].map((search) => this.#continueSearch(search))),
      () => INTERVAL_MILLIS,
    );
  }

  /** Returns the view's shortened reason until the whole has been read, and for a pledge of another organization. */
  findReason(pledge) {
    if (pledge.effect_response === 'DECLINED' && this.#session.isOwn(pledge.id) && !this.#searches.has(pledge.id)) {
      this.#searches.set(pledge.id, { pledge, cursor: '' });
    }
    return this.#searches.get(pledge.id)?.reason ?? pledge.decline_reason;
  }

  async #continueSearch(search) {
    const { id, resource } = search.pledge;
    for (let pageCount = 0; search.reason === undefined && pageCount < MAX_PAGES_PER_READ; pageCount++) {
      const path = encodeUrl`/v1/resources/${getName(resource)}?history=true&after=${search.cursor}`;
      const page = await this.#session.sendRequest(path).catch((error) => {
        // The next render restarts the search, unless the user may no longer see the pledge.
        this.#searches.delete(id);
        throw error;
      });
      const entry = page.history?.find((each) => each.effect_id === id && each.response === 'DECLINED');
      search.cursor = page.next_cursor;
      if (entry || !search.cursor) {
        search.reason = entry?.reason ?? '';
      }
    }
  }
}
