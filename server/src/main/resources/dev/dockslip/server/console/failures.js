// Paused keys and dead letters.

import { fetchJson } from "./api.js";
import { createDeadLetterButtons, createOutcomeText, createPausedKeyButtons } from "./commands.js";
import {
  createBox, createCode, createElement, createKeyLink, createNote, createPanel, createTable, setContent, startPolling,
} from "./elements.js";

export function createFailuresPage(signal) {
  const outcomeText = createOutcomeText();
  const createList = (resource, title, emptyText, createButtons) => {
    const list = createBox("");
    const errorText = startPolling(signal, [list], async () => {
      const { entries, has_more } = await fetchJson(`/v1/${resource}`);
      const table = createTable(entries, emptyText, [
        ["Key", createKeyLink],
        ["Invocation", (failure) => failure.invocation_id || "–"],
        ["Error", (failure) => createCode(failure.error)],
        ["", (failure) => createButtons(failure, outcomeText)],
      ]);
      setContent(list, createBox("", table, has_more && createNote(`These are the first ${entries.length}.`)));
    });
    return createPanel(resource, title, errorText, list);
  };
  return [
    createElement("h1", {}, "Failures"),
    outcomeText,
    createList("paused-keys", "Paused keys", "No key is paused.", createPausedKeyButtons),
    createList("dead-letters", "Dead letters", "There are no dead letters.", createDeadLetterButtons),
  ];
}
