// Runs the client against mock nodes and gateways.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import test, { type TestContext } from "node:test";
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
  const server = http.createServer((request, response) => {
    const answer = answerRequest(request);
    if (answer) {
      response.writeHead(answer[0], { "content-type": "application/json" }).end(answer[1]);
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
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

test("a map's integer-like keys keep their order", async (context) => {
  const client = new Client({ urls: [await startNode(context, () => [200, '{"entries": {"-": 0, "10": 0, "9": 0}}'])] });

  const entryKeys = [];
  for await (const [entryKey] of client.readMap("item", "a", "stops")) {
    entryKeys.push(entryKey);
  }

  assert.deepEqual(entryKeys, ["-", "10", "9"]);
});
