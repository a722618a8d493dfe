// The history of a file or a directory.

import { sendRequest } from "./api.js";
import { createClaimButton, createClaimNotices, listClaims } from "./claims.js";
import { createBadge, createBreadcrumbs, createButton, createDirectoryLink } from "./dom.js";
import { createElement, createFileLink, createHint, createNotice, createTable } from "./dom.js";
import { PAGE_ROW_COUNT, createPageButtons, renderChanges, setChildren } from "./dom.js";
import { createDownloadButton } from "./download.js";
import { formatBytes, formatError, formatSentence } from "./format.js";
import { formatTime, formatUrl, getName } from "./format.js";
import { previewRestore, runRestore } from "./restore.js";

/** @import { View } from "./api.js" */
/** @import { Child } from "./dom.js" */

/** @typedef {{versions: string[], is_conflict: boolean, is_queued: boolean}} FileVersions */

/**
 * @typedef {object} HistoryEntry
 * @property {string} version
 * @property {string} path
 * @property {string} current_path
 * @property {string} [source_path]
 * @property {string} device
 * @property {string} [original_device]
 * @property {number} time_millis
 * @property {"file" | "directory" | "symlink" | "move" | "delete"} kind
 * @property {number} size
 * @property {boolean} is_live
 */

const MAX_HISTORY_LIMIT = 100_000;

/** @param {string} folder @param {string} path @param {AbortSignal} signal @returns {View} */
export function createHistoryView(folder, path, signal) {
  const history = createElement("section", { className: "card" });
  const claimButton = createElement("div");
  const claimNotices = createElement("div");
  let loadedState = "";
  let loading = new AbortController();
  return {
    element: createElement(
      "div",
      {},
      createElement("div", { className: "row" }, createBreadcrumbs(folder, path), claimButton),
      createHint(
        "Restoring makes a version the current one on every computer. The replaced version stays in this list.",
      ),
      claimNotices,
      history,
    ),
    // A history query reads from the servers, so it is repeated only when the file changes.
    async update(status) {
      const current = await readVersions(folder, path);
      const claims = listClaims(status, folder).filter((claim) => claim.path === path);
      const isLive = current.versions.length > 0;
      renderChanges(claimButton, isLive, () => [isLive && createClaimButton(folder, path)]);
      renderChanges(claimNotices, claims, () => createClaimNotices(folder, path, claims));
      const state = JSON.stringify([status.is_paused, current]);
      if (state !== loadedState) {
        loadedState = state;
        loading.abort();
        loading = new AbortController();
        void loadHistory(history, folder, path, AbortSignal.any([signal, loading.signal]));
      }
    },
  };
}

