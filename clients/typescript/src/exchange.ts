import type http from "node:http";

const CHUNK_BYTES = 1 << 16;

/** Sends `body` and reads the response. Fails once neither has advanced for `idleTimeoutMillis`. */
export async function exchangeMessages(
  outgoing: http.ClientRequest,
  body: string | undefined,
  idleTimeoutMillis: number,
): Promise<{ response: http.IncomingMessage; content: string }> {
  const timer = setTimeout(() => outgoing.destroy(new Error(`no progress for ${Math.ceil(idleTimeoutMillis)} ms`)), idleTimeoutMillis);
  const writeChunks = (rest: Buffer): void => {
    if (rest.length <= CHUNK_BYTES) {
      outgoing.end(rest, () => timer.refresh());
      return;
    }
    outgoing.write(rest.subarray(0, CHUNK_BYTES), (error) => {
      if (!error) {
        timer.refresh();
        writeChunks(rest.subarray(CHUNK_BYTES));
      }
    });
  };
  try {
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      outgoing.on("response", resolve).on("error", reject);
      const payload = Buffer.from(body ?? "");
      if (body !== undefined) {
        outgoing.setHeader("content-length", payload.length);
      }
      writeChunks(payload);
    });
    let content = "";
    for await (const chunk of response.setEncoding("utf8")) {
      timer.refresh();
      content += chunk;
    }
    return { response, content };
  } finally {
    clearTimeout(timer);
    // A node can refuse a request before it has read the body.
    if (!outgoing.writableEnded) {
      outgoing.destroy();
    }
  }
}
