// What has changed in a folder, filtered by time, device and path.

import { sendRequest } from "./api.js";
import { createBadge, createButton, createDirectoryLink, createElement } from "./dom.js";
import { createFileLink, createHint, createNotice, createPageLinks, createTable } from "./dom.js";
import { PAGE_ROW_COUNT, openUrl, setChildren } from "./dom.js";
import { createDownloadButton } from "./download.js";
import { formatBytes, formatCount, formatError, formatSentence } from "./format.js";
import { formatTime, formatUrl } from "./format.js";
import { previewDeviceUndo } from "./undo.js";

/** @import { View } from "./api.js" */
/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} ChangeRow
 * @property {keyof typeof ACTION_LABELS} action
 * @property {string} path
 * @property {string} [former_path]
 * @property {boolean} is_directory
 * @property {boolean} is_present
 * @property {string} device
 * @property {number} time_millis
 * @property {number} first_time_millis
 * @property {number} file_count
 * @property {number} size
 * @property {string} [version]
 */

/**
 * The parameters of the view's URL, which are also those of the route. Empty ones select everything.
 * @typedef {Record<(typeof FILTER_NAMES)[number], string>} Filter
 */

const FILTER_NAMES = /** @type {const} */ ([
  "folder",
  "path",
  "since_millis",
  "until_millis",
  "device",
  "search",
  "expand",
  "after",
]);
const DEFAULT_PERIOD_MILLIS = 7 * 24 * 3_600_000;
const ACTION_LABELS = {
  created: "Created",
  edited: "Edited",
  renamed: "Renamed",
  deleted: "Deleted",
  resolved: "Resolved a conflict",
  imported: "Added",
  mass_deleted: "Deleted",
};

/** @param {URLSearchParams} query @param {AbortSignal} signal @returns {View} */
export function createActivityView(query, signal) {
  const filter = /** @type {Filter} */ (
    Object.fromEntries(FILTER_NAMES.map((name) => [name, query.get(name) ?? ""]))
  );
  filter.since_millis ||= String(Date.now() - DEFAULT_PERIOD_MILLIS);
  const element = createElement("div");
  const results = createElement("section", { className: "card", ariaLabel: "Changes" });
  /** @type {boolean | undefined} */
  let wasPaused;
  return {
    element,
    // The rows never move by themselves, so the servers are read again only after a pause.
    async update(status) {
      const folders = Object.keys(status.folders);
      filter.folder ||= folders[0] ?? "";
      if (filter.folder === "") {
        setChildren(element, createHint("This computer has no folders yet."));
      } else if (status.is_paused !== wasPaused) {
        wasPaused = status.is_paused;
        const form = createFilterForm(filter, folders);
        setChildren(element, createElement("h1", {}, "Activity"), form, results);
        void loadChanges(results, filter, signal);
      }
    },
  };
}

/** @param {Filter} filter @param {string[]} folders */
function createFilterForm(filter, folders) {
  const folder = createElement(
    "select",
    {},
    ...folders.map((name) =>
      createElement("option", { value: name, selected: name === filter.folder }, name),
    ),
  );
  const since = createTimeInput(filter.since_millis, true);
  const until = createTimeInput(filter.until_millis, false);
  const device = createElement("input", { value: filter.device, placeholder: "All" });
  const path = createElement("input", { value: filter.path, placeholder: "Whole folder" });
  const search = createElement("input", {
    type: "search",
    value: filter.search,
    placeholder: "Name, former name or *.dwg",
  });
  const isExpanded = createElement("input", { type: "checkbox", checked: filter.expand !== "" });
  const fields = { Folder: folder, Since: since, Until: until, Device: device, Directory: path };
  const form = createElement(
    "form",
    { className: "card filters", role: "search" },
    ...Object.entries({ ...fields, Search: search }).map(([label, input]) =>
      createElement("label", { className: "field" }, createElement("span", {}, label), input),
    ),
    createElement("label", {}, isExpanded, " List each file of large changes"),
    createElement("button", { className: "primary" }, "Show changes"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    openUrl(
      formatUrl("activity", {
        folder: folder.value,
        path: path.value.replace(/^\/+|\/+$/g, ""),
        since_millis: String(Math.max(0, new Date(since.value).getTime())),
        // The input has whole seconds, and the limit includes all of that second.
        until_millis: until.value === "" ? "" : String(new Date(until.value).getTime() + 999),
        device: device.value.trim(),
        search: search.value,
        expand: isExpanded.checked ? "true" : "",
      }),
    );
  });
  return form;
}

