// Builds elements. A string always becomes a text node, so no name is parsed as markup.

import { escapeControls, formatError, formatUrl, getName } from "./format.js";

/** @typedef {Node | string | false} Child */

/** The daemon's searches have the same page size. */
export const PAGE_ROW_COUNT = 100;

const MESSAGE_TIMEOUT_MILLIS = 8000;

/** @type {WeakMap<Element, string>} */
const renderedStates = new WeakMap();

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[NoInfer<Tag>]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  setChildren(element, ...children);
  return element;
}

/** @param {Element} element @param {Child[]} children */
export function setChildren(element, ...children) {
  element.replaceChildren(
    ...children
      .filter((child) => child !== false)
      .map((child) => (typeof child === "string" ? escapeControls(child) : child)),
  );
}

/**
 * Rebuilds `element` only if `state` has changed, and keeps the keyboard focus on the same control.
 * @param {Element} element
 * @param {unknown} state
 * @param {() => Child[]} createChildren
 */
export function renderChanges(element, state, createChildren) {
  const serialized = JSON.stringify(state);
  if (renderedStates.get(element) === serialized) {
    return;
  }
  renderedStates.set(element, serialized);
  const focusKey = element.contains(document.activeElement) && getFocusKey(document.activeElement);
  setChildren(element, ...createChildren());
  if (focusKey) {
    [.../** @type {NodeListOf<HTMLElement>} */ (element.querySelectorAll("a, button, input"))]
      .find((control) => getFocusKey(control) === focusKey)
      ?.focus();
  }
}

/** @param {Element | null} control */
function getFocusKey(control) {
  return control?.id || control?.getAttribute("href");
}

/**
 * Creates a button that ignores clicks while `action` runs, and reports the action's failure.
 * @param {string} label
 * @param {() => Promise<void>} action
 * @param {Partial<HTMLButtonElement>} properties
 */
export function createButton(label, action, properties = {}) {
  const button = createElement("button", { type: "button", ...properties }, label);
  button.addEventListener("click", async () => {
    // The disabled attribute would drop the keyboard focus.
    if (button.ariaDisabled !== "true") {
      button.ariaDisabled = "true";
      await action().catch((error) => showMessage("error", formatError(error)));
      button.ariaDisabled = null;
    }
  });
  return button;
}

/** @param {"ok" | "busy" | "warning" | "error" | "neutral"} tone @param {string} text */
export function createBadge(tone, text) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

/** @param {"ok" | "busy" | "warning" | "error"} tone @param {Child[]} children */
export function createNotice(tone, ...children) {
  return createElement("div", { className: `notice ${tone}` }, ...children);
}

/** @param {Child[]} children */
export function createHint(...children) {
  return createElement("p", { className: "hint" }, ...children);
}

/** Links to the history of a file. @param {string} folder @param {string} path */
export function createFileLink(folder, path, text = path) {
  return createElement(
    "a",
    { className: "name", href: formatUrl("history", { folder, path }) },
    text,
  );
}

/** @param {string} folder @param {string} path @param {string} text */
export function createDirectoryLink(folder, path, text) {
  return createElement(
    "a",
    { className: "name directory", href: formatUrl("files", { folder, path }) },
    text,
  );
}

/** @param {string} folder @param {string} path */
export function createBreadcrumbs(folder, path) {
  const names = path === "" ? [] : path.split("/");
  const links = [folder, ...names]
    .slice(0, -1)
    .map((name, depth) => createDirectoryLink(folder, names.slice(0, depth).join("/"), name));
  return createElement(
    "div",
    {},
    folder !== "" &&
      createElement(
        "nav",
        { className: "breadcrumbs", ariaLabel: "Location" },
        createDirectoryLink("", "", "Files"),
        ...links,
      ),
    createElement("h1", { className: "name" }, getName(path) || folder || "Files"),
  );
}

/** @param {string[]} headings @param {Child[][]} rows */
export function createTable(headings, rows) {
  const headingCells = headings.map((heading) => createElement("th", { scope: "col" }, heading));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headingCells)),
    createElement(
      "tbody",
      {},
      ...rows.map((cells) =>
        createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))),
      ),
    ),
  );
}

/**
 * Links to the first and the next page of a listing.
 * @param {string} view
 * @param {Record<string, string>} parameters those of the current page, including `after`
 * @param {string | undefined} nextCursor
 */
export function createPageLinks(view, parameters, nextCursor) {
  /** @param {string} text @param {string} after */
  const createLink = (text, after) =>
    createElement("a", { href: formatUrl(view, { ...parameters, after }) }, text);
  return createElement(
    "p",
    { className: "page-links" },
    parameters.after !== "" && createLink("First page", ""),
    nextCursor !== undefined && createLink("Next page", nextCursor),
  );
}

/**
 * Shows a message above every view and returns it. An `ok` message removes itself.
 * @param {"ok" | "busy" | "warning" | "error"} tone
 * @param {Child[]} children
 */
export function showMessage(tone, ...children) {
  const message = createNotice(
    tone,
    createElement("div", {}, ...children),
    tone !== "busy" && createButton("Close", async () => message.remove()),
  );
  document.getElementById("messages")?.append(message);
  if (tone === "ok") {
    setTimeout(() => message.remove(), MESSAGE_TIMEOUT_MILLIS);
  }
  return message;
}

/** Shows a modal dialog, which is removed when it closes. @param {string} label @param {Child[]} children */
export function showDialog(label, ...children) {
  const dialog = createElement("dialog", { className: "card", ariaLabel: label }, ...children);
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Opens a view, or loads it again if it is the current one. @param {string} url */
export function openUrl(url) {
  if (url === location.hash) {
    location.reload();
  } else {
    location.hash = url;
  }
}

/**
 * Buttons for the previous and the next page of a list that is not in the URL.
 * @param {number} offset the index of the page's first row
 * @param {boolean} hasMore
 * @param {(offset: number) => Promise<void>} showPage
 */
export function createPageButtons(offset, hasMore, showPage) {
  return createElement(
    "p",
    { className: "page-links" },
    offset > 0 && createButton("Previous page", () => showPage(offset - PAGE_ROW_COUNT)),
    hasMore && createButton("Next page", () => showPage(offset + PAGE_ROW_COUNT)),
  );
}

/**
 * A scrolling table that has the rows of one page at a time.
 * @template T
 * @param {string[]} headings
 * @param {T[]} items
 * @param {(item: T) => Child[]} createCells
 */
export function createPagedTable(headings, items, createCells) {
  const element = createElement("div");
  /** @param {number} offset */
  async function showPage(offset) {
    const rows = items.slice(offset, offset + PAGE_ROW_COUNT).map(createCells);
    setChildren(
      element,
      createElement("div", { className: "listing" }, createTable(headings, rows)),
      createPageButtons(offset, offset + PAGE_ROW_COUNT < items.length, showPage),
    );
  }
  void showPage(0);
  return element;
}
