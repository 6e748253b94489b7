// Tells whether a click reached the button that the user aimed at. A refresh can move another one there.

/** How long a user may take from seeing a button to touching it. */
const REACTION_MILLIS = 1000;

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

/** By value, each button's position in the window, and the time since which no refresh has changed it. */
let placementsByValue = new Map();

function measureButtons(isRefresh) {
  placementsByValue = new Map([...document.querySelectorAll("main button[value]")].map((button) => {
    const { left, top } = button.getBoundingClientRect();
    const previous = placementsByValue.get(button.value);
    const hasMoved = !previous || (isRefresh && Math.hypot(left - previous.left, top - previous.top) >= 1);
    return [button.value, { left, top, changeTime: hasMoved ? performance.now() : previous.changeTime }];
  }));
}
new MutationObserver(() => measureButtons(true))
  .observe(document.querySelector("main"), { subtree: true, childList: true, characterData: true, attributes: true });
addEventListener("scroll", () => measureButtons(false));

/** Makes a touch on the button wait until the user has seen its command's outcome. */
export const markButtonAsChanged = (value) => placementsByValue.delete(value);

/** Returns why the click may have been meant for another button, or undefined. */
export function findPointingError({ pointerType, timeStamp }, value) {
  if (pointerType === "mouse") {
    return pointedButtonValue === value ? undefined : "This button has moved under the pointer. Move the mouse, and click again.";
  }
  // A keyboard's click has no pointer type, and goes to the focused button wherever it is.
  const isSteady = !pointerType || timeStamp - placementsByValue.get(value)?.changeTime >= REACTION_MILLIS;
  return isSteady ? undefined : "This button has just moved or changed. Check its row, and tap again.";
}
