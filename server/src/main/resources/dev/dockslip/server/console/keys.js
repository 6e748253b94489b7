// Lists and counts the keys of a type, by their search attributes.

import { fetchJson } from "./api.js";
import { createBox, createElement, createErrorText, createKeyLink, createNote, createPanel, createTable, setContent } from "./elements.js";
import { navigateTo } from "./navigation.js";
import { startCostlyPolling } from "./polling.js";

/** The rows of the last visit, so that Back returns to them. */
let lastListing;

export function createKeysPage(signal, parameters) {
  const typeSelect = document.querySelector("#search").elements.type.cloneNode(true);
  typeSelect.querySelector("option[value='']").remove();
  typeSelect.value = parameters.get("type") ?? typeSelect.value;
  const type = typeSelect.value;
  const where = parameters.get("where") ?? "";
  const filterInput = createElement("input", {
    name: "where", value: where, size: 60, spellcheck: false, ariaLabel: "Filter", placeholder: "status = overdue and weight >= 100",
  });
  const form = createElement("form", { className: "row" }, typeSelect, filterInput, createElement("button", {}, "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    lastListing = undefined;
    navigateTo(`#keys?${new URLSearchParams({ type: typeSelect.value, where: filterInput.value.trim() })}`);
  });

  const formatQuery = (cursor) => new URLSearchParams({ ...(where && { where }), ...(cursor && { cursor }) });
  const countText = createNote("Counting…");
  const countError = startCostlyPolling(signal, [countText], async () => {
    const { count } = await fetchJson(`/v1/key-types/${encodeURIComponent(type)}/count?${formatQuery()}`);
    countText.replaceChildren(`Matching keys: ${count.toLocaleString("en")}`);
  });

  const isReturn = lastListing?.entryId === history.state && lastListing.pageCount > 1;
  const listing = isReturn ? lastListing : { entryId: history.state, keys: [], pageCount: 0 };
  lastListing = listing;
  const errorText = createErrorText();
  const list = createBox("");
  const moreButton = createElement("button", { hidden: true, onclick: () => readPage() }, "Show more");
  const showKeys = () => {
    setContent(list, createTable(listing.keys, "No key matches.", [["Key", ({ key }) => createKeyLink({ key_type: type, key })]]));
    if (listing.nextCursor === null && document.activeElement === moreButton) {
      [...list.querySelectorAll("a")].at(-1)?.focus();
    }
    moreButton.hidden = listing.nextCursor === null;
  };
  const readPage = async () => {
    if (moreButton.ariaBusy === "true") {
      return;
    }
    moreButton.ariaBusy = true;
    try {
      let page = { next_cursor: listing.nextCursor };
      // Any page may be empty.
      do {
        page = await fetchJson(`/v1/keys/${encodeURIComponent(type)}?${formatQuery(page.next_cursor)}`);
      } while (page.keys.length === 0 && page.next_cursor !== null && !signal.aborted);
      if (!signal.aborted) {
        listing.keys.push(...page.keys);
        listing.nextCursor = page.next_cursor;
        listing.pageCount++;
        errorText.textContent = "";
        showKeys();
      }
    } catch (error) {
      errorText.textContent = error.message;
      moreButton.hidden = false;
    }
    moreButton.ariaBusy = false;
  };
  if (isReturn) {
    showKeys();
  } else {
    readPage();
  }
  return [createElement("h1", {}, "Keys"), form, createPanel("keys", type, countError, countText, list, errorText, moreButton)];
}
