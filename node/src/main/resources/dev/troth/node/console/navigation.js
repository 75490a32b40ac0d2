import { html } from './dom.js';
import { toLocalTime } from './time.js';
import { renderButton } from './widgets.js';

const { a, nav, span, strong } = html;

const SECTIONS = [
  { title: 'Rounds', hash: '#/rounds', pattern: /^(#\/(rounds|decided|open)|$)/ },
  { title: 'Deliveries', hash: '#/deliveries', pattern: /^#\/deliveries/ },
  { title: 'Resources', hash: '#/resources', pattern: /^#\/resources/ },
  { title: 'Federation', hash: '#/federation', pattern: /^#\/federation/ },
];

/** Renders the top bar's links, the user's identity and the organization's clock. */
export function renderNavigation(session, signOut) {
  const { status } = session;
  const links = SECTIONS.map(({ title, hash, pattern }) =>
    a({ href: hash, 'aria-current': pattern.test(location.hash) && 'page' }, title),
  );
  return [
    nav(links),
    status && span(strong(status.organization_id), ` ${status.caller.subject} (${status.caller.role.toLowerCase()})`),
    renderButton('Sign out', () => signOut(), { class: 'link' }),
    status &&
      span(
        { class: 'clock', title: `The clock of ${status.organization_id}` },
        toLocalTime(session.getClockMillis()).time,
      ),
  ];
}
