import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import https from "node:https";
import { resolve } from "node:path";
import type { Duplex } from "node:stream";

/** Reads a PEM file of certificate authorities for each new connection, and keeps the previous ones while it is invalid. */
export class AuthorityFileAgent extends https.Agent {
  readonly #file: string;
  #certificates: string;

  constructor(file: string) {
    // The defaults of `https.globalAgent`, without resumed sessions, which skip the verification.
    super({ keepAlive: true, timeout: 5_000, maxCachedSessions: 0 });
    this.#file = resolve(file);
    this.#certificates = readCertificates(this.#file);
  }

  override createConnection(options: https.RequestOptions): Duplex | null | undefined {
    try {
      this.#certificates = readCertificates(this.#file);
    } catch {
      // The file may be in the middle of its replacement.
    }
    return super.createConnection({ ...options, ca: this.#certificates });
  }
}

function readCertificates(file: string): string {
  const certificates = readFileSync(file, "utf8");
  try {
    void new X509Certificate(certificates);
  } catch (cause) {
    throw new TypeError(`caFile ${file} holds no certificate`, { cause });
  }
  return certificates;
}
