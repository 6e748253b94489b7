// Buttons for operator commands. Each reports its outcome in the page's `outcomeText` element.

import { formatKeyPath, sendRequest } from "./api.js";
import { createBox, createElement } from "./elements.js";
import { requestRefresh } from "./polling.js";

/** The value of the button that was under the pointer when the user last moved or scrolled. */
let pointedButtonValue;

/** The pointer's position during a scroll by the wheel. A refresh can scroll the page too. */
let wheelPosition;

addEventListener("pointermove", ({ target }) => {
  pointedButtonValue = target.value;
  wheelPosition = undefined;
});
function followScrolling() {
  if (wheelPosition) {
    pointedButtonValue = document.elementFromPoint(...wheelPosition)?.value;
  }
}
addEventListener("wheel", ({ clientX, clientY }) => {
  wheelPosition = [clientX, clientY];
  followScrolling();
}, { passive: true });
addEventListener("scroll", followScrolling);
for (const type of ["scrollend", "click"]) {
  addEventListener(type, () => {
    wheelPosition = undefined;
  });
}

/** The values of the buttons whose commands are running. A disabled button would lose the focus. */
const busyButtonValues = new Set();

export const createOutcomeText = () => createElement("p", { id: "outcome", role: "status", hidden: true });

export function createPausedKeyButtons(failure, outcomeText) {
  const { key, invocation_id } = failure;
  return createBox(
    "actions",
    createCommandButton("Retry", failure, "retry", outcomeText),
    invocation_id > 0 &&
      createCommandButton("Skip", failure, `invocations/${invocation_id}/skip`, outcomeText,
        `Send invocation ${invocation_id} of ${key} to the dead letters?`),
    failure.hasCalls &&
      createCommandButton("Skip and abandon calls", failure, `invocations/${invocation_id}/skip?abandon_calls=true`, outcomeText,
        `The state of ${key} will not show the calls of invocation ${invocation_id}, so a later input may repeat them. Abandon them?`),
    failure.unknownCall && createResolveButton({ ...failure, ...failure.unknownCall }, outcomeText),
  );
}

export function createDeadLetterButtons(failure, outcomeText) {
  const { key, invocation_id } = failure;
  return createBox(
    "actions",
    createCommandButton("Redrive", failure, `dead-letters/${invocation_id}/redrive`, outcomeText),
    createCommandButton("Discard", failure, `dead-letters/${invocation_id}/discard`, outcomeText,
      `Delete dead letter ${invocation_id} of ${key}? This cannot be undone.`),
  );
}

export function createCallButtons(call, outcomeText) {
  const action = `calls/${call.call_id}`;
  return createBox(
    "actions",
    call.state === "sending" &&
      createCommandButton("Stop", call, `${action}/stop`, outcomeText,
        `Stop call ${call.call_id} for good? ${call.key} then pauses until the call is resolved.`),
    call.state === "unresolved" && createResolveButton(call, outcomeText),
  );
}

function createResolveButton(call, outcomeText) {
  const action = `calls/${call.call_id}/resolve`;
  return createButton("Resolve", call, action, outcomeText, () => showResolveDialog(call, action, outcomeText));
}

function showResolveDialog(call, action, outcomeText) {
  const response = createElement("textarea", { name: "response", rows: 6, spellcheck: false });
  const refusalStatus = createElement("input", { name: "refusal_status", type: "number", min: 100, max: 599 });
  const onsubmit = () => {
    const query = refusalStatus.value && `?refusal_status=${refusalStatus.valueAsNumber}`;
    sendCommand("Resolve", call, action + query, outcomeText, response.value);
  };
  const dialog = createElement("dialog", { onclose: () => dialog.remove() }, createElement(
    "form",
    { method: "dialog", onsubmit },
    createElement("h2", {}, `Resolve call ${call.name} of ${call.key}`),
    `Look up ${call.call_id} at the service${call.service ? ` ${call.service}` : ""}, and enter its outcome.`,
    createElement("label", {}, "Response body", response),
    createElement("label", {}, "Refusal status, unless the call succeeded", refusalStatus),
    createBox(
      "actions",
      createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel"),
      createElement("button", { className: "primary" }, "Resolve"),
    ),
  ));
  document.querySelector("main").append(dialog);
  dialog.showModal();
}

function createCommandButton(label, target, action, outcomeText, question) {
  return createButton(label, target, action, outcomeText, async (button) => {
    if (!busyButtonValues.has(button.value) && (!question || confirm(question))) {
      busyButtonValues.add(button.value);
      button.ariaBusy = true;
      await sendCommand(label, target, action, outcomeText);
      busyButtonValues.delete(button.value);
      button.ariaBusy = false;
    }
  });
}

/**
 * A refresh can move another row's button under the pointer. A button therefore ignores the second
 * click of a double click, and a mouse that has not moved since it pointed at another element.
 */
function createButton(label, { key_type, key }, action, outcomeText, runCommand) {
  const value = JSON.stringify([key_type, key, action]);
  const onclick = (event) => {
    if (event.detail > 1) {
      return;
    }
    if (event.pointerType !== "mouse" || pointedButtonValue === value) {
      runCommand(event.currentTarget);
    } else {
      showOutcome(outcomeText, "warning", "This button has moved under the pointer. Move the mouse, and click again.");
    }
  };
  return createElement("button", { value, onclick, ariaBusy: busyButtonValues.has(value) }, label);
}

function showOutcome(outcomeText, className, textContent) {
  Object.assign(outcomeText, { className, textContent, hidden: false });
}

async function sendCommand(label, { key_type, key }, action, outcomeText, body) {
  try {
    await sendRequest("POST", `${formatKeyPath(key_type, key)}/${action}`, body);
    showOutcome(outcomeText, "good", `${label} of ${key} is committed.`);
  } catch (error) {
    showOutcome(outcomeText, "error", `${label} of ${key}: ${error.message}`);
  }
  requestRefresh();
}
