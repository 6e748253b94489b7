// A table of calls that have no result.

import { createCallButtons } from "./commands.js";
import { createBadge, createBox, createCode, createKeyLink, createNote, createTable } from "./elements.js";
import { formatCount, formatPayload, formatTime } from "./format.js";

export function createCallTable(calls, emptyText, outcomeText) {
  return createTable(calls, emptyText, [
    ["Key", (call) => [createKeyLink(call), createBox("muted", call.awaited ? "waits for it" : "asynchronous")]],
    ["Call", (call) => [`${call.name} to ${call.service}`, createBox("muted", createCode(call.call_id))]],
    ["Request", (call) => createBox("request", createCode(formatPayload(call.request)))],
    ["Started", (call) => createNote(formatTime(call.start_time))],
    ["Attempts", (call) => formatCount(call.attempt_count), "number"],
    ["Last error", (call) => createCode(call.last_error)],
    ["State", ({ state }) => createBadge(state, state === "unresolved" ? "bad" : "warning")],
    ["", (call) => createCallButtons(call, outcomeText)],
  ], (call) => call.call_id);
}
