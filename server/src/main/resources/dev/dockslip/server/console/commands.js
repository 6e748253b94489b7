// Buttons for operator commands. Each reports its outcome in the page's `outcomeText` element.

import { formatKeyPath, sendRequest } from "./api.js";
import { createBox, createElement, createErrorText, createKeyLink } from "./elements.js";
import { findPointingError, markButtonAsChanged } from "./pointing.js";
import { requestRefresh } from "./polling.js";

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
  const errorText = createErrorText();
  const onsubmit = async (event) => {
    event.preventDefault();
    const query = refusalStatus.value && `?refusal_status=${refusalStatus.valueAsNumber}`;
    if (await sendCommand("Resolve", call, action + query, outcomeText, response.value)) {
      dialog.close();
    } else {
      errorText.textContent = outcomeText.textContent;
    }
  };
  const dialog = createElement("dialog", { onclose: () => dialog.remove() }, createElement(
    "form",
    { onsubmit },
    createElement("h2", {}, `Resolve call ${call.name} of ${call.key}`),
    `Look up ${call.call_id} at the service${call.service ? ` ${call.service}` : ""}, and enter its outcome.`,
    createElement("label", {}, "Response body", response),
    createElement("label", {}, "Refusal status, unless the call succeeded", refusalStatus),
    errorText,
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
      markButtonAsChanged(button.value);
      button.ariaBusy = false;
    }
  });
}

/** The button ignores the second click of a double click, and a click that may be meant for another row. */
function createButton(label, { key_type, key }, action, outcomeText, runCommand) {
  const value = JSON.stringify([key_type, key, action]);
  const onclick = (event) => {
    if (event.detail > 1 && event.pointerType === "mouse") {
      return;
    }
    const pointingError = findPointingError(event, value);
    if (pointingError) {
      showOutcome(outcomeText, "warning", pointingError);
    } else {
      runCommand(event.currentTarget);
    }
  };
  return createElement("button", { value, onclick, ariaBusy: busyButtonValues.has(value) }, label);
}

function showOutcome(outcomeText, className, textContent) {
  Object.assign(outcomeText, { className, textContent, hidden: false });
}

/** Returns whether the command has succeeded. */
async function sendCommand(label, { key_type, key }, action, outcomeText, body) {
  try {
    await sendRequest("POST", `${formatKeyPath(key_type, key)}/${action}`, body);
    if (label === "Redrive" || label === "Retry") {
      showOutcome(outcomeText, "muted", `${label} of ${key} is committed. If its handler fails again, it is listed again.`);
    } else {
      showOutcome(outcomeText, "good", `${label} of ${key} is committed.`);
    }
    return true;
  } catch (error) {
    showOutcome(outcomeText, "error", `${label} of ${key}: ${error.message}`);
    if (label === "Skip" && error.status === 409) {
      outcomeText.append(" To see and abandon its calls here, open ", createKeyLink({ key_type, key }), ".");
    }
    return false;
  } finally {
    requestRefresh();
  }
}
