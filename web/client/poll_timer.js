const WORKER_SOURCE = 'onmessage = ({ data: { id, delayMs } }) => setTimeout(() => postMessage(id), delayMs);';

/**
 * Keeps its interval in a hidden page too. A browser runs that page's timers once per second, but not a worker's.
 * The page's own timer also runs, because a Content-Security-Policy without `worker-src blob:`, or with Trusted Types, blocks the worker.
 */
export class PollTimer {
  /** Identifies the pending poll, which the earlier of both timers starts. */
  #pollID = 0;
  #pageTimer = 0;
  /** @type {Worker | null | undefined} Set once the page has been hidden. Null if the constructor was refused. */
  #worker;
  #intervalMs;
  #runPoll;

  /**
   * @param {() => void} runPoll
   * @param {number} intervalMs
   */
  constructor(runPoll, intervalMs) {
    this.#runPoll = runPoll;
    this.#intervalMs = intervalMs;
    this.schedulePoll(intervalMs);
  }

  /** @param {number} delayMs The time of the next poll, from which the later ones count. */
  schedulePoll(delayMs) {
    const id = ++this.#pollID;
    clearTimeout(this.#pageTimer);
    this.#pageTimer = setTimeout(() => this.#handleExpiry(id), delayMs);
    if (!globalThis.document?.hidden) return;
    if (this.#worker === undefined) this.#worker = this.#startWorker();
    this.#worker?.postMessage({ id, delayMs });
  }

  stop() {
    this.#pollID++;
    clearTimeout(this.#pageTimer);
    this.#worker?.terminate();
  }

  /** @param {number} id */
  #handleExpiry(id) {
    if (id !== this.#pollID) return;
    this.schedulePoll(this.#intervalMs);
    this.#runPoll();
  }

  #startWorker() {
    const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: 'text/javascript' }));
    try {
      const worker = new Worker(url);
      worker.onmessage = ({ data: id }) => this.#handleExpiry(id);
      return worker;
    } catch {
      return null;
    } finally {
      URL.revokeObjectURL(url);
    }
  }
}
