import http from "node:http";
import https from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { AuthorityFileAgent } from "./authority.js";
import { exchangeMessages } from "./exchange.js";

const TRANSIENT_STATUSES = [429, 502, 503, 504];
const ATTEMPT_TIMEOUT_MILLIS = 20_000;
const MAX_BACKOFF_MILLIS = 1_000;
const PROBLEM_PREFIX = "urn:dockslip:problem:";
const OUTCOMES: unknown[] = ["not_applied", "failed", "unknown"];

export interface ClientOptions {
  /** The HTTP addresses of some nodes. */
  urls: string[];
  token?: string;
  /** The file of the cluster's certificate authorities, in PEM. It is read for each new connection. */
  caFile?: string;
  /** Replaces `caFile` with its contents, which then do not follow a rotation. */
  caCertificate?: string;
  /** How long a request is retried; 60,000 by default. */
  timeoutMillis?: number;
}

/** A node's error document. */
export interface Problem {
  type: string;
  detail: string;
  outcome: "not_applied" | "failed" | "unknown";
  [member: string]: unknown;
}

/** A request has failed, or has not succeeded within the client's timeout. */
export class DockslipError extends Error {
  override readonly name = "DockslipError";
  /** The end of the problem's type, such as `fenced`. */
  readonly type: string;
  /** It is `unknown` if any attempt may have had an effect. */
  readonly outcome: Problem["outcome"];

  constructor(
    readonly problem: Problem,
    mayBeApplied: boolean,
  ) {
    super(problem.detail);
    this.type = problem.type.replace(PROBLEM_PREFIX, "");
    this.outcome = mayBeApplied && problem.outcome === "not_applied" ? "unknown" : problem.outcome;
  }
}

export interface Request {
  segments: string[];
  /** A member of a node's successful answer. Without it, that answer is an empty object. */
  expectedMember?: string;
  query?: Record<string, string | number | undefined>;
  /** Makes the request a POST. */
  body?: string;
  headers?: Record<string, string>;
  /** How long the node may hold the request. */
  waitMillis?: number;
}

type Answer = { document: object } | { problem: Problem; isTransient: boolean; retryAfterMillis: number; isUntrusted?: boolean };

/** Sends idempotent requests, and moves to the next node after a transient failure. */
export class Transport {
  readonly #nodes: URL[];
  readonly #options: ClientOptions;
  readonly #timeoutMillis: number;
  readonly #agent: https.Agent | undefined;
  #nodeIndex: number;

  constructor(options: ClientOptions) {
    this.#nodes = options.urls.map((url) => new URL(url));
    if (this.#nodes.length === 0 || this.#nodes.some((node) => !/^https?:$/.test(node.protocol) || node.pathname !== "/")) {
      throw new TypeError(`urls is [${options.urls}]; expected at least one, each of the form https://HOST:PORT`);
    }
    const token = options.token?.trim();
    if (token && !/^[ -~]+$/.test(token)) {
      throw new TypeError("token must be printable ASCII");
    }
    if (options.caFile && options.caCertificate) {
      throw new TypeError("caFile and caCertificate exclude each other");
    }
    this.#agent = options.caFile ? new AuthorityFileAgent(options.caFile) : undefined;
    this.#options = { ...options, token };
    this.#timeoutMillis = options.timeoutMillis ?? 60_000;
    this.#nodeIndex = Math.floor(Math.random() * this.#nodes.length);
  }

  async sendRequest<T>(request: Request): Promise<T> {
    const deadline = performance.now() + this.#timeoutMillis + (request.waitMillis ?? 0);
    let mayBeApplied = false;
    let untrustedCount = 0;
    // Concurrent requests move `#nodeIndex`, so each has its own, and reaches every node.
    let nodeIndex = this.#nodeIndex;
    for (let backoffMillis = 50; ; backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      const answer = await this.#sendAttempt(this.#nodes[nodeIndex], request);
      if ("document" in answer) {
        return answer.document as T;
      }
      const { problem, isTransient, retryAfterMillis, isUntrusted } = answer;
      untrustedCount = isUntrusted ? untrustedCount + 1 : 0;
      if (isTransient) {
        nodeIndex = (nodeIndex + 1) % this.#nodes.length;
        this.#nodeIndex = nodeIndex;
      }
      const delayMillis = Math.max(retryAfterMillis, (backoffMillis * (1 + Math.random())) / 2);
      if (!isTransient || untrustedCount === this.#nodes.length || performance.now() + delayMillis >= deadline) {
        throw new DockslipError(problem, mayBeApplied);
      }
      mayBeApplied ||= problem.outcome === "unknown";
      await sleep(delayMillis);
    }
  }

  /** Unlike `fetch`, `http.request` takes a certificate authority, and leaves a key `..` in the path. */
  async #sendAttempt(node: URL, request: Request): Promise<Answer> {
    const { token, caCertificate } = this.#options;
    // A node that hangs leaves time for two others.
    const timeoutMillis = Math.min(this.#timeoutMillis / Math.min(this.#nodes.length, 3), ATTEMPT_TIMEOUT_MILLIS);
    const outgoing = (node.protocol === "https:" ? https : http).request(node, {
      method: request.body === undefined ? "GET" : "POST",
      path: formatPath(request),
      headers: {
        ...(token ? { authorization: `Bearer ${token}` } : {}),
        ...(request.body === undefined ? {} : { "content-type": "application/json" }),
        ...request.headers,
      },
      ca: caCertificate,
      agent: node.protocol === "https:" ? this.#agent : undefined,
    });
    let response: http.IncomingMessage;
    let content: string;
    try {
      ({ response, content } = await exchangeMessages(outgoing, request.body, timeoutMillis + (request.waitMillis ?? 0)));
    } catch (error) {
      if (/CERT|SIGNATURE/.test((error as NodeJS.ErrnoException).code ?? "")) {
        const problem: Problem = { type: "no-response", detail: `${node.host}: ${error}`, outcome: "not_applied" };
        return { problem, isTransient: true, retryAfterMillis: 0, isUntrusted: true };
      }
      return createUnknownFailure(`${node.host}: ${error}`);
    }
    const status = response.statusCode ?? 502;
    const document = parseObject(content);
    const retryAfterMillis = 1000 * (Number(response.headers["retry-after"]) || 0);
    if (document && status >= 300 && isProblem(document)) {
      return { problem: document, isTransient: TRANSIENT_STATUSES.includes(status), retryAfterMillis };
    }
    const { expectedMember } = request;
    if (document && status < 300 && (expectedMember ? expectedMember in document : Object.keys(document).length === 0)) {
      return { document };
    }
    return createUnknownFailure(`${node.host} answered with status ${status}, and not as a Dockslip node`, retryAfterMillis);
  }
}

function formatPath({ segments, query = {} }: Request): string {
  const parameters = Object.entries(query).flatMap(([name, value]) =>
    value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`],
  );
  return `/v1/${segments.map(encodeURIComponent).join("/")}${parameters.length > 0 ? "?" : ""}${parameters.join("&")}`;
}

function parseObject(content: string): Record<string, unknown> | undefined {
  try {
    const document = JSON.parse(content);
    return document?.constructor === Object ? document : undefined;
  } catch {
    return undefined;
  }
}

function isProblem(document: Record<string, unknown>): document is Problem {
  return String(document.type).startsWith(PROBLEM_PREFIX) && OUTCOMES.includes(document.outcome) && "detail" in document;
}

function createUnknownFailure(detail: string, retryAfterMillis = 0): Answer {
  return { problem: { type: "no-response", detail, outcome: "unknown" }, isTransient: true, retryAfterMillis };
}
