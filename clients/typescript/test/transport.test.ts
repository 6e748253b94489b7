// Runs the client against mock nodes and gateways.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import test, { type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "dockslip";

type Answer = [status: number, body: string];

const UNAVAILABLE = JSON.stringify({ type: "urn:dockslip:problem:unavailable", detail: "", outcome: "not_applied" });
const FOREIGN_ANSWERS: Answer[] = [
  [504, '{"message": "upstream timed out"}'],
  [500, '{"type": "about:blank", "detail": "", "outcome": "not_applied"}'],
  [502, "[]"],
  [503, "{"],
  [202, '{"message": "queued"}'],
  [200, "null"],
];

/** The node hangs if `answerRequest` returns nothing. */
async function startNode(context: TestContext, answerRequest: (request: http.IncomingMessage) => Answer | undefined): Promise<string> {
  return listen(context, http.createServer((request, response) => {
    const answer = answerRequest(request);
    if (answer) {
      response.writeHead(answer[0], { "content-type": "application/json" }).end(answer[1]);
    }
  }));
}

async function listen(context: TestContext, server: http.Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `${server instanceof https.Server ? "https" : "http"}://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The node has a self-signed certificate, and closes the connection after each answer. */
async function startSecuredNode(context: TestContext, answerRequest: () => Answer): Promise<{ url: string; caFile: string }> {
  const directory = mkdtempSync(`${tmpdir()}/dockslip-`);
  context.after(() => rmSync(directory, { recursive: true }));
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout node.key -out node.crt -subj /CN=node -addext subjectAltName=IP:127.0.0.1";
  execFileSync("openssl", options.split(" "), { cwd: directory, stdio: "pipe" });
  const caFile = `${directory}/node.crt`;
  const server = https.createServer({ cert: readFileSync(caFile), key: readFileSync(`${directory}/node.key`) }, (_, response) => {
    const [status, body] = answerRequest();
    response.writeHead(status, { connection: "close" }).end(body);
  });
  return { url: await listen(context, server), caFile };
}

for (const foreignAnswer of FOREIGN_ANSWERS) {
  test(`a gateway's ${foreignAnswer} is retried, and leaves the outcome unknown`, async (context) => {
    const answers: Answer[] = [foreignAnswer, [409, UNAVAILABLE]];
    const client = new Client({ urls: [await startNode(context, () => answers.shift())] });

    await assert.rejects(client.submitEvent("item", "a", {}, "1"), { name: "DockslipError", outcome: "unknown" });
    assert.deepEqual(answers, []);
  });
}

test("the claim of a deleted subscription is confirmed", async (context) => {
  const refusal = { type: "urn:dockslip:problem:precondition-required", detail: "", outcome: "not_applied", etag: '"1"' };
  const answers: Answer[] = [[200, '{"founding_partitions": [0]}'], [428, JSON.stringify(refusal)], [200, '{"cursor": "a"}'], [200, "{}"]];
  const entityTags: unknown[] = [];
  const url = await startNode(context, (request) => {
    entityTags.push(request.headers["if-match"]);
    return answers.shift();
  });

  await new Client({ urls: [url] }).subscribe("updates", "billing");

  assert.deepEqual(entityTags, [undefined, undefined, '"1"', undefined]);
});

test("the client leaves a hung node", async (context) => {
  const answers: Answer[] = [[503, UNAVAILABLE]];
  const urls = [await startNode(context, () => undefined), await startNode(context, () => answers.shift() ?? [200, '{"values": 1}'])];
  const client = new Client({ urls, timeoutMillis: 1_000 });

  let state;
  for (let requestCount = 0; requestCount < 10 && !state; requestCount++) {
    state = await client.readKey("item", "a").catch(() => undefined);
  }

  assert.deepEqual(state, { values: 1 });
});

test("the client leaves a node with an untrusted certificate", async (context) => {
  const answers: Answer[] = [[503, UNAVAILABLE], [200, '{"values": 1}']];
  const trusted = await startSecuredNode(context, () => answers.shift()!);
  const untrusted = await startSecuredNode(context, () => [200, '{"values": 2}']);
  const client = new Client({ urls: [trusted.url, untrusted.url], caCertificate: readFileSync(trusted.caFile, "utf8") });

  assert.deepEqual(await client.readKey("item", "a"), { values: 1 });
});

test("the client reads its authorities for each connection", async (context) => {
  const { caFile } = await startSecuredNode(context, () => [503, UNAVAILABLE]);
  const node = await startSecuredNode(context, () => [200, '{"values": 1}']);
  const client = new Client({ urls: [node.url], caFile, timeoutMillis: 3_600_000 });
  await assert.rejects(client.readKey("item", "a"), { type: "no-response", outcome: "not_applied" });

  for (const content of [readFileSync(node.caFile, "utf8"), ""]) {
    writeFileSync(caFile, content);
    assert.deepEqual(await client.readKey("item", "a"), { values: 1 });
  }
});

test("an upload that advances outlasts the timeout", async (context) => {
  const mebibyte = 1 << 20;
  const server = http.createServer(async (request, response) => {
    let byteCount = 0;
    for await (const chunk of request) {
      byteCount += chunk.length;
      if (byteCount >= mebibyte) {
        byteCount -= mebibyte;
        await sleep(200);
      }
    }
    response.writeHead(409).end(UNAVAILABLE);
  });
  // An attempt's timeout includes the 10 s in which a node may process the event.
  const client = new Client({ urls: [await listen(context, server)], timeoutMillis: 500 });

  await assert.rejects(client.submitEvent("item", "a", "x".repeat(72 * mebibyte), "1"), { type: "unavailable" });
});

test("a download that advances outlasts the timeout", async (context) => {
  const server = http.createServer(async (_, response) => {
    for (let index = 0; index < 50; index++) {
      response.write(" ");
      await sleep(100);
    }
    response.end('{"values": 1}');
  });
  const client = new Client({ urls: [await listen(context, server)], timeoutMillis: 4_000 });

  assert.deepEqual(await client.readKey("item", "a"), { values: 1 });
});

test("a response that stalls times out", async (context) => {
  const url = await listen(context, http.createServer((_, response) => response.write("{")));

  await assert.rejects(new Client({ urls: [url], timeoutMillis: 200 }).readKey("item", "a"), { type: "no-response", outcome: "unknown" });
});

test("a map's integer-like keys keep their order", async (context) => {
  const client = new Client({ urls: [await startNode(context, () => [200, '{"entries": {"-": 0, "10": 0, "9": 0}}'])] });

  const entryKeys = [];
  for await (const [entryKey] of client.readMap("item", "a", "stops")) {
    entryKeys.push(entryKey);
  }

  assert.deepEqual(entryKeys, ["-", "10", "9"]);
});
