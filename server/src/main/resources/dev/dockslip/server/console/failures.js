// Paused keys, open calls, blocked timers and dead letters.

import { fetchJson } from "./api.js";
import { createCallTable } from "./calls.js";
import { createDeadLetterButtons, createOutcomeText, createPausedKeyButtons } from "./commands.js";
import {
  createBox, createCode, createElement, createKeyLink, createNote, createPanel, createTable, setContent, startPolling,
} from "./elements.js";

export function createFailuresPage(signal) {
  const outcomeText = createOutcomeText();
  const createList = (resource, title, createEntryTable) => {
    const list = createBox("");
    const errorText = startPolling(signal, [list], async () => {
      const { entries, has_more } = await fetchJson(`/v1/${resource}`);
      setContent(list, createBox("", createEntryTable(entries), has_more && createNote(`These are the first ${entries.length}.`)));
    });
    return createPanel(resource, title, errorText, list);
  };
  const createFailureList = (resource, title, emptyText, createButtons) =>
    createList(resource, title, (failures) => createTable(failures, emptyText, [
      ["Key", createKeyLink],
      ["Invocation", (failure) => failure.invocation_id || "–"],
      ["Error", (failure) => createCode(failure.error)],
      ["", (failure) => createButtons?.(failure, outcomeText)],
    ]));
  return [
    createElement("h1", {}, "Failures"),
    outcomeText,
    createFailureList("paused-keys", "Paused keys", "No key is paused.", createPausedKeyButtons),
    createList("open-calls", "Open calls", (calls) => createCallTable(calls, "No call has been open for long.", outcomeText)),
    createFailureList("blocked-timers", "Blocked timers", "No due timer waits for its key."),
    createFailureList("dead-letters", "Dead letters", "There are no dead letters.", createDeadLetterButtons),
  ];
}
