import type { Transport } from "./transport.js";

export interface Emit<T> {
  partition: number;
  sequence: number;
  key_type: string;
  key: string;
  invocation_id: number;
  value: T;
}

/** Emits in order for each key, and the cursor after them. It can advance without emits. */
export interface Page<T> {
  emits: Emit<T>[];
  cursor: string;
}

/** A claim from `Client.subscribe`. It fails with type `fenced` after a later one of its share. */
export class Consumer<T> {
  readonly #transport: Transport;
  readonly #segments: string[];
  #cursor: string;

  constructor(transport: Transport, segments: string[], cursor: string) {
    this.#transport = transport;
    this.#segments = segments;
    this.#cursor = cursor;
  }

  get cursor(): string {
    return this.#cursor;
  }

  /** Returns the emits after the last acknowledged page, waiting up to `waitMillis` for one. */
  fetchPage(waitMillis = 5_000): Promise<Page<T>> {
    return this.#transport.sendRequest({
      segments: [...this.#segments, "fetch"],
      expectedMember: "emits",
      query: { wait_ms: waitMillis },
      body: JSON.stringify({ cursor: this.#cursor }),
      waitMillis,
    });
  }

  /** Moves past `page`, and lets the cluster delete its emits. */
  async acknowledge({ cursor }: Pick<Page<T>, "cursor">): Promise<void> {
    this.#cursor = cursor;
    await this.#transport.sendRequest({ segments: [...this.#segments, "acknowledge"], body: JSON.stringify({ cursor }) });
  }
}
