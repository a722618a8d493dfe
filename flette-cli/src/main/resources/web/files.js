// Directory listings, and the history of a file or a directory.

import { sendRequest } from "./api.js";
import { createBadge, createButton, createElement, createFileLink, createHint } from "./dom.js";
import { createNotice, createPageLinks, createTable, renderChanges, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatError, formatTime, formatUrl, getName } from "./format.js";
import { runRestore } from "./restore.js";

/** @import { Page, View } from "./api.js" */
/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} PathInfo
 * @property {string} path
 * @property {boolean} is_directory
 * @property {number} size
 * @property {string} device
 * @property {number} time_millis
 * @property {boolean} is_conflict
 * @property {boolean} is_on_device
 */

/**
 * @typedef {object} HistoryEntry
 * @property {string} version
 * @property {string} path
 * @property {string} current_path
 * @property {string} [source_path]
 * @property {string} device
 * @property {number} time_millis
 * @property {"file" | "directory" | "symlink" | "move" | "delete"} kind
 * @property {number} size
 * @property {boolean} is_live
 */

const HISTORY_LIMIT = 200;

/**
 * @param {string} folder empty for the list of folders
 * @param {string} path
 * @param {string} after
 * @param {AbortSignal} signal
 * @returns {View}
 */
export function createFilesView(folder, path, after, signal) {
  const listing = createElement("section", { className: "card" });
  return {
    element: createElement(
      "div",
      {},
      createBreadcrumbs(folder, path),
      folder !== "" && createDirectoryTools(folder, path, signal),
      listing,
    ),
    async update(status) {
      if (folder === "") {
        const rows = Object.entries(status.folders).map(([name, { file_count }]) => ({
          name,
          count: file_count.toLocaleString(),
        }));
        renderChanges(listing, rows, () => [
          createTable(
            ["Folder", "Files"],
            rows.map(({ name, count }) => [createDirectoryLink(name, "", name), count]),
          ),
        ]);
        return;
      }
      /** @type {Page<PathInfo>} */
      const page = await sendRequest("GET", "folder/directory", { folder, path, after });
      renderChanges(listing, page, () => [
        page.items.length === 0
          ? createHint("No files.")
          : createTable(
              ["Name", "Saved by", "When", "Size"],
              page.items.map((item) => createPathRow(folder, item)),
            ),
        createPageLinks("files", { folder, path, after }, page.next_cursor),
      ]);
    },
  };
}

/** @param {string} folder @param {string} path @param {AbortSignal} signal @returns {View} */
export function createHistoryView(folder, path, signal) {
  const history = createElement("section", { className: "card" });
  void loadHistory(history, folder, path, signal);
  return {
    element: createElement(
      "div",
      {},
      createBreadcrumbs(folder, path),
      createHint(
        "Restoring makes a version the current one on every computer. The replaced version stays in this list.",
      ),
      history,
    ),
    // A history query reads from the servers, so it is not polled.
    update: async () => {},
  };
}

/** @param {string} folder @param {string} path @param {string} text */
function createDirectoryLink(folder, path, text) {
  return createElement(
    "a",
    { className: "name directory", href: formatUrl("files", { folder, path }) },
    text,
  );
}

/** @param {string} folder @param {string} path */
function createBreadcrumbs(folder, path) {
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

/** @param {string} folder @param {PathInfo} item @returns {Child[]} */
function createPathRow(folder, item) {
  const name = createElement(
    "span",
    {},
    (item.is_directory ? createDirectoryLink : createFileLink)(
      folder,
      item.path,
      getName(item.path),
    ),
    item.is_conflict && createBadge("warning", "Conflict"),
    !item.is_on_device && createBadge("neutral", "Not on this computer"),
  );
  return item.is_directory
    ? [name, "", "", ""]
    : [name, item.device, formatTime(item.time_millis), formatBytes(item.size)];
}

/** @param {string} folder @param {string} path @param {AbortSignal} signal */
function createDirectoryTools(folder, path, signal) {
  const history = createElement("div");
  const changes = createElement(
    "details",
    {},
    createElement("summary", {}, "Recent changes and deleted files"),
    history,
  );
  changes.addEventListener(
    "toggle",
    () => changes.open && loadHistory(history, folder, path, signal),
  );
  const time = createElement("input", { type: "datetime-local", step: "1", required: true });
  const isOverwriting = createElement("input", { type: "checkbox" });
  const restoreButton = createButton("Restore directory", async () => {
    if (time.reportValidity()) {
      await runRestore(folder, path, {
        time_millis: String(new Date(time.value).getTime()),
        missing_only: String(!isOverwriting.checked),
      });
    }
  });
  return createElement(
    "section",
    { className: "card tools" },
    changes,
    createElement(
      "details",
      {},
      createElement("summary", {}, "Restore to an earlier time"),
      createHint("Brings back what was deleted since then, on every computer. New files stay."),
      createElement(
        "div",
        { className: "row" },
        createElement("label", {}, "Time ", time),
        createElement("label", {}, isOverwriting, " Also revert changed files"),
        restoreButton,
      ),
    ),
  );
}

/**
 * @param {HTMLElement} element receives the changes at and below `path`, or the failure
 * @param {string} folder
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function loadHistory(element, folder, path, signal) {
  setChildren(element, createHint("Reading the history from the servers…"));
  const reload = () => loadHistory(element, folder, path, signal);
  try {
    const parameters = { folder, path, limit: String(HISTORY_LIMIT) };
    /** @type {{versions: HistoryEntry[], omitted_count: number, problems: string[]}} */
    const history = await sendRequest("GET", "history", parameters, signal);
    setChildren(
      element,
      ...history.problems.map((problem) =>
        createNotice("warning", `The list may be incomplete: ${problem}`),
      ),
      history.versions.length === 0
        ? createHint("No saved versions.")
        : createTable(
            ["File", "Saved by", "When", "Size", "Version"],
            history.versions.map((entry) => createHistoryRow(folder, path, entry, reload)),
          ),
      history.omitted_count > 0 &&
        createHint(`and ${formatCount(history.omitted_count, "older change")}`),
    );
  } catch (error) {
    setChildren(element, createNotice("error", formatError(error), createButton("Retry", reload)));
  }
}

/**
 * @param {string} folder
 * @param {string} listedPath
 * @param {HistoryEntry} entry
 * @param {() => Promise<void>} onRestored
 * @returns {Child[]}
 */
function createHistoryRow(folder, listedPath, entry, onRestored) {
  const { current_path: path, version, kind } = entry;
  const relativePath = path.startsWith(`${listedPath}/`) ? path.slice(listedPath.length + 1) : path;
  const name = path === listedPath ? getName(path) : relativePath;
  /** @type {Child} */
  let state = false;
  if (kind === "delete") {
    state = createBadge("neutral", "Deleted");
  } else if (kind === "move") {
    state = createBadge("neutral", `Moved from ${entry.source_path}`);
  } else if (entry.is_live) {
    state = createBadge("ok", "Current");
  } else if (kind !== "directory") {
    state = createButton("Restore", () => runRestore(folder, path, { version }).then(onRestored));
  }
  return [
    (kind === "directory" ? createDirectoryLink : createFileLink)(folder, path, name),
    entry.device,
    formatTime(entry.time_millis),
    kind === "file" && formatBytes(entry.size),
    state,
  ];
}
