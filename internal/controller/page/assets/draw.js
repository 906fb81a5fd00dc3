// Elements, and numbers as the command line writes them.

// Text goes in only as text nodes and attribute values, so no name or reason
// from the API can become markup.
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === 'style') element.style.cssText = value;
    else element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}
const present = (children) => children.flat(Infinity).filter(Boolean);
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
const byId = (id) => document.getElementById(id);
const replace = (id, ...children) => byId(id).replaceChildren(...present(children));

const heading = (title, ...rest) => html('div', {class: 'heading'}, html('h2', {}, title), rest);
const quiet = (...text) => html('p', {class: 'quiet'}, text);
const pill = (state) => html('span', {class: `pill ${state}`}, state);
const swatch = (state, text) => html('span', {}, html('i', {class: `swatch ${state}`}), text);
const legend = (entries) => html('div', {class: 'legend'}, Object.entries(entries).map(([state, text]) => swatch(state, text)));
const figure = (value, caption) => html('div', {}, html('b', {}, value), html('span', {}, caption));
const table = (rows) => html('table', {}, present(rows.map((row) => row && html('tr', {}, row.map((cell) => html('td', {}, cell))))));
const meter = (parts) => html('div', {class: 'meter'}, parts.map(([state, share]) => html('i', {class: state, style: `width: ${100 * share}%`})));

// The API's JSON leaves zeros out, and writes times and large integers as strings.
const number = (value) => Number(value ?? 0);
const seconds = (duration) => parseFloat(duration ?? 0);
const instant = (timestamp) => Date.parse(timestamp) / 1000;

const sum = (items, of) => items.reduce((total, item) => total + number(of(item)), 0);
const natural = new Intl.Collator('en', {numeric: true}).compare;
const grouped = (items, key) => [...Map.groupBy(items, key)].sort(([a], [b]) => natural(a, b));

const tenths = (n) => String(Math.round(n * 10) / 10);
const digits = (n) => number(n).toLocaleString('en');
const count = (n, noun) => `${digits(n)} ${noun}${n === 1 ? '' : 's'}`;
const percent = (share) => `${Math.round(100 * number(share))}%`;
const clock = (at) => new Date(at * 1000).toLocaleTimeString('en-GB');
const date = (timestamp) => new Date(timestamp).toLocaleString('en-GB', {
  weekday: 'short', day: 'numeric', month: 'short', year: 'numeric', hour: '2-digit', minute: '2-digit', timeZoneName: 'short'});
const speed = (rate) => `${tenths(number(rate) / 1e6)} MB/s`;
const bits = (rate) => (rate * 8 >= 1e9 ? `${tenths(rate * 8 / 1e9)} Gbit` : `${tenths(rate * 8 / 1e6)} Mbit`);

function time(s) {
  if (s >= 60) return `${Math.floor(Math.round(s) / 60)}m ${Math.round(s) % 60}s`.replace(' 0s', '');
  if (s >= 1 || s === 0) return `${tenths(s)} s`;
  return `${s >= 0.1 ? Math.round(s * 1000) : tenths(s * 1000)} ms`;
}

function size(bytes) {
  const power = Math.min(Math.max(Math.floor(Math.log2(number(bytes)) / 10), 1), 5);
  return `${tenths(number(bytes) / 1024 ** power)} ${'KMGTP'[power - 1]}iB`;
}
