// Draws a line chart of the last minutes as SVG. Its colours and sizes are in status.css.
"use strict";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [340, 130, 52, 8, 18];

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

// The least of 1, 2, 4, 6, 8, 10, 20… that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

// `lines` maps a CSS class to a function of a sample, which gives null where there is nothing to draw.
function plot(samples, lines, format, least) {
  const values = Object.values(lines).flatMap((figure) => samples.map(figure));
  const top = roundUp(Math.max(least, ...values));
  const minutes = Math.max(1, Math.ceil((samples[0]?.age_seconds ?? 0) / 60));
  const x = (age) => (WIDTH - 2 - ((WIDTH - 2 - LEFT) * age) / (minutes * 60)).toFixed(1);
  const y = (value) => (TOP + (HEIGHT - TOP - BOTTOM) * (1 - value / top)).toFixed(1);
  const chart = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": true });
  for (const value of [0, top / 2, top]) {
    chart.append(shape("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }));
    chart.append(shape("text", { x: LEFT - 5, y: y(value), dy: 4, "text-anchor": "end" }, format(value)));
  }
  chart.append(shape("text", { x: LEFT, y: HEIGHT - 3 }, `${minutes} min ago`));
  chart.append(shape("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"));
  for (const [name, figure] of Object.entries(lines)) {
    const step = (sample, at) => {
      if (figure(sample) === null) return "";
      const point = `${x(sample.age_seconds)},${y(figure(sample))}`;
      return at && figure(samples[at - 1]) !== null ? `L${point}` : `M${point}h0`;
    };
    chart.append(shape("path", { class: name, d: samples.map(step).join("") }));
  }
  return chart;
}
