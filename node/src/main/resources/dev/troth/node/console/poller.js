const RETRY_INTERVAL_MILLIS = 2000;

/** Repeats a read while the tab is visible. `value` is the last result; `error` is set while reads fail. */
export class Poller {
  value;
  error;
  isLoading = false;
  /** The browser's time at the last result. */
  loadedAtMillis;

  #load;
  #getIntervalMillis;
  #onChange;
  #timer;
  #generation = 0;
  #isStopped = false;

  constructor(load, getIntervalMillis, onChange) {
    this.#load = load;
    this.#getIntervalMillis = getIntervalMillis;
    this.#onChange = onChange;
  }

  /** Reads now, and discards the result of any read in flight. */
  async refresh() {
    if (this.#isStopped) {
      return;
    }
    clearTimeout(this.#timer);
    const generation = ++this.#generation;
    this.isLoading = true;
    const [result] = await Promise.allSettled([this.#load()]);
    if (generation !== this.#generation) {
      return;
    }
    this.isLoading = false;
    this.error = result.reason;
    if (!this.error) {
      this.value = result.value;
      this.loadedAtMillis = Date.now();
    }
    const delayMillis = this.error ? RETRY_INTERVAL_MILLIS : this.#getIntervalMillis(this.value);
    this.#timer = setTimeout(() => document.hidden || this.refresh(), delayMillis);
    this.#onChange();
  }

  stop() {
    this.#isStopped = true;
    clearTimeout(this.#timer);
    this.#generation++;
  }
}
