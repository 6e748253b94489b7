// Moving between pages. Their content arrives late, so the browser cannot restore the scroll position.

history.scrollRestoration = "manual";

const scrollPositionsByEntryId = new Map();
let currentEntryId;

/** Shows the page of `hash`, and reloads it if it is the current one. */
export function navigateTo(hash) {
  if (location.hash === hash) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  } else {
    location.hash = hash;
  }
}

/**
 * To be called before the new page replaces the old one. Follows the new page's growth toward its
 * earlier position, until the user acts or `signal` aborts.
 */
export function restoreScrollPosition(signal) {
  scrollPositionsByEntryId.set(currentEntryId, scrollY);
  currentEntryId = history.state ?? Math.random();
  history.replaceState(currentEntryId, "");
  const position = scrollPositionsByEntryId.get(currentEntryId) ?? 0;
  scrollTo(0, position);
  if (position > 0) {
    const observer = new ResizeObserver(() => scrollTo(0, position));
    observer.observe(document.querySelector("main"));
    signal.addEventListener("abort", () => observer.disconnect());
    for (const type of ["wheel", "keydown", "pointerdown"]) {
      addEventListener(type, () => observer.disconnect(), { signal, passive: true });
    }
  }
}
