// Small pieces of page. Text is only ever added as text, since keys and values come from anyone.

export const byId = (id) => document.getElementById(id);

export function element(name, className, ...children) {
  const node = Object.assign(document.createElement(name), { className });
  node.append(...children);
  return node;
}

export const span = (className, ...children) => element("span", className, ...children);

export const panel = (title, ...children) => element("section", "", element("h2", "", title), ...children);

export function meter(share) {
  const fill = element("i", "");
  fill.style.width = `${100 * Math.min(1, share || 0)}%`;
  return span("meter", fill);
}

const MOST_ROWS = 400;

/** Each column is [heading, cell, class]. A table without headings has no head. */
export function table(rows, columns, whenEmpty, onRow = () => {}) {
  if (rows.length === 0) return element("p", "dim", whenEmpty);
  const line = (tag, content) =>
    element("tr", "", ...columns.map((column) => element(tag, column[2] ?? "", content(column))));
  const body = rows.slice(0, MOST_ROWS).map((row) => {
    const node = line("td", ([, cell]) => cell(row));
    onRow(node, row);
    return node;
  });
  const head = columns.some(([heading]) => heading) ? [line("th", ([heading]) => heading)] : [];
  const more = rows.length > MOST_ROWS ? [element("p", "dim", `and ${rows.length - MOST_ROWS} more`)] : [];
  return element("div", "", element("table", "", element("thead", "", ...head), element("tbody", "", ...body)), ...more);
}

/** Leaves a list that has not changed alone, so that it stays open while it is being chosen from. */
export function options(select, names, chosen) {
  if (names.join("\n") !== [...select.options].map((option) => option.value).join("\n")) {
    select.replaceChildren(...names.map((name) => new Option(name, name)));
  }
  if (select.value !== chosen) select.value = chosen;
}

export function tooltip(selection, lines) {
  const tip = byId("tip");
  selection
    .on("pointermove", (event, datum) => {
      tip.replaceChildren(...lines(datum, event).filter(Boolean).map((line) => element("p", "", line)));
      tip.hidden = false;
      tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
      tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
    })
    .on("pointerleave", () => (tip.hidden = true));
}
