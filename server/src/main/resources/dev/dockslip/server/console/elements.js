// Building blocks of the pages. Strings only ever become text nodes, never markup.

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

/**
 * Each column is [heading, function from a row to its cell, optional class name]. With `getRowId`,
 * a row keeps its elements while others come and go, and a narrow window stacks its cells.
 */
export function createTable(rows, emptyText, columns, getRowId) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (row) => {
    const cells = columns.map(([heading, getCell, className = ""]) => {
      const cell = createElement("td", { className }, getCell(row));
      cell.dataset.heading = heading;
      return cell;
    });
    const element = createElement("tr", {}, cells);
    if (getRowId) {
      element.dataset.id = JSON.stringify(getRowId(row));
      element.tabIndex = -1;
    }
    return element;
  };
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { className }, heading));
  return createElement(
    "table",
    { className: getRowId ? "stackable" : "" },
    createElement("thead", {}, createElement("tr", {}, headings)),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

/**
 * Changes only what differs, so that a refresh does not disturb selection and focus. If the focused
 * row goes, the one in its position gets the focus. Its button does not, since a key may repeat.
 */
export function setContent(container, content) {
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  const rowIndex = focused?.closest("tbody tr")?.sectionRowIndex;
  updateChildren(container, [content]);
  if (focused && document.activeElement !== focused) {
    const rows = container.querySelectorAll("tr[data-id]");
    container.tabIndex = -1;
    (focused.isConnected ? focused : (rows[Math.min(rowIndex, rows.length - 1)] ?? container)).focus({ preventScroll: true });
  }
}

/** A node that stays keeps its listeners, so its id or value must identify what they act on. */
const identifyNode = (node) => `${node.nodeName} ${node.dataset?.id ?? node.id} ${node.value}`;

export function updateChildren(parent, newChildren) {
  const oldChildrenById = Map.groupBy(parent.childNodes, identifyNode);
  const children = newChildren.map((newChild) => {
    const oldChild = oldChildrenById.get(identifyNode(newChild))?.shift();
    return oldChild ? updateNode(oldChild, newChild) : newChild;
  });
  [...oldChildrenById.values()].flat().forEach((child) => child.remove());
  children.forEach((child, index) => {
    if (parent.childNodes[index] !== child) {
      parent.insertBefore(child, parent.childNodes[index] ?? null);
    }
  });
}

function updateNode(node, newNode) {
  if (node.isEqualNode(newNode)) {
    return node;
  }
  if (node instanceof Text) {
    return Object.assign(node, { data: newNode.data });
  }
  node.getAttributeNames().filter((name) => !newNode.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  [...newNode.attributes].forEach(({ name, value }) => node.setAttribute(name, value));
  updateChildren(node, [...newNode.childNodes]);
  return node;
}
