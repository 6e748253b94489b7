// Buttons for operator commands. Each reports its outcome in the page's `outcomeText` element.

import { formatKeyPath, sendRequest } from "./api.js";
import { createBox, createElement } from "./elements.js";

export const createOutcomeText = () => createElement("p", { id: "outcome", role: "status", hidden: true });

export function createPausedKeyButtons(failure, outcomeText) {
  const { key, invocation_id } = failure;
  return createBox(
    "actions",
    createCommandButton("Retry", failure, "retry", outcomeText),
    invocation_id > 0 &&
      createCommandButton("Skip", failure, `invocations/${invocation_id}/skip`, outcomeText,
        `Send invocation ${invocation_id} of ${key} to the dead letters?`),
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

function createCommandButton(label, { key_type, key }, action, outcomeText, question) {
  const showOutcome = (className, textContent) => Object.assign(outcomeText, { className, textContent, hidden: false });
  const runCommand = async ({ currentTarget: button }) => {
    if (question && !confirm(question)) {
      return;
    }
    button.disabled = true;
    try {
      await sendRequest("POST", `${formatKeyPath(key_type, key)}/${action}`);
      showOutcome("good", `${label} of ${key} is committed.`);
    } catch (error) {
      showOutcome("error", `${label} of ${key}: ${error.message}`);
    }
    button.disabled = false;
  };
  // The action is an attribute so that setContent replaces a button whose invocation has changed.
  return createElement("button", { value: action, onclick: runCommand }, label);
}
