// The periodic refresh of a page's parts.

import { createErrorText } from "./elements.js";

const POLL_INTERVAL_MILLIS = 1000;
const MAX_COSTLY_INTERVAL_MILLIS = 10_000;
const COSTLY_INTERVAL_PER_DURATION = 5;

/** A node waits 2 s for the status of an unreachable one. */
const OVERDUE_MILLIS = 3000;

const refreshRequests = new EventTarget();

/** Ends the wait of every poll, as after a command. */
export const requestRefresh = () => refreshRequests.dispatchEvent(new Event("refresh"));

/**
 * Calls `refresh` once a second until `signal` aborts. While it fails or is overdue, the returned
 * element shows why, the `containers` that it fills are marked as stale, and `onStale` has run.
 */
export function startPolling(signal, containers, refresh, onStale, computeInterval = () => POLL_INTERVAL_MILLIS) {
  const errorText = createErrorText();
  const showError = (message) => {
    errorText.textContent = message;
    containers.forEach((container) => container.classList.toggle("stale", message !== ""));
    if (message !== "") {
      onStale?.();
    }
  };
  let endWait;
  refreshRequests.addEventListener("refresh", () => endWait(), { signal });
  const runPolls = async () => {
    while (!signal.aborted) {
      const wait = Promise.withResolvers();
      endWait = wait.resolve;
      const startTime = performance.now();
      if (!document.hidden) {
        // An earlier error is more specific than the delay.
        const overdueTimer = setTimeout(
          () => showError(errorText.textContent || `${location.host} has not answered for ${OVERDUE_MILLIS / 1000} s`),
          OVERDUE_MILLIS,
        );
        showError(await refresh().then(() => "", (error) => error.message));
        clearTimeout(overdueTimer);
      }
      setTimeout(wait.resolve, computeInterval(performance.now() - startTime));
      await wait.promise;
    }
  };
  runPolls();
  return errorText;
}

/** Like `startPolling`, for reads that scan: the longer one takes, the later the next starts. */
export function startCostlyPolling(signal, containers, refresh) {
  return startPolling(signal, containers, refresh, undefined, (millis) =>
    Math.min(Math.max(millis * COSTLY_INTERVAL_PER_DURATION, POLL_INTERVAL_MILLIS), MAX_COSTLY_INTERVAL_MILLIS));
}
