// Directory listings and the search by name.

import { sendRequest } from "./api.js";
import { listClaims } from "./claims.js";
import { createBadge, createBreadcrumbs, createDirectoryLink, createElement } from "./dom.js";
import { createFileLink, createHint, createNotice, createPageLinks, createTable } from "./dom.js";
import { PAGE_ROW_COUNT } from "./dom.js";
import { createPageButtons, openUrl, renderChanges, setChildren, showMessage } from "./dom.js";
import { formatBytes, formatError, formatPath, formatTime, formatUrl, getName } from "./format.js";
import { createDirectoryTools } from "./history.js";
import { createOpenButton, createPinButtons, findPin, readPins } from "./on-demand.js";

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
 * @property {"SYNCED" | "IGNORED" | "UNSELECTED"} verdict
 * @property {string[]} [claimants] the devices that have claimed it, which the page adds
 */

/**
 * @param {string} folder empty for the list of folders
 * @param {string} path
 * @param {string} after
 * @param {AbortSignal} signal
 * @returns {View}
 */
export function createFilesView(folder, path, after, signal) {
  const listing = createElement("section", { className: "card" }, createHint("Loading…"));
  /** @type {Map<string, number>} */
  const sizesByPath = new Map();
  const loadingFolders = new Set();
  let renderListing = () => {};

  /** The first query of a large tree is slow, so the listing does not wait. @param {string} name */
  async function loadSizes(name) {
    if (loadingFolders.has(name)) {
      return;
    }
    loadingFolders.add(name);
    // The status poll reports the causes of a failure.
    /** @type {Record<string, number>} */
    const sizes = await sendRequest(
      "GET",
      "folder/sizes",
      { folder: name, path, after },
      signal,
    ).catch(() => ({}));
    Object.entries(sizes).forEach(([child, size]) =>
      sizesByPath.set(formatPath(name, child), size),
    );
    loadingFolders.delete(name);
    renderListing();
  }

  /** @param {string} name @param {string} directory */
  function formatSize(name, directory) {
    const size = sizesByPath.get(formatPath(name, directory));
    return size === undefined ? "…" : formatBytes(size);
  }

  return {
    element: createElement(
      "div",
      {},
      createTitleRow(folder, path, ""),
      folder !== "" && createDirectoryTools(folder, path, signal),
      listing,
    ),
    async update(status) {
      if (folder === "") {
        const rows = Object.entries(status.folders).map(([name, { file_count }]) => ({
          name,
          count: file_count.toLocaleString(),
        }));
        renderListing = () =>
          renderChanges(listing, [rows, ...sizesByPath], () => [
            createTable(
              ["Folder", "Files", "Size"],
              rows.map(({ name, count }) => [
                createDirectoryLink(name, "", name),
                count,
                formatSize(name, ""),
              ]),
            ),
          ]);
        rows.forEach(({ name }) => void loadSizes(name));
      } else {
        /** @type {Page<PathInfo>} */
        const page = await sendRequest("GET", "folder/directory", { folder, path, after });
        const claims = listClaims(status, folder);
        for (const item of page.items) {
          item.claimants = claims
            .filter((claim) => claim.path === item.path)
            .map((claim) => claim.device);
        }
        const pins = await readPins(folder);
        renderListing = () =>
          renderChanges(listing, [page, pins, ...sizesByPath], () => [
            pins !== null && createDirectoryPinRow(folder, path, pins),
            page.items.length === 0
              ? createHint("No files.")
              : createTable(
                  ["Name", "Changed by", "When", "Size", pins === null ? "Sync here" : "", ""],
                  page.items.map((item) =>
                    createPathRow(folder, item, formatSize(folder, item.path), pins),
                  ),
                ),
            createPageLinks("files", { folder, path, after }, page.next_cursor),
          ]);
        void loadSizes(folder);
      }
      renderListing();
    },
  };
}

/**
 * @param {string} folder empty for all folders
 * @param {string} path
 * @param {string} query
 * @param {AbortSignal} signal
 * @returns {View}
 */
