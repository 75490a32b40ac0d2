import { getOrganizationId, sendRequest } from './api.js';
import { getReachability } from './links.js';
import { Poller } from './poller.js';

const STATUS_INTERVAL_MILLIS = 1000;
const STATUS_TIMEOUT_MILLIS = 4000;

/** A signed-in user's connection to one replica: the token, the replica's status, and the current page's pollers. */
export class Session {
  #token;
  #onUnauthenticated;
  #pagePollers = [];
  #clockOffsetMillis = 0;

  constructor(token, requestRender, onUnauthenticated) {
    this.#token = token;
    this.#onUnauthenticated = onUnauthenticated;
    this.requestRender = requestRender;
    this.statusPoller = new Poller(
      () => this.#readStatus(),
      () => STATUS_INTERVAL_MILLIS,
      requestRender,
    );
    this.statusPoller.refresh();
  }

  /** The last ReplicaStatus. Pages are created only after the first. */
  get status() {
    return this.statusPoller.value;
  }

  get pollers() {
    return [this.statusPoller, ...this.#pagePollers];
  }

  async sendRequest(path, options) {
    try {
      return await sendRequest(this.#token, path, options);
    } catch (error) {
      if (error.code === 'UNAUTHENTICATED') {
        this.#onUnauthenticated(error);
      }
      throw error;
    }
  }

  /** Starts a poller that runs until the user leaves the page. */
  startPoller(load, getIntervalMillis) {
    const poller = new Poller(load, getIntervalMillis, this.requestRender);
    this.#pagePollers.push(poller);
    poller.refresh();
    return poller;
  }

  stopPagePollers() {
    this.#pagePollers.splice(0).forEach((poller) => poller.stop());
  }

  canManageRounds() {
    return ['ADMIN', 'OPERATOR'].includes(this.status.caller.role);
  }

  /** An agent sees only its own resources, and the pledges on them. */
  isAgent() {
    return this.status.caller.role === 'AGENT';
  }

  /** `id` has the form `organization:name`. */
  isOwn(id) {
    return getOrganizationId(id) === this.status.organization_id;
  }

  /** Returns whether `organizationId` is this organization, or one whose link is known to work. */
  isConnectedTo(organizationId) {
    return (
      organizationId === this.status.organization_id || getReachability(this.findPeer(organizationId)) === 'REACHABLE'
    );
  }

  knowsClock(organizationId) {
    return (
      organizationId === this.status.organization_id || this.findPeer(organizationId)?.clock_skew_millis !== undefined
    );
  }

  findPeer(organizationId) {
    return this.status.peers?.find((peer) => peer.organization_id === organizationId);
  }

  /** Estimates an organization's clock, whatever the browser's clock is set to. An unknown skew counts as 0. */
  getClockMillis(organizationId = this.status.organization_id) {
    const peer = this.findPeer(organizationId);
    // A peer's skew is measured against this replica's own clock, and the offset against the majority's.
    const skewMillis =
      peer?.clock_skew_millis === undefined ? 0 : peer.clock_skew_millis + this.status.clock_skew_millis;
    return Date.now() + this.#clockOffsetMillis + skewMillis;
  }

  async #readStatus() {
    const status = await this.sendRequest('/v1/status', { timeoutMillis: STATUS_TIMEOUT_MILLIS });
    // A replica that does not know the organization's time omits it.
    if (status.clock_time) this.#clockOffsetMillis = Date.parse(status.clock_time) - Date.now();
    return status;
  }
}
