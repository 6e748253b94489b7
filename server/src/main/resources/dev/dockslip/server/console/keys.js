// Lists and counts the keys of a type, by their search attributes.

import { fetchJson } from "./api.js";
import { createBox, createElement, createErrorText, createKeyLink, createNote, createPanel, createTable } from "./elements.js";
import { navigateTo } from "./navigation.js";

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
    navigateTo(`#keys?${new URLSearchParams({ type: typeSelect.value, where: filterInput.value.trim() })}`);
  });

  const errorText = createErrorText();
  const showError = (error) => {
    errorText.textContent = error.message;
  };
  const formatQuery = (cursor) => new URLSearchParams({ ...(where && { where }), ...(cursor && { cursor }) });
  const countText = createNote("Counting…");
  fetchJson(`/v1/key-types/${encodeURIComponent(type)}/count?${formatQuery()}`).then(
    ({ count }) => countText.replaceChildren(`Matching keys: ${count.toLocaleString("en")}`),
    (error) => {
      countText.replaceChildren();
      showError(error);
    },
  );

  const keys = [];
  const list = createBox("");
  const moreButton = createElement("button", { hidden: true }, "Show more");
  const readPage = async (cursor) => {
    moreButton.hidden = true;
    let page = { keys: [], next_cursor: cursor };
    // Any page may be empty.
    do {
      page = await fetchJson(`/v1/keys/${encodeURIComponent(type)}?${formatQuery(page.next_cursor)}`);
    } while (page.keys.length === 0 && page.next_cursor !== null && !signal.aborted);
    keys.push(...page.keys);
    list.replaceChildren(createTable(keys, "No key matches.", [["Key", ({ key }) => createKeyLink({ key_type: type, key })]]));
    moreButton.hidden = page.next_cursor === null;
    moreButton.onclick = () => readPage(page.next_cursor).catch(showError);
  };
  readPage().catch(showError);
  return [createElement("h1", {}, "Keys"), form, createPanel("keys", type, errorText, countText, list, moreButton)];
}
