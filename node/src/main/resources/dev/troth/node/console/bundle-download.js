import { encodeUrl, getName } from './api.js';
import { saveFile } from './dom.js';
import { isDecided, isHome } from './round-state.js';
import { renderButton, renderNotice } from './widgets.js';

const TIMEOUT_MILLIS = 600_000;

/** Saves a decided round's audit bundle. */
export class BundleDownload {
  #session;
  #isLoading = false;
  #error;

  constructor(session) {
    this.#session = session;
  }

  renderButton(round) {
    const isAllowed = isDecided(round) && isHome(this.#session, round) && !this.#session.isAgent();
    return isAllowed && renderButton('Download bundle', () => this.#saveBundle(round), { disabled: this.#isLoading });
  }

  render() {
    return this.#error && renderNotice('warning', 'The download failed:', this.#error.message);
  }

  async #saveBundle(round) {
    const options = { timeoutMillis: TIMEOUT_MILLIS, isBinary: true };
    this.#isLoading = true;
    this.#error = undefined;
    try {
      const content = await this.#session.sendRequest(encodeUrl`/v1/rounds/${round.id}/bundle`, options);
      saveFile(`${getName(round.id)}.bundle`, content);
    } catch (error) {
      this.#error = error;
    }
    this.#isLoading = false;
  }
}
