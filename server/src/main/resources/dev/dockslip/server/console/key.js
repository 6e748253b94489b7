// One key's state, timers and journal.

import { fetchJson, formatKeyPath } from "./api.js";
import { createCallTable } from "./calls.js";
import { createOutcomeText, createPausedKeyButtons } from "./commands.js";
import {
  createBadge, createBox, createCode, createElement, createErrorText, createNote, createPanel, createTable, setContent,
  startPolling,
} from "./elements.js";
import { formatCount, formatTime } from "./format.js";
import { createRecordItem } from "./record.js";

const PAGE_SIZE = 25;

export function createKeyPage(signal, parameters) {
  const [keyType, key] = [parameters.get("type") ?? "", parameters.get("key") ?? ""];
  const path = formatKeyPath(keyType, key);
  const [summary, calls, values, timers] = Array.from({ length: 4 }, () => createBox(""));
  const outcomeText = createOutcomeText();

  const errorText = startPolling(signal, [summary, calls, values, timers], async () => {
    const state = await fetchJson(path);
    setContent(summary, createSummary(keyType, key, state, outcomeText));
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

  return [
    summary,
    errorText,
    outcomeText,
    calls,
    createBox(
      "key-layout",
      createTimeline(path),
      createBox("sidebar", createPanel("state", "State", values), createPanel("timers", "Timers", timers)),
    ),
  ];
}

function createSummary(keyType, key, state, outcomeText) {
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

/** Loads on request only, because a busy key's records would move while they are being read. */
function createTimeline(path) {
  const list = createElement("ol", { className: "timeline" });
  const footer = createBox("row");
  let latestRequest;

  const loadPage = async (pageToken) => {
    const request = fetchJson(`${path}/journal?limit=${PAGE_SIZE}&page_token=${pageToken}`);
    latestRequest = request;
    footer.replaceChildren(createNote("Loading…"));
    const page = await request.catch((error) => ({ error }));
    if (request !== latestRequest) {
      return;
    }
    if (page.error) {
      footer.replaceChildren(createErrorText(page.error.message), createLoadButton("Try again", pageToken));
      return;
    }
    if (pageToken === "") {
      list.replaceChildren();
    }
    list.append(...page.records.map(createRecordItem));
    footer.replaceChildren(
      page.next_page_token
        ? createLoadButton("Load older", page.next_page_token)
        : createNote(page.truncated ? "Older records are no longer retained." : "No older records."),
    );
  };
  const createLoadButton = (label, pageToken) => createElement("button", { onclick: () => loadPage(pageToken) }, label);

  loadPage("");
  const title = createBox("row", "Timeline", createNote("newest first"), createBox("actions", createLoadButton("Refresh", "")));
  return createPanel("timeline", title, list, footer);
}
