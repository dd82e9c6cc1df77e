/**
 * A value that tells its subscribers when it is set.
 * @template T
 */
export class Signal {
  /** @type {T} */
  #value;
  /** @type {((value: T) => void)[]} */
  #subscribers = [];

  /** @param {NoInfer<T>} value */
  constructor(value) {
    this.#value = value;
  }

  get() {
    return this.#value;
  }

  /** @param {T} value */
  set(value) {
    this.#value = value;
    for (const subscriber of this.#subscribers) subscriber(value);
  }

  /** Calls subscriber now and after every set. @param {(value: T) => void} subscriber */
  subscribe(subscriber) {
    this.#subscribers.push(subscriber);
    subscriber(this.#value);
  }
}
