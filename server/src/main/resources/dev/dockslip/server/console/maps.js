// The entries of a key's map states.

import { fetchJson } from "./api.js";
import { createBox, createCode, createElement, createNote, createTable, setContent } from "./elements.js";
import { formatJson } from "./format.js";
import { requestRefresh } from "./polling.js";

/** Returns the element, and a function that reads the maps again if the key's newest record has changed. */
export function createMapList(path) {
  const list = createBox("");
  const pageCountsByName = new Map();
  let shownVersion;

  const readMap = async (name) => {
    const entries = [];
    let nextKey = "";
    for (let index = 0; index < (pageCountsByName.get(name) ?? 1) && nextKey !== undefined; index++) {
      const page = await fetchJson(`${path}/maps/${encodeURIComponent(name)}?${new URLSearchParams({ first_entry_key: nextKey })}`);
      // An object lists integer-like names first.
      entries.push(...Object.entries(page.entries).sort(([left], [right]) => (left < right ? -1 : 1)));
      nextKey = page.next_entry_key;
    }
    const onclick = () => {
      pageCountsByName.set(name, (pageCountsByName.get(name) ?? 1) + 1);
      requestRefresh();
    };
    return createBox(
      "map",
      createTable(entries, "No entries.", [[name, ([entryKey]) => createCode(entryKey)], ["", ([, value]) => createCode(formatJson(value))]]),
      nextKey !== undefined && createElement("button", { value: name, onclick }, "Show more"),
    );
  };
  const refreshMaps = async (newestRecord) => {
    const version = JSON.stringify([newestRecord, [...pageCountsByName]]);
    if (version === shownVersion) {
      return;
    }
    const { names, has_more } = await fetchJson(`${path}/maps`);
    const maps = await Promise.all(names.map(readMap));
    shownVersion = version;
    setContent(list, createBox("", maps.length > 0 ? maps : createNote("No maps."), has_more && createNote(`These are the first ${names.length} maps.`)));
  };
  return [list, refreshMaps];
}
