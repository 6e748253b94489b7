// Finds a key whose type is unknown, or that was pasted with surrounding white space.

import { fetchJson, formatKeyPath } from "./api.js";
import { createBox, createElement, createKeyLink, createNote, createPanel, createTable, formatKeyUrl, setContent } from "./elements.js";
import { startCostlyPolling } from "./polling.js";

/** A key that was never used reads as an empty one, so each of its parts is checked. */
export async function checkKeyExists(path, state) {
  const { values, timers, open_calls, paused, inbox_size, open_invocation_id } = state;
  return (
    Object.keys(values).length + timers.length + open_calls.length > 0 || paused || inbox_size > 0 || Boolean(open_invocation_id) ||
    (await fetchJson(`${path}/maps`)).names.length > 0 ||
    (await fetchJson(`${path}/dead-letters`)).entries.length > 0 ||
    (await fetchJson(`${path}/journal?limit=1`)).records.length > 0
  );
}

async function findKeys(type, text) {
  const types = type ? [type] : (await fetchJson("/v1/application")).key_types;
  const keys = [...new Set([text, text.trim()])].filter((key) => key !== "");
  const matches = await Promise.all(types.flatMap((key_type) => keys.map(async (key) => {
    const path = formatKeyPath(key_type, key);
    return (await checkKeyExists(path, await fetchJson(path))) ? [{ key_type, key }] : [];
  })));
  return matches.flat();
}

export function createSearchPage(signal, parameters) {
  const text = parameters.get("key") ?? "";
  const result = createBox("", createNote("Searching…"));
  const errorText = startCostlyPolling(signal, [result], async () => {
    const matches = await findKeys(parameters.get("type"), text);
    if (matches.length === 1 && !signal.aborted) {
      location.replace(formatKeyUrl(matches[0].key_type, matches[0].key));
    } else {
      setContent(result, createTable(matches, "No such key.", [["Key", createKeyLink]]));
    }
  });
  return [createElement("h1", {}, "Search"), createPanel("matches", text, errorText, result)];
}
