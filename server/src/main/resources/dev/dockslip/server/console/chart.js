import { createElement } from "./elements.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const WINDOW_SECONDS = 120;
const MAX_GAP_SECONDS = 10;
const HEIGHT = 100;

/** A line chart of the last two minutes. The line is interrupted where samples are missing. */
export class LiveChart {
  #samples = [];
  #formatValue;
  #valueText = createElement("strong", {}, "–");
  #peakText = createElement("span", {});
  #area = createSvgElement("path", { class: "area" });
  #line = createSvgElement("path", { class: "line" });

  constructor(title, formatValue) {
    this.#formatValue = formatValue;
    const plot = createSvgElement("svg", {
      viewBox: `0 0 ${WINDOW_SECONDS} ${HEIGHT}`,
      preserveAspectRatio: "none",
      "aria-hidden": true,
    });
    plot.append(this.#area, this.#line);
    this.element = createElement(
      "section",
      { className: "panel chart" },
      createElement("p", { className: "muted" }, title),
      this.#valueText,
      plot,
      createElement("footer", {}, createElement("span", {}, "last 2 min"), this.#peakText),
    );
  }

  /** `value` is undefined if it is unknown. */
  addSample(value) {
    const now = performance.now() / 1000;
    this.#samples = [...this.#samples, { time: now, value }].filter(
      (sample) => sample.value !== undefined && now - sample.time <= WINDOW_SECONDS,
    );
    const peak = Math.max(0, ...this.#samples.map((sample) => sample.value));
    const segments = [];
    this.#samples.forEach((sample, index) => {
      if (index === 0 || sample.time - this.#samples[index - 1].time > MAX_GAP_SECONDS) {
        segments.push([]);
      }
      segments.at(-1).push([WINDOW_SECONDS - (now - sample.time), HEIGHT * (1 - sample.value / (peak * 1.1 || 1))]);
    });
    const formatLine = (points) => `M${points.join("L")}`;
    const formatArea = (points) => `${formatLine(points)}V${HEIGHT}H${points[0][0]}Z`;
    this.#line.setAttribute("d", segments.map(formatLine).join(""));
    this.#area.setAttribute("d", segments.map(formatArea).join(""));
    this.#valueText.textContent = value === undefined ? "–" : this.#formatValue(value);
    this.#peakText.textContent = `peak ${this.#formatValue(peak)}`;
  }
}

function createSvgElement(tag, attributes) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}