/** @param {string} folder @param {string} path @param {AbortSignal} signal */
export function createDirectoryTools(folder, path, signal) {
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
  const restoreButton = createButton("Restore directory…", async () => {
    if (time.reportValidity()) {
      const timeMillis = new Date(time.value).getTime();
      if (timeMillis > (await sendRequest("GET", "history/time", { folder })).time_millis) {
        throw new Error("That time is in the future. Choose an earlier one.");
      }
      await previewRestore(folder, path, {
        time_millis: String(timeMillis),
        missing_only: String(!isOverwriting.checked),
      });
    }
  });
  return createElement(
    "section",
    { className: "card tools" },
    createElement("a", { href: formatUrl("activity", { folder, path }) }, "Activity here"),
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

/** @param {string} folder @param {string} path @returns {Promise<FileVersions>} */
function readVersions(folder, path) {
  return sendRequest("GET", "folder/versions", { folder, path });
}

/**
 * @param {HTMLElement} element receives the changes at and below `path`, or the failure
 * @param {string} folder
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {string[]} anchors the last version of each earlier page, since new changes shift the rows
 */
async function loadHistory(element, folder, path, signal, anchors = []) {
  if (element.querySelector("table") === null) {
    setChildren(element, createHint("Reading the history from the servers…"));
  }
  const reload = () => loadHistory(element, folder, path, signal, anchors);
  try {
    const { rows, hasMore, problems } = await readHistoryPage(folder, path, anchors, signal);

    const current = await readVersions(folder, path);
    signal.throwIfAborted();
    setChildren(
      element,
      current.is_queued &&
        createNotice(
          "warning",
          "The newest change is only on this computer. It is listed when it is saved.",
        ),
      ...problems.map((problem) =>
        createNotice("warning", `The list may be incomplete: ${problem}`),
      ),
      rows.length === 0
        ? createHint("No saved versions.")
        : createTable(
            ["File", "Saved by", "When", "Size", "Version", ""],
            rows.map((entry) => createHistoryRow(folder, path, entry, current, reload)),
          ),
      createPageButtons(anchors.length * PAGE_ROW_COUNT, hasMore, (offset) =>
        loadHistory(
          element,
          folder,
          path,
          signal,
          [...anchors, rows.at(-1)?.version ?? ""].slice(0, offset / PAGE_ROW_COUNT),
        ),
      ),
    );
  } catch (error) {
    if (!signal.aborted) {
      setChildren(
        element,
        createNotice("error", formatSentence(formatError(error)), createButton("Retry", reload)),
      );
    }
  }
}

/** @param {string} folder @param {string} path @param {string[]} anchors @param {AbortSignal} signal */
async function readHistoryPage(folder, path, anchors, signal) {
  // The daemon omits repeated records after it applies the limit, so a page needs a margin.
  for (let count = 2 * (anchors.length + 1) * PAGE_ROW_COUNT; ; count *= 4) {
    const limit = Math.min(count, MAX_HISTORY_LIMIT);
    /** @type {{versions: HistoryEntry[], omitted_count: number, problems: string[]}} */
    const history = await sendRequest(
      "GET",
      "history",
      { folder, path, limit: String(limit) },
      signal,
    );
    const firstIndex = history.versions.findIndex(({ version }) => version === anchors.at(-1)) + 1;
    const remaining =
      firstIndex > 0 || anchors.length === 0 ? history.versions.slice(firstIndex) : [];
    const hasMore = remaining.length > PAGE_ROW_COUNT;
    if (hasMore || history.omitted_count === 0 || limit === MAX_HISTORY_LIMIT) {
      return { rows: remaining.slice(0, PAGE_ROW_COUNT), hasMore, problems: history.problems };
    }
  }
}

/**
 * @param {string} folder
 * @param {string} listedPath
 * @param {HistoryEntry} entry
 * @param {FileVersions} current the state of `listedPath`
 * @param {() => Promise<void>} onRestored
 * @returns {Child[]}
 */
function createHistoryRow(folder, listedPath, entry, current, onRestored) {
  const { current_path: path, version, kind } = entry;
  const relativePath = path.startsWith(`${listedPath}/`) ? path.slice(listedPath.length + 1) : path;
  const name = path === listedPath ? getName(path) : relativePath;
  /** @type {Child} */
  let state = false;
  if (kind === "delete") {
    state = createBadge("neutral", "Deleted");
  } else if (kind === "move") {
    state = createElement("span", { className: "hint name" }, `Moved from ${entry.source_path}`);
  } else if (entry.is_live && !current.is_queued) {
    // Only `listedPath` is polled, so another path's badge would become stale.
    state =
      path === listedPath &&
      (current.is_conflict ? createBadge("warning", "In conflict") : createBadge("ok", "Current"));
  } else if (kind !== "directory") {
    state = createButton("Restore", () => runRestore(folder, path, { version }).then(onRestored));
  }
  return [
    (kind === "directory" ? createDirectoryLink : createFileLink)(folder, path, name),
    createElement(
      "div",
      {},
      entry.original_device ?? entry.device,
      entry.original_device !== undefined && createHint(`kept or restored by ${entry.device}`),
    ),
    formatTime(entry.time_millis),
    kind === "file" && formatBytes(entry.size),
    state,
    kind === "file" && createDownloadButton(folder, path, version, entry.size),
  ];
}
