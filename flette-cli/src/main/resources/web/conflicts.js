// One page of a folder's conflicts, each with a button per version.

import { sendRequest } from "./api.js";
import { createBadge, createButton, createElement, createFileLink, createHint } from "./dom.js";
import { createNotice, createPageLinks, renderChanges, setChildren } from "./dom.js";
import { formatBytes, formatPath, formatTime, formatUrl, getName } from "./format.js";

/** @import { Page, View } from "./api.js" */

/** @typedef {{version: string, device: string, time_millis: number, size: number, file: string}} Version */
/** @typedef {{folder: string, path: string, versions: Version[]}} Conflict */

/**
 * @param {string} selectedFolder empty for the first folder that has a conflict
 * @param {string} after
 * @param {string} deviceName
 * @returns {View}
 */
export function createConflictsView(selectedFolder, after, deviceName) {
  const folderLinks = createElement("p", { className: "page-links" });
  const refreshNotice = createElement("div", { className: "overlay" });
  const list = createElement("div");
  let folder = selectedFolder;

  /** @type {Conflict[]} */
  let unresolved = [];

  /** @type {Set<string>} */
  const resolvedVersions = new Set();

  /** @param {Conflict} conflict */
  const isUnresolved = ({ versions }) =>
    !versions.every(({ version }) => resolvedVersions.has(version));

  /** @param {Page<Conflict>} page */
  function showPage(page) {
    unresolved = page.items.filter(isUnresolved);
    setChildren(
      list,
      unresolved.length === 0 && createNotice("ok", "No conflicts."),
      ...unresolved.map((conflict) =>
        createConflictCard(conflict, deviceName, () => {
          conflict.versions.forEach(({ version }) => resolvedVersions.add(version));
          unresolved = unresolved.filter(isUnresolved);
        }),
      ),
      createPageLinks("conflicts", { folder, after }, page.next_cursor),
    );
  }

  /** @returns {Promise<Page<Conflict>>} */
  const readPage = async () =>
    folder === "" ? { items: [] } : sendRequest("GET", "folder/conflicts", { folder, after });

  return {
    element: createElement(
      "div",
      {},
      createElement("h1", {}, "Conflicts"),
      createHint(
        "These files were changed on several computers at the same time, or while one was offline. Open the versions to compare them, then keep one. The others stay in the file's history.",
      ),
      folderLinks,
      list,
      refreshNotice,
    ),
    async update(status) {
      const counts = Object.entries(status.folders)
        .map(([name, { conflict_count }]) => ({ name, count: conflict_count }))
        .filter(({ count }) => count > 0);
      folder ||= counts[0]?.name ?? "";
      renderChanges(folderLinks, [counts, folder], () =>
        counts.map(({ name, count }) =>
          createElement(
            "a",
            {
              href: formatUrl("conflicts", { folder: name }),
              ariaCurrent: String(name === folder),
            },
            `${name} (${count.toLocaleString()})`,
          ),
        ),
      );
      const page = await readPage();
      const current = page.items.filter(isUnresolved);
      const isStale = JSON.stringify(current) !== JSON.stringify(unresolved);
      // Cards never move by themselves, because a click could then land on another file's button.
      const canReplace = !list.hasChildNodes() || (isStale && unresolved.length === 0);
      if (canReplace) {
        showPage(page);
      }
      renderChanges(refreshNotice, isStale && !canReplace, () => [
        isStale &&
          !canReplace &&
          createNotice(
            "busy",
            "The list has changed.",
            createButton("Refresh", async () => showPage(await readPage())),
          ),
      ]);
    },
  };
}

/** @param {Conflict} conflict @param {string} deviceName @param {() => void} onResolved */
function createConflictCard({ folder, path, versions }, deviceName, onResolved) {
  const parameters = { folder, path, versions: versions.map(({ version }) => version).join(",") };
  const title = createElement("h2", {}, createFileLink(folder, path, formatPath(folder, path)));
  const choices = createElement("div", { className: "versions" });
  for (const version of versions.toSorted((left, right) => right.time_millis - left.time_millis)) {
    const button = createButton(`Keep the version from ${version.device}`, async () => {
      await sendRequest("POST", "folder/keep", { ...parameters, version: version.version });
      onResolved();
      choices.querySelectorAll("button").forEach((other) => (other.disabled = true));
      button.replaceWith(createNotice("ok", "Kept"));
    });
    choices.append(
      createElement(
        "div",
        { className: "version" },
        createElement(
          "div",
          { className: "row" },
          createElement("strong", { className: "name" }, version.device),
          version.device === deviceName && createBadge("neutral", "This computer"),
        ),
        createElement("p", {}, `${formatTime(version.time_millis)} · ${formatBytes(version.size)}`),
        createHint("File: ", createElement("span", { className: "name" }, getName(version.file))),
        button,
      ),
    );
  }
  return createElement("section", { className: "card" }, title, choices);
}
