const RETRY_INTERVAL_MILLIS = 2000;
const MAX_DELAY_MILLIS = 3000;

/** Repeats a read while the tab is visible. `value` is the last result; `error` is set while reads fail. */
export class Poller {
  value;
  error;
  isLoading = false;

  /** These two are times of the browser's clock. */
  #loadedAtMillis;
  #staleAtMillis;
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

  /** A read that hangs, a hidden tab or a suspended computer makes `value` stale without an error. */
  isStale() {
    return this.value !== undefined && (this.error !== undefined || Date.now() > this.#staleAtMillis);
  }

  getAgeMillis() {
    return Date.now() - this.#loadedAtMillis;
  }

  /** Reads now, and discards the result of any read in flight. */
  async refresh() {
    if (this.#isStopped) {
      return;
    }
    clearTimeout(this.#timer);
    const generation = ++this.#generation;
    const startMillis = Date.now();
    this.isLoading = true;
    const [result] = await Promise.allSettled([this.#load()]);
    if (generation !== this.#generation) {
      return;
    }
    this.isLoading = false;
    this.error = result.reason;
    const delayMillis = this.error ? RETRY_INTERVAL_MILLIS : this.#getIntervalMillis(result.value);
    if (!this.error) {
      this.value = result.value;
      this.#loadedAtMillis = Date.now();
      const durationMillis = this.#loadedAtMillis - startMillis;
      this.#staleAtMillis = this.#loadedAtMillis + delayMillis + durationMillis + MAX_DELAY_MILLIS;
    }
    this.#timer = setTimeout(() => document.hidden || this.refresh(), delayMillis);
    this.#onChange();
  }

  stop() {
    this.#isStopped = true;
    clearTimeout(this.#timer);
    this.#generation++;
  }
}
