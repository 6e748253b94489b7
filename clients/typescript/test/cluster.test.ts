// Runs against the freight example on three nodes; bin/test-clients starts them.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { Client } from "dockslip";

const KEYS = [...Array.from({ length: 7 }, (_, index) => `ts ${index}/ü?`), "."];
const ROUND_COUNT = 30;
const options = {
  urls: process.env.DOCKSLIP_URLS!.split(","),
  caCertificate: readFileSync(process.env.DOCKSLIP_CA_FILE!, "utf8"),
};
const client = new Client({ ...options, token: process.env.DOCKSLIP_TOKEN });

function createPing(eventId: string) {
  return { type: "gps_ping", event_id: eventId, lat: 41.9, lon: -87.6 };
}

function subscribeShare(memberIndex: number, cursor?: string) {
  return client.subscribe<{ source_id: string }>("shipment-updates", "typescript", { cursor, memberIndex, memberCount: 2 });
}

test("events and emits take effect once while a node is killed", async () => {
  const consumers = await Promise.all([subscribeShare(0), subscribeShare(1)]);
  for (let index = 0; index < ROUND_COUNT; index++) {
    if (index === ROUND_COUNT / 3) {
      setTimeout(() => process.kill(Number(process.env.NODE_PID), "SIGKILL"), 10);
    }
    const event = createPing(String(index));
    const lines = KEYS.map((key) => ({ key_type: "shipment", key, event }));
    if (index % 3 === 0) {
      await client.submitBatch(lines.map((line) => ({ ...line, idempotency_key: String(index) })));
    } else if (index % 3 === 1) {
      await Promise.all(KEYS.map((key) => client.submitEvent("shipment", key, event, `"${index}\\`)));
    } else {
      const previousPosition = (await client.submitBatch([], { producer: "typescript" })).resume_position;
      const events = lines.map((line, offset) => ({ ...line, position: 100 * index + offset }));
      await client.submitBatch(events, { producer: "typescript", previousPosition });
    }
  }

  const eventIds = new Map(KEYS.map((key) => [key, [] as string[]]));
  for (let [index, consumer] of consumers.entries()) {
    for (let page = await consumer.fetchPage(500); page.cursor !== consumer.cursor; page = await consumer.fetchPage(500)) {
      page.emits.forEach((emit) => eventIds.get(emit.key)?.push(emit.value.source_id));
      // The member stops after storing the page, and before acknowledging it.
      consumer = await subscribeShare(index, page.cursor);
    }
  }
  const expectedIds = Array.from({ length: ROUND_COUNT }, (_, index) => String(index));
  for (const key of KEYS) {
    assert.deepEqual(eventIds.get(key), expectedIds);
    const state = await client.readKey<{ shipment: { event_count: number } }>("shipment", key);
    assert.equal(state.values.shipment?.event_count, ROUND_COUNT);
  }
});

test("errors name their cause", async () => {
  const earlier = await client.subscribe("hub-updates", "typescript");
  await client.subscribe("hub-updates", "typescript");
  await client.submitEvent("shipment", "ts-error", createPing("a"), "a");

  await assert.rejects(earlier.fetchPage(), { type: "fenced" });
  await assert.rejects(client.readKey("truck", "1"), { type: "not-found" });
  await assert.rejects(new Client(options).readKey("shipment", "1"), { type: "unauthenticated" });
  await assert.rejects(client.submitEvent("shipment", "ts-error", {}, "b"), { type: "event-failed", outcome: "failed" });
  await assert.rejects(client.submitEvent("shipment", "ts-error", {}, "a"), { type: "idempotency-key-reused" });
  await assert.rejects(client.submitEvent("shipment", "ts-error", { lat: NaN }, "c"), /'lat' is NaN/);
});

test("a map is read in pages", async () => {
  const names = Array.from({ length: 250 }, (_, index) => `S${String(index).padStart(4, "0")}`);
  const result = await client.submitBatch(
    names.map((name) => ({
      key_type: "hub",
      key: "ts-hub",
      event: { type: "pallets_scanned", shipment_id: name, pallet_count: 1 },
      idempotency_key: name,
    })),
  );
  assert.equal(result.failed_count, 0);

  const entryKeys = [];
  for await (const [entryKey] of client.readMap("hub", "ts-hub", "pallets")) {
    entryKeys.push(entryKey);
  }
  assert.deepEqual(entryKeys, names);
});
