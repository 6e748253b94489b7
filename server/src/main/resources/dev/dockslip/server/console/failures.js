// Paused keys, open calls, blocked timers and dead letters.

import { fetchJson } from "./api.js";
import { createCallTable } from "./calls.js";
import { createDeadLetterButtons, createOutcomeText, createPausedKeyButtons } from "./commands.js";
import {
  createBox, createCode, createElement, createKeyLink, createNote, createPanel, createTable, setContent,
} from "./elements.js";
import { formatCount, formatTotal } from "./format.js";
import { navigateTo } from "./navigation.js";
import { startCostlyPolling, startPolling } from "./polling.js";

const PAGE_SIZE = 100;

export function createFailureTable(failures, emptyText, createButtons) {
  const columns = [
    ["Key", createKeyLink],
    ["Invocation", (failure) => failure.invocation_id || "–"],
    ["Error", (failure) => createCode(failure.error)],
    ["", (failure) => createButtons?.(failure)],
  ];
  return createTable(failures, emptyText, columns, ({ key_type, key, invocation_id }) => [key_type, key, invocation_id]);
}

export function createFailuresPage(signal, parameters) {
  const outcomeText = createOutcomeText();
  const contains = parameters.get("contains") ?? "";
  const createList = (resource, title, emptyText, createButtons) =>
    createPagedList(signal, parameters, resource, title, (failures) =>
      createFailureTable(failures, contains ? "Nothing matches." : emptyText, (failure) => createButtons?.(failure, outcomeText)));

  const calls = createBox("");
  const callError = (contains ? startCostlyPolling : startPolling)(signal, [calls], async () => {
    const { entries, has_more } = await fetchJson(`/v1/open-calls?${new URLSearchParams({ contains })}`);
    const table = createCallTable(entries, contains ? "Nothing matches." : "No call has been open for long.", outcomeText);
    setContent(calls, createBox("", table, has_more && createNote(`These are the first ${entries.length}.`)));
  });

  return [
    createBox("row", createElement("h1", {}, "Failures"), createFilterForm(contains)),
    outcomeText,
    createList("paused-keys", "Paused keys", "No key is paused.", createPausedKeyButtons),
    createPanel("open-calls", "Open calls", callError, calls),
    createList("blocked-timers", "Blocked timers", "No due timer waits for its key."),
    createList("dead-letters", "Dead letters", "There are no dead letters.", createDeadLetterButtons),
  ];
}

function createFilterForm(value) {
  const input = createElement("input", { name: "contains", value, spellcheck: false, ariaLabel: "Filter", placeholder: "Key or error contains" });
  const onsubmit = (event) => {
    event.preventDefault();
    navigateTo(`#failures?${new URLSearchParams({ contains: input.value.trim() })}`);
  };
  return createElement("form", { className: "actions", onsubmit }, input, createElement("button", {}, "Filter"));
}

/** The URL's parameter `resource` holds the offset of the page, so that Back returns to it. */
function createPagedList(signal, parameters, resource, title, createEntryTable) {
  const list = createBox("");
  const rangeText = createNote("");
  const contains = parameters.get("contains") ?? "";
  const getOffset = () => Number(parameters.get(resource) ?? 0);
  const setOffset = (offset) => {
    parameters.set(resource, Math.max(offset, 0));
    history.replaceState(history.state, "", `#failures?${parameters}`);
  };
  let nextOffset = 0;

  const refreshList = async () => {
    const offset = getOffset();
    const page = await fetchJson(`/v1/${resource}?${new URLSearchParams({ contains, offset, limit: PAGE_SIZE, count: true })}`);
    if (signal.aborted || offset !== getOffset()) {
      return;
    }
    if (offset > 0 && page.entries.length === 0) {
      setOffset(Math.min(offset, page.count) - PAGE_SIZE);
      return refreshList();
    }
    nextOffset = offset + page.entries.length;
    const range = offset > 0 || page.has_more ? `${formatCount(offset + 1)} to ${formatCount(nextOffset)} of ` : "";
    rangeText.textContent = range + formatTotal(page);
    previousButton.hidden = nextButton.hidden = range === "";
    previousButton.ariaDisabled = offset === 0;
    nextButton.ariaDisabled = !page.has_more;
    setContent(list, createEntryTable(page.entries));
  };
  const createPageButton = (label, getNewOffset) => {
    const onclick = ({ currentTarget }) => {
      if (currentTarget.ariaDisabled !== "true") {
        setOffset(getNewOffset());
        refreshList().catch((error) => errorText.replaceChildren(error.message));
      }
    };
    return createElement("button", { hidden: true, onclick }, label);
  };
  const previousButton = createPageButton("Previous", () => getOffset() - PAGE_SIZE);
  const nextButton = createPageButton("Next", () => nextOffset);
  const errorText = startCostlyPolling(signal, [list], refreshList);
  return createPanel(resource, createBox("row", title, rangeText, createBox("actions", previousButton, nextButton)), errorText, list);
}
