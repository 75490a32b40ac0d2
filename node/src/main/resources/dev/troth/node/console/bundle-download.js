import { encodeUrl, getName } from './api.js';
import { saveFile } from './dom.js';
import { isDecided, isHome } from './round-state.js';
import { renderButton, renderNotice } from './widgets.js';

const TIMEOUT_MILLIS = 600_000;

/** Saves a decided round's audit bundle. */
export class BundleDownload {
  #session;
  #isLoading = false;
  #isUnsettled = false;
  #error;

  constructor(session) {
    this.#session = session;
  }

  renderButton(round) {
    const isAllowed = isDecided(round) && isHome(this.#session, round) && !this.#session.isAgent();
    return isAllowed && renderButton('Download bundle', () => this.#saveBundle(round), { disabled: this.#isLoading });
  }

  render() {
    if (this.#error) {
      return renderNotice('warning', 'The download failed:', this.#error.message);
    }
    return (
      this.#isUnsettled &&
      renderNotice(
        'warning',
        'The bundle was requested before the round was settled.',
        '"troth audit verify" needs --allow-unsettled for such a bundle. ',
        'Download it again once every organization has confirmed the outcome.',
      )
    );
  }

  async #saveBundle(round) {
    const options = { timeoutMillis: TIMEOUT_MILLIS, isBinary: true };
    this.#isLoading = true;
    this.#error = undefined;
    try {
      const content = await this.#session.sendRequest(encodeUrl`/v1/rounds/${round.id}/bundle`, options);
      saveFile(`${getName(round.id)}.bundle`, content);
      this.#isUnsettled = !round.settled;
    } catch (error) {
      this.#error = error;
    }
    this.#isLoading = false;
  }
}
