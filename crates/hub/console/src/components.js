// The elements that several views share.

/** @import { Child, Label, Tone } from "./types.js" */
import { html, svg } from "./dom.js";

const ICON_PATHS = {
  overview: "M3 12h4l3-7 4 14 3-7h4",
  groups: "M12 3l7 3v6c0 4-3 7-7 9-4-2-7-5-7-9V6zM9 12l2 2 4-4",
  peers: "M10 3h4v4h-4zM3 17h4v4H3zM17 17h4v4h-4zM12 7v5l-6 5M12 12l6 5",
  mailboxes: "M3 13l3-8h12l3 8v6H3zM3 13h5l2 3h4l2-3h5",
  agents: "M11 12a4 4 0 1 0-8 0 4 4 0 0 0 8 0h10v4M17 12v3",
  invitations: "M3 6h18v12H3zM3 7l9 7 9-7",
  alerts: "M12 4l9 16H3zM12 10v4M12 17h0",
  duplicity: "M12 21v-8L5 5M12 13l7-8M5 10V5h5M19 10V5h-5",
};

/** @typedef {keyof typeof ICON_PATHS} IconName */

/** @param {IconName} name */
export function renderIcon(name) {
  return svg(
    "svg.icon",
    { viewBox: "0 0 24 24", "aria-hidden": "true" },
    svg("path", { d: ICON_PATHS[name] }),
  );
}

/** @param {Label} label */
export function renderBadge({ text, tone }) {
  return html(`span.badge.${tone}`, {}, text);
}

/** @param {Label} label */
export function renderIndicator({ text, tone }) {
  return html(`span.indicator.${tone}`, {}, text);
}

/**
 * @param {Child} title
 * @param {Child} aside Shown opposite the title.
 * @param {Child[]} children
 */
export function renderCard(title, aside, ...children) {
  return html(
    "section.card",
    {},
    html("header", {}, html("h2", {}, title), html("div.aside", {}, aside)),
    ...children,
  );
}

/** @param {[label: string, value: Child, note: Child][]} statistics */
export function renderStatistics(statistics) {
  return html(
    "dl.statistics",
    {},
    ...statistics.map(([label, value, note]) =>
      html(
        "div.card",
        {},
        html("dt", {}, label),
        html("dd.value", {}, value),
        html("dd.muted", {}, note),
      ),
    ),
  );
}

/**
 * @param {Tone} tone
 * @param {string} title
 * @param {Child[]} children
 */
export function renderBanner(tone, title, ...children) {
  return html(
    `div.banner.${tone}`,
    { role: "status" },
    html("strong", {}, title),
    html("span", {}, ...children),
  );
}

/**
 * @param {IconName} icon
 * @param {string} title
 * @param {string} explanation
 */
export function renderEmptyState(icon, title, explanation) {
  return html(
    "div.empty-state",
    {},
    renderIcon(icon),
    html("strong", {}, title),
    html("p", {}, explanation),
  );
}

/**
 * @template T
 * @param {T[]} rows
 * @param {[heading: string, renderCell: (row: T) => Child, className?: string][]} columns
 */
export function renderTable(rows, columns) {
  const headings = columns.map(([heading, , className]) =>
    html("th", { scope: "col", class: className ?? false }, heading),
  );
  const body = rows.map((row) =>
    html(
      "tr",
      {},
      ...columns.map(([heading, renderCell, className]) =>
        html("td", { class: className ?? false, "data-heading": heading }, renderCell(row)),
      ),
    ),
  );
  return html(
    "div.table",
    {},
    html("table", {}, html("thead", {}, html("tr", {}, ...headings)), html("tbody", {}, ...body)),
  );
}

/**
 * Each argument is a URL, or `false` if that page does not apply. Both links keep their position, so
 * the one that has the focus keeps its meaning.
 * @param {string | false} firstPage
 * @param {string | false} nextPage
 */
export function renderPagination(firstPage, nextPage) {
  return (
    (firstPage || nextPage) &&
    html(
      "footer",
      {},
      html("a.button", { href: firstPage }, "First page"),
      html("a.button", { href: nextPage }, "Next page"),
    )
  );
}

/** @param {string} id */
export function renderAgentLink(id) {
  return html(
    "a.identifier",
    { href: buildAgentUrl(id), title: id },
    `${id.slice(0, 14)}…${id.slice(-6)}`,
  );
}

/** @param {string} id */
export function buildAgentUrl(id) {
  return `#agent?id=${encodeURIComponent(id)}`;
}

/**
 * A form with one field.
 * @param {{ type: string, label: string, action: string }} options
 * @param {(value: string) => void} handleValue
 */
export function renderForm({ type, label, action }, handleValue) {
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.currentTarget);
    handleValue(form.querySelector("input")?.value.trim() ?? "");
  };
  return html(
    "form",
    { onsubmit },
    html("input", {
      type,
      placeholder: label,
      "aria-label": label,
      required: "",
      spellcheck: "false",
      autocomplete: "off",
    }),
    html("button.button.primary", {}, action),
  );
}