/** @param {string} timeMillis may be empty @param {boolean} required */
function createTimeInput(timeMillis, required) {
  const input = createElement("input", { type: "datetime-local", step: "1", required });
  if (timeMillis !== "") {
    const time = new Date(Number(timeMillis));
    input.valueAsNumber = time.setMilliseconds(0) - time.getTimezoneOffset() * 60_000;
  }
  return input;
}

/** @param {HTMLElement} element @param {Filter} filter @param {AbortSignal} signal */
async function loadChanges(element, filter, signal) {
  setChildren(element, createHint("Reading the changes from the servers…"));
  const parameters = Object.fromEntries(Object.entries(filter).filter(([, value]) => value !== ""));
  try {
    /** @type {{changes: ChangeRow[], next_cursor?: string, problems: string[]}} */
    const page = await sendRequest(
      "GET",
      "changes",
      { ...parameters, limit: String(PAGE_ROW_COUNT) },
      signal,
    );
    setChildren(
      element,
      filter.device !== "" && page.changes.length > 0 && createUndoRow(filter),
      ...page.problems.map((problem) =>
        createNotice("warning", `The list may be incomplete: ${problem}`),
      ),
      page.changes.length === 0
        ? createHint("No matching changes.")
        : createTable(
            ["File", "Change", "By", "When", ""],
            page.changes.map((row) => createChangeCells(filter, row)),
          ),
      page.next_cursor === undefined && createOfflineHint(filter),
      createPageLinks("activity", filter, page.next_cursor),
    );
  } catch (error) {
    setChildren(
      element,
      createNotice("error", formatSentence(formatError(error))),
      createPageLinks("activity", filter, undefined),
    );
  }
}

/** @param {Filter} filter */
function createOfflineHint(filter) {
  const since_millis = String(Math.max(0, Number(filter.since_millis) - DEFAULT_PERIOD_MILLIS));
  return createHint(
    "Work that was done offline is listed at the time of its save, even if it arrived later. ",
    createElement(
      "a",
      { href: formatUrl("activity", { ...filter, after: "", since_millis }) },
      "Include the 7 days before",
    ),
  );
}

/** @param {Filter} filter */
function createUndoRow({ folder, device, since_millis }) {
  return createElement(
    "div",
    { className: "row" },
    createHint(`You can revert all that ${device} did in ${folder} since that time.`),
    createButton("Undo this device…", () => previewDeviceUndo(folder, device, since_millis)),
  );
}

/** @param {Filter} filter @param {ChangeRow} row @returns {Child[]} */
function createChangeCells(filter, row) {
  const { folder } = filter;
  const { action, path, version, device } = row;
  const isBurst = action === "imported" || action === "mass_deleted";
  /** @param {string} text @param {Partial<Filter>} changes */
  const createFilterLink = (text, changes) =>
    createElement("a", { href: formatUrl("activity", { ...filter, after: "", ...changes }) }, text);
  const hasListing = row.is_directory && row.is_present;
  return [
    createElement(
      "div",
      {},
      (hasListing ? createDirectoryLink : createFileLink)(folder, path, path || folder),
      row.former_path !== undefined &&
        createHint("was ", createElement("span", { className: "name" }, row.former_path)),
    ),
    createElement(
      "div",
      {},
      createBadge(
        action.endsWith("deleted") ? "warning" : "neutral",
        ACTION_LABELS[action] + (isBurst ? ` ${formatCount(row.file_count, "file")}` : ""),
      ),
      action === "deleted" && row.is_present && createHint("Exists now"),
      !action.endsWith("deleted") && !row.is_present && createHint("Deleted since"),
      (action === "imported" || version !== undefined) && createHint(formatBytes(row.size)),
    ),
    createFilterLink(device, { device }),
    formatTime(row.time_millis),
    isBurst
      ? createFilterLink("List files", {
          device,
          path,
          since_millis: String(row.first_time_millis),
          until_millis: String(row.time_millis),
          expand: "true",
        })
      : version !== undefined && createDownloadButton(folder, path, version, row.size),
  ];
}
