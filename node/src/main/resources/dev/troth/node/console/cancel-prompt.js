import { encodeUrl } from './api.js';
import { createKeyHandler, html } from './dom.js';
import { isDecided, isHome } from './round-state.js';
import { renderButton, renderNotice } from './widgets.js';

/** Cancels a round after a confirmation, and reports the result for as long as it is true. */
export class CancelPrompt {
  #session;
  #onSent;
  #isOpen = false;
  #error;

  constructor(session, onSent) {
    this.#session = session;
    this.#onSent = onSent;
  }

  renderButton(round) {
    return this.#canCancel(round) && renderButton('Cancel round…', () => (this.#isOpen = true));
  }

  render(round) {
    return [this.#isOpen && this.#canCancel(round) && this.#renderConfirmation(round), this.#renderError(round)];
  }

  #canCancel(round) {
    return !isDecided(round) && isHome(this.#session, round) && this.#session.canManageRounds();
  }

  #renderConfirmation(round) {
    const keepRound = () => (this.#isOpen = false);
    return renderNotice(
      'warning',
      `Cancel ${round.id}?`,
      'No pledge takes effect, and the round cannot be reopened.',
      html.span(
        { class: 'toolbar', onkeydown: createKeyHandler(['Escape'], keepRound) },
        renderButton('Keep the round', keepRound, { 'data-focus': true }),
        renderButton('Cancel the round', () => this.#cancelRound(round), { class: 'destructive' }),
      ),
    );
  }

  /** The round's outcome supersedes the error, whose request may have had an unknown result. */
  #renderError(round) {
    if (!this.#error || round.abort_reason === 'CANCELLED') {
      return null;
    }
    if (isDecided(round)) {
      return renderNotice('critical', 'Not cancelled:', `the round has ${round.status.toLowerCase()}.`);
    }
    return this.#error.isResultUnknown
      ? renderNotice('warning', 'The cancellation is unconfirmed:', `${this.#error.message}. Cancelling again is safe.`)
      : renderNotice('critical', 'Not cancelled:', this.#error.message);
  }

  async #cancelRound(round) {
    this.#isOpen = false;
    this.#error = undefined;
    try {
      await this.#session.sendRequest(encodeUrl`/v1/rounds/${round.id}/cancel`, { method: 'POST' });
    } catch (error) {
      this.#error = error;
    }
    this.#onSent();
  }
}
