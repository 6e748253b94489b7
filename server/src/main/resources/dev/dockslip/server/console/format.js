// Numbers, times and JSON values as text.

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** The count of a list of failures. */
export const formatTotal = ({ count, is_partial }) => `${is_partial ? "at least " : ""}${formatCount(count)}`;

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

export function formatMillis(millis) {
  if (millis < 1000) {
    return `${millis} ms`;
  }
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${formatCount(millis / 60_000)} min`;
}

export const formatTime = (instant) => instant.replace("T", " ").replace("Z", " UTC");

/** Like `formatJson`, but shows a payload that is not JSON as its text, if it has one. */
export function formatPayload(value) {
  if (typeof value?.base64 === "string" && Object.keys(value).length === 1) {
    try {
      const bytes = Uint8Array.from(atob(value.base64), (character) => character.charCodeAt(0));
      const text = new TextDecoder("utf-8", { fatal: true }).decode(bytes);
      if (/^[\P{Cc}\t\r\n]+$/u.test(text)) {
        return text;
      }
    } catch {
      // Binary data stays in base64.
    }
  }
  return formatJson(value);
}

/** One line, with spaces at which it can wrap. */
export const formatJson = (value) => JSON.stringify(value, null, 1).replace(/\n */g, " ");
