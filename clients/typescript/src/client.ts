import { Consumer } from "./consumer.js";
import { DockslipError, Transport, type ClientOptions } from "./transport.js";

const PROCESSING_WAIT_MILLIS = 10_000;

/** A batch's line. It has a position if the batch has a producer, or else an idempotency key. */
export type BatchEvent = { key_type: string; key: string; event: unknown } & (
  | { idempotency_key: string }
  | { position: number }
);

export interface BatchOptions {
  producer?: string;
  previousPosition?: number;
}

export interface EventResult<R = unknown> {
  outcome: "processed" | "accepted" | "failed";
  reply?: R;
  error?: string;
}

export interface BatchResult {
  outcome: "processed" | "accepted" | "position_used";
  event_count: number;
  failed_count: number;
  resume_position?: number;
  results: (EventResult & { line: number })[];
}

export interface KeyState<V> {
  values: Partial<V>;
  timers: { name: string; due_time: string }[];
  paused: boolean;
  error: string;
}

export interface SubscriptionOptions {
  /** Without it, the consumer starts at the acknowledged one. */
  cursor?: string;
  /** Accepts a `cursor` behind the acknowledged one, which otherwise fails with `conflict`. */
  rewind?: boolean;
  /** The share to claim, from 0. */
  memberIndex?: number;
  memberCount?: number;
}

/** Retries each request on the nodes of `urls`, for up to `timeoutMillis`. */
export class Client {
  readonly #transport: Transport;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
  }

  /** Applies `event` once for each `idempotencyKey`. A dead letter fails with `event-failed`. */
  async submitEvent<R = unknown>(keyType: string, key: string, event: unknown, idempotencyKey: string): Promise<EventResult<R>> {
    if (!/^[ -~]+$/.test(idempotencyKey)) {
      throw new TypeError(`idempotencyKey '${idempotencyKey}' must be printable ASCII`);
    }
    return this.#transport.sendRequest({
      segments: ["keys", keyType, key, "events"],
      expectedMember: "outcome",
      body: encodeJson(event) ?? "",
      headers: { "idempotency-key": JSON.stringify(idempotencyKey) },
      waitMillis: PROCESSING_WAIT_MILLIS,
    });
  }

  /** Resolves once every event is durable. Dead letters are among the result's lines. */
  async submitBatch(events: BatchEvent[], { producer, previousPosition }: BatchOptions = {}): Promise<BatchResult> {
    return this.#transport.sendRequest({
      segments: ["events"],
      expectedMember: "outcome",
      query: { producer, previous_position: previousPosition },
      body: events.map(encodeJson).join("\n"),
      headers: { "content-type": "application/x-ndjson" },
      waitMillis: PROCESSING_WAIT_MILLIS,
    });
  }

  readKey<V = Record<string, unknown>>(keyType: string, key: string): Promise<KeyState<V>> {
    return this.#transport.sendRequest({ segments: ["keys", keyType, key], expectedMember: "values" });
  }

  /** Yields the entries of a map state. Each page of them is a separate read. */
  async *readMap<V = unknown>(keyType: string, key: string, name: string): AsyncGenerator<[string, V]> {
    let page: { entries: Record<string, V>; next_entry_key?: string } | undefined;
    do {
      page = await this.#transport.sendRequest<NonNullable<typeof page>>({
        segments: ["keys", keyType, key, "maps", name],
        expectedMember: "entries",
        query: { first_entry_key: page?.next_entry_key },
      });
      // An object lists integer-like keys first, whatever their order in the JSON.
      yield* Object.entries(page.entries).sort(([left], [right]) => Buffer.compare(Buffer.from(left), Buffer.from(right)));
    } while (page.next_entry_key !== undefined);
  }

  /** Claims one share of a subscription. */
  async subscribe<T = unknown>(output: string, subscription: string, options: SubscriptionOptions = {}): Promise<Consumer<T>> {
    const { cursor, rewind, memberIndex = 0, memberCount = 1 } = options;
    const application = await this.#transport.sendRequest<{ founding_partitions: number[] }>({
      segments: ["application"],
      expectedMember: "founding_partitions",
    });
    const all = application.founding_partitions;
    if (!(memberIndex >= 0 && memberIndex < memberCount && memberCount <= all.length)) {
      throw new RangeError(
        `memberIndex ${memberIndex} and memberCount ${memberCount} must satisfy 0 <= memberIndex < memberCount <= ${all.length}`,
      );
    }
    const segments = ["outputs", output, "subscriptions", subscription];
    const request = {
      segments: [...segments, "claim"],
      expectedMember: "cursor",
      body: JSON.stringify({ cursor, rewind: rewind || undefined, partitions: all.filter((_, index) => index % memberCount === memberIndex) }),
    };
    const claim = await this.#transport.sendRequest<{ cursor: string }>(request).catch((error: unknown) => {
      if (!(error instanceof DockslipError && error.type === "precondition-required")) {
        throw error;
      }
      // Confirms that it creates a deleted subscription again, which a delayed claim cannot.
      return this.#transport.sendRequest<{ cursor: string }>({ ...request, headers: { "if-match": String(error.problem.etag) } });
    });
    const consumer = new Consumer<T>(this.#transport, segments, claim.cursor);
    // A split's new partition waits for an acknowledgement that a crash may have omitted.
    await consumer.acknowledge(claim);
    return consumer;
  }
}

/** Refuses the numbers that `JSON.stringify` would turn into null. */
function encodeJson(value: unknown): string | undefined {
  return JSON.stringify(value, (name, member) => {
    if (typeof member === "number" && !Number.isFinite(member)) {
      throw new TypeError(`property '${name}' is ${member}, which JSON cannot hold`);
    }
    return member;
  });
}
