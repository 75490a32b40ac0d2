// Owns the session and the current page. A page is an object whose `render()` returns its nodes from its state.

import { renderAlerts } from './alerts.js';
import { html, patchChildren } from './dom.js';
import { renderNavigation } from './navigation.js';
import { createPage } from './routes.js';
import { Session } from './session.js';
import { SignInPage } from './sign-in-page.js';
import { completeLogin, isProviderRedirect } from './single-sign-on.js';
import { getDisplayTimeZone, listTimeZones, setDisplayTimeZone } from './time.js';
import { renderLoaded } from './widgets.js';

const TOKEN_KEY = 'troth.token';
const CLOCK_TICK_MILLIS = 250;

const pageElement = document.getElementById('page');
let session;
let page;
let animationFrame;
let focusTarget;
let firstClick;

function requestRender() {
  animationFrame ??= requestAnimationFrame(() => {
    animationFrame = undefined;
    renderConsole();
  });
}

function renderConsole() {
  if (session?.status) {
    page ??= createPage(session, location.hash);
  }
  const alerts = session?.status ? renderAlerts(session) : { nodes: [] };
  patchChildren(document.getElementById('navigation'), session && renderNavigation(session, signOut));
  patchChildren(document.getElementById('alerts'), alerts.nodes);
  patchChildren(pageElement, page ? page.render() : renderLoaded(session.statusPoller));
  pageElement.classList.toggle('stale', alerts.isStale === true);
  document.title = page ? `${page.title} · Troth` : 'Troth';
  pageElement.querySelector('dialog:not([open])')?.showModal();
  updateFocus();
}

/** Focuses the page's last `data-focus` element when it changes. Native `autofocus` acts only once per document. */
function updateFocus() {
  const target = [...pageElement.querySelectorAll('[data-focus]')].at(-1);
  if (target !== focusTarget) {
    focusTarget = target;
    target?.focus({ preventScroll: target.tabIndex < 0 });
  }
}

/** Cancels the later clicks of a sequence that began on a control, unless they hit the same control again. */
function ignoreRepeatedClick(event) {
  const control = event.target.closest('a, button');
  if (event.detail <= 1) {
    firstClick = control && { control, text: control.textContent };
  } else if (firstClick && (control !== firstClick.control || control.textContent !== firstClick.text)) {
    event.preventDefault();
    event.stopPropagation();
  }
}

function setPage(nextPage) {
  session?.stopPagePollers();
  page = nextPage;
  pageElement.replaceChildren();
  scrollTo(0, 0);
  requestRender();
}

function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  const created = new Session(token, requestRender, (error) => session === created && signOut(error.message));
  session = created;
  setPage(undefined);
}

function signOut(errorMessage) {
  sessionStorage.removeItem(TOKEN_KEY);
  session?.statusPoller.stop();
  setPage(new SignInPage(signIn, errorMessage));
  session = undefined;
}

function initializeTimeZones() {
  const timeZones = listTimeZones();
  const select = document.getElementById('time-zone');
  for (const list of [select, document.getElementById('time-zones')]) {
    list.append(...timeZones.map((timeZone) => html.option(timeZone)));
  }
  select.value = getDisplayTimeZone();
  select.addEventListener('change', () => setDisplayTimeZone(select.value));
}

initializeTimeZones();
// Event handlers only change state; the render that follows each event shows it.
for (const eventType of ['click', 'keydown', 'input', 'change', 'submit']) {
  addEventListener(eventType, requestRender);
}
// A click can move the page's content, so the rest of a double-click could land on another control.
for (const eventType of ['mousedown', 'click']) {
  addEventListener(eventType, ignoreRepeatedClick, { capture: true });
}
addEventListener('submit', (event) => event.preventDefault());
addEventListener('hashchange', () => session && setPage(undefined));
addEventListener('visibilitychange', () => document.hidden || session?.pollers.forEach((poller) => poller.refresh()));
setInterval(requestRender, CLOCK_TICK_MILLIS);

const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (isProviderRedirect()) {
  setPage({ title: 'Sign in', render: () => html.p('Signing in…') });
  completeLogin().then(signIn, (error) => signOut(error.message));
} else if (storedToken) {
  signIn(storedToken);
} else {
  signOut();
}
