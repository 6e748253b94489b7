// Building blocks of the pages. Strings only ever become text nodes, never markup.

const POLL_INTERVAL_MILLIS = 1000;

/** A node waits 2 s for the status of an unreachable one. */
const OVERDUE_MILLIS = 3000;

/** Children may be nodes, strings, numbers or arrays of them. False and undefined are omitted. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  for (const child of children.flat(Infinity)) {
    if (child !== false && child !== undefined) {
      element.append(child);
    }
  }
  return element;
}

export const createBox = (className, ...children) => createElement("div", { className }, children);
export const createNote = (text) => createElement("span", { className: "muted" }, text);
export const createCode = (...children) => createElement("code", {}, children);
export const createBadge = (text, tone) => createElement("span", { className: `badge ${tone}` }, text);
export const createErrorText = (text) => createElement("p", { className: "error", role: "alert" }, text);

export const formatKeyUrl = (type, key) => `#key?${new URLSearchParams({ type, key })}`;

export function createKeyLink({ key_type, key }) {
  return createElement("a", { href: formatKeyUrl(key_type, key) }, createNote(`${key_type} `), createCode(key));
}

export function createPanel(id, title, ...children) {
  return createElement("section", { id, className: "panel" }, createElement("h2", {}, title), children);
}

/** Each column is [heading, function from a row to its cell, optional class name]. */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (tag, getCell) =>
    createElement("tr", {}, columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getCell(column))));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", ([heading]) => heading)),
    createElement("tbody", {}, rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))),
  );
}

/** Leaves equal content in place, so that a refresh does not disturb selection and focus. */
export function setContent(container, content) {
  if (container.firstChild === null) {
    container.append(content);
  } else {
    updateNode(container.firstChild, content);
  }
}

/** A node that stays keeps its listeners, so its attributes must identify what they act on. */
function updateNode(node, newNode) {
  if (node.childNodes.length !== newNode.childNodes.length || !node.cloneNode().isEqualNode(newNode.cloneNode())) {
    node.replaceWith(newNode);
  } else if (!node.isEqualNode(newNode)) {
    [...newNode.childNodes].forEach((child, index) => updateNode(node.childNodes[index], child));
  }
}

/**
 * Calls `refresh` once a second until `signal` aborts. While it fails or is overdue, the returned
 * element shows why, the `containers` that it fills are marked as stale, and `onStale` has run.
 */
export function startPolling(signal, containers, refresh, onStale) {
  const errorText = createErrorText();
  const showError = (message) => {
    errorText.textContent = message;
    containers.forEach((container) => container.classList.toggle("stale", message !== ""));
    if (message !== "") {
      onStale?.();
    }
  };
  const runPoll = async () => {
    if (signal.aborted) {
      return;
    }
    if (!document.hidden) {
      // An earlier error is more specific than the delay.
      const overdueTimer = setTimeout(
        () => showError(errorText.textContent || `${location.host} has not answered for ${OVERDUE_MILLIS / 1000} s`),
        OVERDUE_MILLIS,
      );
      showError(await refresh().then(() => "", (error) => error.message));
      clearTimeout(overdueTimer);
    }
    setTimeout(runPoll, POLL_INTERVAL_MILLIS);
  };
  runPoll();
  return errorText;
}