export function createSearchView(folder, path, query, signal) {
  const results = createElement("div");

  /** @param {string} route @param {string} name @param {string} after */
  async function searchFolder(route, name, after) {
    const parameters = { folder: name, path, query, after };
    /** @type {{items: PathInfo[], next_cursor?: string, problems: string[]}} */
    const matches = await sendRequest("GET", route, parameters, signal).catch((error) => ({
      items: [],
      problems: [formatError(error)],
    }));
    return {
      ...matches,
      name,
      rows: matches.items.map((item) => createNameCells(name, item, formatPath(name, item.path))),
    };
  }

  /**
   * The matches of each route replace those of the previous one.
   * @param {string} title @param {string[]} routes @param {string} authorHeading @param {string[]} folders
   */
  function createResultCard(title, routes, authorHeading, folders) {
    const content = createElement("div", {}, createHint("Searching…"));
    /** Where each page starts in the folders that have further matches. */
    const cursorsByOffset = new Map([[0, folders.map((name) => ({ name, after: "" }))]]);
    /** @param {number} offset applies to each folder */
    async function showMatches(offset) {
      for (const route of routes) {
        const cursors = cursorsByOffset.get(offset) ?? [];
        const matches = await Promise.all(
          cursors.map(({ name, after }) => searchFolder(route, name, after)),
        );
        const nextCursors = matches.flatMap(({ name, next_cursor }) =>
          next_cursor === undefined ? [] : [{ name, after: next_cursor }],
        );
        cursorsByOffset.set(offset + PAGE_ROW_COUNT, nextCursors);
        const rows = matches.flatMap((match) => match.rows);
        setChildren(
          content,
          ...matches
            .flatMap(({ problems }) => problems)
            .map((problem) => createNotice("warning", `The list may be incomplete: ${problem}`)),
          rows.length > 0 && createTable(["Name", authorHeading, "When"], rows),
          route === routes.at(-1)
            ? rows.length === 0 && createHint("No matches.")
            : createHint("Searching the older history on the servers…"),
          route === routes.at(-1) && createPageButtons(offset, nextCursors.length > 0, showMatches),
        );
      }
    }
    void showMatches(0);
    return createElement(
      "section",
      { className: "card matches", ariaLabel: title },
      createElement("h2", {}, title),
      content,
    );
  }

  return {
    element: createElement("div", {}, createTitleRow(folder, path, query), results),
    async update(status) {
      const folders = folder === "" ? Object.keys(status.folders) : [folder];
      renderChanges(results, folders, () => [
        createResultCard("Existing files", ["folder/search"], "Changed by", folders),
        createResultCard(
          "Deleted files",
          ["folder/search-indexed-deletes", "folder/search-deleted"],
          "Deleted by",
          folders,
        ),
      ]);
    },
  };
}

/** @param {string} folder @param {string} path @param {string} query */
function createTitleRow(folder, path, query) {
  const label = `Search in ${getName(path) || folder || "all folders"}`;
  const input = createElement("input", {
    type: "search",
    value: query,
    placeholder: label,
    ariaLabel: label,
  });
  const form = createElement(
    "form",
    { role: "search" },
    input,
    " ",
    createElement("button", {}, "Search"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const url =
      input.value.trim() === ""
        ? formatUrl("files", { folder, path })
        : formatUrl("search", { folder, path, query: input.value });
    openUrl(url);
  });
  return createElement("div", { className: "row" }, createBreadcrumbs(folder, path), form);
}

/** @param {string} folder @param {string} path @param {string[]} pins */
function createDirectoryPinRow(folder, path, pins) {
  return createElement(
    "div",
    { className: "row" },
    createHint(
      findPin(pins, path) === undefined
        ? "Files are downloaded when you open them. Pin what you need offline."
        : 'Pinned: files here stay on this computer once they are downloaded. "flette pin" tells when all are.',
    ),
    createElement("div", { className: "actions" }, ...createPinButtons(folder, path, pins, true)),
  );
}

/**
 * @param {string} folder
 * @param {PathInfo} item
 * @param {string} directorySize
 * @param {string[] | null} pins null unless the folder has files on demand
 * @returns {Child[]}
 */
function createPathRow(folder, item, directorySize, pins) {
  const { path, is_directory, is_on_device } = item;
  const isIgnored = item.verdict === "IGNORED";
  const isOnDemand = pins !== null && !isIgnored;
  return [
    ...createNameCells(folder, item, getName(path)),
    is_directory ? directorySize : formatBytes(item.size),
    isOnDemand
      ? findPin(pins, path) !== undefined && createBadge("ok", "Pinned")
      : is_directory && !isIgnored && createSyncCheckbox(folder, item),
    createElement(
      "div",
      { className: "actions" },
      !is_directory && (is_on_device || isOnDemand) && createOpenButton(folder, path, isOnDemand),
      ...(isOnDemand ? createPinButtons(folder, path, pins, is_on_device) : []),
    ),
  ];
}

/**
 * @param {string} folder
 * @param {Pick<PathInfo, "path" | "device" | "time_millis"> & Partial<PathInfo>} item
 * @param {string} text
 * @returns {Child[]}
 */
function createNameCells(folder, item, text) {
  const name = createElement(
    "span",
    {},
    (item.is_directory ? createDirectoryLink : createFileLink)(folder, item.path, text),
    item.is_conflict === true && createBadge("warning", "Conflict"),
    ...(item.claimants ?? []).map((device) => createBadge("warning", `Claimed by ${device}`)),
    item.is_on_device === false && createBadge("neutral", "Not on this computer"),
  );
  return [name, item.device, !item.is_directory && formatTime(item.time_millis)];
}

/** @param {string} folder @param {PathInfo} item */
function createSyncCheckbox(folder, { path, verdict }) {
  const checkbox = createElement("input", {
    type: "checkbox",
    id: `sync-${encodeURIComponent(path)}`,
    checked: verdict === "SYNCED",
    ariaLabel: `Sync ${getName(path)}`,
  });
  checkbox.addEventListener("change", async () => {
    const isSynced = checkbox.checked;
    try {
      await sendRequest("POST", "folder/selection", { folder, path, synced: String(isSynced) });
      showMessage(
        "ok",
        isSynced
          ? `${formatPath(folder, path)} will be downloaded.`
          : `${formatPath(folder, path)} leaves this computer once its changes are saved. It stays on the servers.`,
      );
    } catch (error) {
      checkbox.checked = !isSynced;
      showMessage("error", formatError(error));
    }
  });
  return checkbox;
}
