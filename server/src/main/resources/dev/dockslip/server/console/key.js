// One key's state, timers, dead letters and journal.

import { fetchJson, formatKeyPath } from "./api.js";
import { createCallTable } from "./calls.js";
import { createDeadLetterButtons, createOutcomeText, createPausedKeyButtons } from "./commands.js";
import {
  createBadge, createBox, createCode, createElement, createErrorText, createNote, createPanel, createTable, setContent,
  updateChildren,
} from "./elements.js";
import { createFailureTable } from "./failures.js";
import { formatCount, formatJson, formatTime } from "./format.js";
import { createMapList } from "./maps.js";
import { startCostlyPolling, startPolling } from "./polling.js";
import { createRecordItem } from "./record.js";
import { checkKeyExists } from "./search.js";

const PAGE_SIZE = 25;

export function createKeyPage(signal, parameters) {
  const [keyType, key] = [parameters.get("type") ?? "", parameters.get("key") ?? ""];
  const path = formatKeyPath(keyType, key);
  const [summary, calls, values, timers, deadLetters] = Array.from({ length: 5 }, () => createBox(""));
  const outcomeText = createOutcomeText();

  const errorText = startPolling(signal, [summary, calls, values, timers], async () => {
    const state = await fetchJson(path);
    setContent(summary, createSummary(keyType, key, state, await checkKeyExists(path, state), outcomeText));
    setContent(calls, createBox(
      "",
      state.open_invocation && createPanel("open-invocation", "Open invocation",
        createElement("ol", { className: "timeline" }, createRecordItem(state.open_invocation))),
      state.open_calls.length > 0 && createPanel("open-calls", "Open calls", createCallTable(state.open_calls, "", outcomeText)),
    ));
    setContent(values, createValueList(Object.entries(state.values)));
    setContent(timers, createTable(state.timers, "No timers.", [
      ["Name", (timer) => createCode(timer.name)],
      ["Due", (timer) => formatTime(timer.due_time), "number"],
    ]));
  });

  const [maps, refreshMaps] = createMapList(path);
  const timeline = createTimeline(path);
  const historyError = startCostlyPolling(signal, [deadLetters, maps], async () => {
    const { records } = await fetchJson(`${path}/journal?limit=1`);
    const letters = await fetchJson(`${path}/dead-letters`);
    setContent(deadLetters, createBox("", letters.entries.length > 0 && createPanel(
      "dead-letters",
      "Dead letters",
      createFailureTable(letters.entries, "", (letter) => createDeadLetterButtons(letter, outcomeText)),
      letters.has_more && createNote(`These are the oldest ${letters.entries.length}.`),
    )));
    timeline.update(records[0], letters);
    await refreshMaps(records[0]);
  });

  return [
    summary,
    errorText,
    outcomeText,
    calls,
    deadLetters,
    createBox(
      "key-layout",
      timeline.element,
      createBox("sidebar", historyError, createPanel("state", "State", values), createPanel("maps", "Maps", maps), createPanel("timers", "Timers", timers)),
    ),
  ];
}

function createSummary(keyType, key, state, exists, outcomeText) {
  const invocation = state.open_invocation;
  const lastCall = invocation && [invocation.input, ...invocation.calls].findLast((call) => call.call_id);
  const failure = {
    key_type: keyType,
    key,
    invocation_id: state.open_invocation_id,
    hasCalls: Boolean(lastCall),
    unknownCall: lastCall?.outcome_unknown && lastCall,
  };
  return createBox(
    "",
    createBox(
      "row",
      createElement("h1", {}, createNote(`${keyType} `), key),
      !exists && createBadge("No such key", "muted"),
      state.paused && createBadge("paused", "warning"),
      state.inbox_size > 0 && createBadge(`Inbox: ${formatCount(state.inbox_size)}`, "accent"),
      state.paused && createPausedKeyButtons(failure, outcomeText),
    ),
    createErrorText(state.error),
  );
}

function createValueList(entries) {
  if (entries.length === 0) {
    return createNote("No values.");
  }
  return createBox("", entries.map(([name, value]) => createBox("", createNote(`${name} `), createCode(JSON.stringify(value, null, 2)))));
}

/** Follows the key unless the user may be reading, because a busy key's records would move. */
function createTimeline(path) {
  const list = createElement("ol", { className: "timeline" });
  const footer = createBox("row");
  const outdatedBadge = Object.assign(createBadge("Has newer records", "warning"), { hidden: true });
  let records = [];
  let hasOlderPages = false;
  let isLetterGone = () => false;
  let pendingRequest;
  const showRecords = () => updateChildren(list, records.map((record) => createRecordItem(record, isLetterGone(record))));

  const loadPage = async (pageToken) => {
    const request = fetchJson(`${path}/journal?limit=${PAGE_SIZE}&page_token=${pageToken}`);
    pendingRequest = request;
    footer.replaceChildren(createNote("Loading…"));
    const page = await request.catch((error) => ({ error }));
    if (request !== pendingRequest) {
      return;
    }
    pendingRequest = undefined;
    if (page.error) {
      footer.replaceChildren(createErrorText(page.error.message), createLoadButton("Try again", pageToken));
      return;
    }
    hasOlderPages = pageToken !== "";
    outdatedBadge.hidden ||= !hasOlderPages;
    records = [...(hasOlderPages ? records : []), ...page.records];
    showRecords();
    footer.replaceChildren(
      page.next_page_token
        ? createLoadButton("Load older", page.next_page_token)
        : createNote(page.truncated ? "Older records are no longer retained." : "No older records."),
    );
  };
  const createLoadButton = (label, pageToken) => createElement("button", { onclick: () => loadPage(pageToken) }, label);

  const identifyRecord = (record) => JSON.stringify([record?.invocation_id, record?.time, record?.error, record?.redriven]);
  const update = (newestRecord, letters) => {
    // A record outlives its dead letter. `letters` were read after `newestRecord`, and can lack those of later records.
    const letterIds = new Set(letters.entries.map((letter) => formatJson(letter.invocation_id)));
    isLetterGone = (record) =>
      !letters.has_more && Date.parse(record.time) <= Date.parse(newestRecord?.time) && !letterIds.has(formatJson(record.invocation_id));
    showRecords();
    if (!pendingRequest && newestRecord && identifyRecord(newestRecord) !== identifyRecord(records[0])) {
      const isBeingRead = hasOlderPages || list.matches(":hover") || list.getBoundingClientRect().top < 0;
      outdatedBadge.hidden = !isBeingRead;
      if (!isBeingRead) {
        loadPage("");
      }
    }
  };

  loadPage("");
  const title = createBox("row", "Timeline", createNote("newest first"), outdatedBadge, createBox("actions", createLoadButton("Refresh", "")));
  return { element: createPanel("timeline", title, list, footer), update };
}
