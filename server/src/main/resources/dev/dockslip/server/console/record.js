// One journal record as an item of a key's timeline.

import { createBadge, createBox, createCode, createElement, createErrorText, createNote } from "./elements.js";
import { formatJson, formatPayload, formatTime } from "./format.js";

const createJsonText = (value) => value !== undefined && createCode(formatPayload(value));

const createName = (name) => createElement("b", {}, name, " ");

export function createRecordItem(record, isLetterGone = false) {
  const { input } = record;
  const details = [
    ["Input", [createJsonText(input.payload)]],
    ["Calls", record.calls.map(describeCall)],
    ["State", record.state_changes.map(describeStateChange)],
    ["Timers", record.timer_changes.map(describeTimerChange)],
    ["Emits", record.emits.map((emit) => [createName(emit.output), createJsonText(emit.value)])],
    ["Messages", record.messages.map((sent) => [createName(`${sent.key_type} ${sent.key}`), createJsonText(sent.event)])],
    ["Reply", [createJsonText(record.reply)]],
  ];
  return createElement(
    "li",
    { className: record.error ? "failed" : "" },
    createBox(
      "row",
      createName(`#${record.invocation_id}`),
      createBadge(input.type.replace("_", " "), "accent"),
      describeSource(input),
      createRefusalBadge(input),
      record.redriven && createBadge("redriven", "warning"),
      record.failed_run_count > 0 && createBadge(`Failed runs: ${record.failed_run_count}`, "warning"),
      record.error && (isLetterGone ? createBadge("dead letter, since redriven or discarded", "muted") : createBadge("dead letter", "bad")),
      createBox("actions", createNote(formatTime(record.time))),
    ),
    createErrorText(record.error),
    !record.previous_state_known && createNote("The state before this record is no longer retained."),
    createElement("dl", {}, details.filter(([, lines]) => lines[0]).map(([term, lines]) => [
      createElement("dt", {}, term),
      createElement("dd", {}, lines.map((line) => createBox("", line))),
    ])),
  );
}

function describeSource(input) {
  switch (input.type) {
    case "event":
      return createCode(input.idempotency_key ?? `${input.producer} at position ${formatJson(input.position)}`);
    case "message":
      return createNote(`from partition ${input.source_partition}`);
    case "timer":
      return [
        createCode(input.name),
        createNote(
          input.input_watermark === input.due_time
            ? `due ${formatTime(input.due_time)}`
            : `due ${formatTime(input.due_time)}, inputs complete until ${formatTime(input.input_watermark)}`,
        ),
      ];
    default:
      return [createCode(input.name), createNote(input.call_id)];
  }
}

function describeCall(call) {
  return [
    createName(call.name),
    createNote(`to ${call.service}, id ${call.call_id} `),
    call.asynchronous && createBadge("asynchronous", "muted"),
    createRefusalBadge(call),
    createBox("", createJsonText(call.request), !call.asynchronous && [" → ", createJsonText(call.result)]),
  ];
}

function describeTimerChange({ operation, name, due_time, payload }) {
  const text = operation === "cancel" ? "cancelled" : `due ${formatTime(due_time)} `;
  return [createName(name), createNote(text), createJsonText(payload)];
}

function describeStateChange({ operation, name = "", entry_key = "", previous_value, value }) {
  switch (operation) {
    case "set_value":
    case "put_entry":
      return listDifferences(operation === "set_value" ? name : `${name}[${entry_key}]`, previous_value, value);
    case "remove_entry":
      return [createName(`${name}[${entry_key}]`), createNote("removed")];
    case "delete_key":
      return createNote("The key was deleted.");
    default:
      return [createName(name), createNote("cleared "), createJsonText(previous_value)];
  }
}

/** Compares objects field by field, and any other values as a whole. */
function listDifferences(path, previous, current) {
  if (isObject(previous) && isObject(current)) {
    const [previousFields, currentFields] = [previous, current].map((value) => new Map(Object.entries(value)));
    return [...new Set([...previousFields.keys(), ...currentFields.keys()])].map((field) =>
      listDifferences(`${path}.${field}`, previousFields.get(field), currentFields.get(field)),
    );
  }
  if (JSON.stringify(previous) === JSON.stringify(current)) {
    return [];
  }
  const createVersion = (tag, value) => value !== undefined && [" ", createElement(tag, {}, formatJson(value))];
  return createBox("", createCode(path, createVersion("del", previous), createVersion("ins", current)));
}

function createRefusalBadge({ refusal_status, outcome_unknown }) {
  if (outcome_unknown) return createBadge("outcome unknown", "bad");
  return refusal_status !== undefined && createBadge(`refused with ${refusal_status}`, "bad");
}

const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value) && !JSON.isRawJSON(value);
