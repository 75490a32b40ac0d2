import { html } from './dom.js';
import { readLoginOptions, redirectToProvider } from './single-sign-on.js';
import { renderNotice } from './widgets.js';

const { button, form, h1, input, label, p } = html;

export class SignInPage {
  title = 'Sign in';
  #signIn;
  #errorMessage;
  #loginOptions;
  #providerError;

  constructor(signIn, errorMessage) {
    this.#signIn = signIn;
    this.#errorMessage = errorMessage;
    readLoginOptions().then(
      (options) => (this.#loginOptions = options),
      (error) => (this.#providerError = error.code === 'UNAVAILABLE' && error.message),
    );
  }

  render() {
    return form(
      { class: 'panel sign-in', onsubmit: (event) => this.#submitToken(event.target.elements.token.value.trim()) },
      h1('Sign in'),
      this.#errorMessage && renderNotice('critical', 'Token refused:', this.#errorMessage),
      label({ for: 'token' }, 'Token'),
      input({ id: 'token', type: 'password', autocomplete: 'off', required: true, 'data-focus': true }),
      p(
        { class: 'note' },
        'An admin of this organization creates tokens. This tab keeps yours until you sign out or close it.',
      ),
      button({ class: 'primary' }, 'Sign in'),
      this.#loginOptions &&
        button({ type: 'button', onclick: () => redirectToProvider(this.#loginOptions) }, 'Use single sign-on'),
      this.#providerError && renderNotice('warning', 'Single sign-on is unavailable:', this.#providerError),
    );
  }

  #submitToken(token) {
    // fetch rejects other characters in a header with the same exception as a network failure.
    if (/^[\x20-\x7e]+$/.test(token)) {
      this.#signIn(token);
    } else {
      this.#errorMessage = 'a token consists of printable ASCII characters';
    }
  }
}
