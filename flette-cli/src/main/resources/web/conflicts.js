// One page of a folder's conflicts, each with a button per version.

import { sendRequest } from "./api.js";
import { createBadge, createButton, createElement, createFileLink, createHint } from "./dom.js";
import { createNotice, createPageLinks, openUrl, renderChanges, setChildren } from "./dom.js";
import { createDownloadButton, createPreview } from "./download.js";
import { formatBytes, formatError, formatPath, formatTime, formatUrl, getName } from "./format.js";
import { readPins } from "./on-demand.js";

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
  let isOnDemand = false;

  /** @type {Conflict[]} */
  let unresolved = [];

  /** @type {Set<string>} */
  const resolvedVersions = new Set();

  /** @param {Conflict} conflict */
  const isUnresolved = ({ versions }) =>
    !versions.every(({ version }) => resolvedVersions.has(version));

  /** @param {Conflict} conflict @returns {HTMLElement} */
  function createCard(conflict) {
    const { folder: name, path, versions } = conflict;
    const card = createConflictCard(conflict, deviceName, isOnDemand, async (version) => {
      try {
        await sendRequest("POST", "folder/keep", {
          folder: name,
          path,
          version,
          versions: versions.map((shown) => shown.version).join(","),
        });
      } catch (error) {
        /** @type {Conflict} */
        const atPath = await sendRequest("GET", "folder/conflict", { folder: name, path });
        const isChanged = JSON.stringify(atPath) !== JSON.stringify(conflict);
        const hasLeftPath =
          isChanged &&
          !(await sendRequest("GET", "folder/versions", { folder: name, path })).is_conflict;
        const renamed = hasLeftPath ? await findRenamedConflict(conflict) : undefined;
        const current = renamed ?? atPath;
        const isResolved = hasLeftPath && renamed === undefined;
        const updated = createCard(isResolved ? { ...current, versions: [] } : current);
        updated.append(
          isResolved
            ? createNotice("ok", "This conflict is already resolved.")
            : createNotice(
                "warning",
                renamed !== undefined
                  ? "The file was renamed; choose again."
                  : isChanged
                    ? "The versions have changed; choose again."
                    : formatError(error),
              ),
        );
        card.replaceWith(updated);
        unresolved = unresolved.flatMap((other) =>
          other !== conflict ? [other] : isResolved ? [] : [current],
        );
        return false;
      }
      versions.forEach((shown) => resolvedVersions.add(shown.version));
      unresolved = unresolved.filter(isUnresolved);
      return true;
    });
    return card;
  }

  /** @param {Page<Conflict>} page */
  function showPage(page) {
    unresolved = page.items.filter(isUnresolved);
    if (unresolved.length === 0 && after !== "" && page.next_cursor === undefined) {
      openUrl(formatUrl("conflicts", { folder }));
      return;
    }
    setChildren(
      list,
      unresolved.length === 0 &&
        createNotice("ok", page.next_cursor === undefined ? "No conflicts." : "None on this page."),
      ...unresolved.map(createCard),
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
        "These files were changed on several computers at the same time, or while one was offline. Compare or open the versions, then keep one. The others stay in the file's history.",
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
      isOnDemand = folder !== "" && (await readPins(folder)) !== null;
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

/**
 * Returns the listed conflict that has one of the versions of `conflict`, which a rename preserves.
 *
 * @param {Conflict} conflict
 * @returns {Promise<Conflict | undefined>}
 */
async function findRenamedConflict({ folder, versions }) {
  const versionIds = new Set(versions.map(({ version }) => version));
  /** @type {string | undefined} */
  let after = "";
  while (after !== undefined) {
    /** @type {Page<Conflict>} */
    const page = await sendRequest("GET", "folder/conflicts", { folder, after });
    const match = page.items.find((other) =>
      other.versions.some(({ version }) => versionIds.has(version)),
    );
    if (match !== undefined) {
      return match;
    }
    after = page.next_cursor ?? undefined;
  }
  return undefined;
}

/**
 * @param {Conflict} conflict
 * @param {string} deviceName
 * @param {boolean} isOnDemand whether the files of the versions may be absent from the disk
 * @param {(version: string) => Promise<boolean>} tryKeepVersion
 */
function createConflictCard({ folder, path, versions }, deviceName, isOnDemand, tryKeepVersion) {
  const title = createElement("h2", {}, createFileLink(folder, path, formatPath(folder, path)));
  const choices = createElement("div", { className: "versions" });
  /** @type {[Version, HTMLElement][]} */
  const previews = [];
  for (const version of versions.toSorted((left, right) => right.time_millis - left.time_millis)) {
    const button = createButton(`Keep the version from ${version.device}`, async () => {
      if (await tryKeepVersion(version.version)) {
        choices.querySelectorAll("button").forEach((other) => (other.disabled = true));
        button.replaceWith(createNotice("ok", "Kept"));
      }
    });
    const preview = createElement("div");
    previews.push([version, preview]);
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
        !isOnDemand &&
          createHint("File: ", createElement("span", { className: "name" }, getName(version.file))),
        preview,
        createDownloadButton(folder, path, version.version, version.size),
        button,
      ),
    );
  }

  const compareButton = createButton("Compare", async () => {
    for (const [{ version, size }, preview] of previews) {
      setChildren(preview, createHint("Loading…"));
      setChildren(preview, await createPreview(folder, path, version, size));
    }
  });
  return createElement(
    "section",
    { className: "card" },
    createElement("div", { className: "row" }, title, versions.length > 0 && compareButton),
    choices,
  );
}
