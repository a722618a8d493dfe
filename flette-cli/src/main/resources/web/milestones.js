// The milestones of all folders, and the files of one.

import { sendRequest } from "./api.js";
import { createBadge, createButton, createElement, createHint, createNotice } from "./dom.js";
import { createPageLinks, createTable, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatError, formatPath, formatTime } from "./format.js";
import { formatUrl, getName } from "./format.js";
import { previewRestore, runRestore } from "./restore.js";

/** @import { Status, View } from "./api.js" */
/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} Milestone
 * @property {string} id
 * @property {string} name
 * @property {string} path
 * @property {string} device
 * @property {number} time_millis
 * @property {number} expiry_millis
 * @property {number} file_count
 * @property {number} byte_count
 * @property {number} [release_millis]
 * @property {string} [problem]
 */

/** @typedef {{path: string, size: number, device: string, time_millis: number}} FileEntry */

const PAGE_PATH_COUNT = 200;

/** @param {AbortSignal} signal @returns {View} */
export function createMilestonesView(signal) {
  return createLoadedView(async () => {
    /** @type {string[]} */
    const folders = (await sendRequest("GET", "milestones/folders", {}, signal)).folders;
    const sections = [];
    for (const folder of folders) {
      const listing = await sendRequest("GET", "milestones", { folder, path: "" }, signal);
      if (listing.milestones.length > 0 || listing.is_partial) {
        sections.push(createFolderSection(folder, listing.milestones, listing.is_partial));
      }
    }
    return [
      createElement("h1", {}, "Milestones"),
      createHint(
        "A milestone keeps the state of a directory for years. Create one with ",
        createElement("code", {}, "flette milestone create"),
        ".",
      ),
      ...sections,
    ];
  });
}

/** @param {string} folder @param {string} id @param {string} after @param {AbortSignal} signal @returns {View} */
export function createMilestoneView(folder, id, after, signal) {
  return createLoadedView(async (status) => {
    const query = { folder, path: "", milestone: id, after };
    /** @type {{files: FileEntry[], next_after?: string}} */
    const page = await sendRequest("GET", "milestones/files", query, signal);
    /** @type {Milestone[]} */
    const milestones = (await sendRequest("GET", "milestones", query, signal)).milestones;
    const milestone = milestones.find((listed) => listed.id === id);
    if (milestone === undefined) {
      throw new Error("This milestone has ended.");
    }
    const paths = new Set(
      [...new Set(page.files.map((file) => file.path))].slice(0, PAGE_PATH_COUNT),
    );
    const files = page.files.filter((file) => paths.has(file.path));
    const hasWorkingCopy = Object.hasOwn(status.folders, folder);
    const destination = createElement("input", { required: !hasWorkingCopy });
    /** @param {string} label @param {string} path */
    const createRestoreButton = (label, path) =>
      createButton(label, () => restorePath(folder, path, id, destination));
    return [
      createElement("h1", { className: "name" }, milestone.name),
      createHint(`${formatPath(folder, milestone.path)} on ${formatTime(milestone.time_millis)}`),
      createElement(
        "section",
        { className: "card" },
        createElement(
          "div",
          { className: "row" },
          createElement("label", {}, "Copy to directory ", destination),
          createRestoreButton("Restore all", milestone.path),
        ),
        createHint(
          hasWorkingCopy
            ? "Without a directory, the files return to the folder on every computer."
            : "This computer does not sync the folder, so enter the full path of a directory.",
        ),
      ),
      createElement(
        "section",
        { className: "card" },
        createTable(
          ["File", "Saved", "By", "Size", ""],
          files.map((file) => [
            createElement("span", { className: "name" }, file.path),
            formatTime(file.time_millis),
            file.device,
            formatBytes(file.size),
            createRestoreButton("Restore", file.path),
          ]),
        ),
        createPageLinks(
          "milestone",
          { folder, id, after },
          files.length < page.files.length ? files.at(-1)?.path : page.next_after,
        ),
      ),
    ];
  });
}

/** @param {string} folder @param {string} path @param {string} milestone @param {HTMLInputElement} destination */
async function restorePath(folder, path, milestone, destination) {
  if (destination.value !== "") {
    await runRestore(folder, path, {
      milestone,
      output: `${destination.value.trim()}/${getName(path) || folder}`,
    });
  } else if (destination.reportValidity()) {
    await previewRestore(folder, path, { milestone });
  }
}

/** @param {string} folder @param {Milestone[]} milestones @param {boolean} isPartial */
function createFolderSection(folder, milestones, isPartial) {
  const rows = milestones.map((milestone) => [
    milestone.problem === undefined
      ? createElement(
          "a",
          { className: "name", href: formatUrl("milestone", { folder, id: milestone.id }) },
          milestone.name,
        )
      : createBadge("error", `Unreadable: ${milestone.problem}`),
    createElement("span", { className: "name" }, formatPath(folder, milestone.path)),
    `${formatTime(milestone.time_millis)} by ${milestone.device}`,
    `${formatCount(milestone.file_count, "file")}, ${formatBytes(milestone.byte_count)}`,
    milestone.release_millis === undefined
      ? formatTime(milestone.expiry_millis)
      : createBadge("warning", "Released"),
  ]);
  return createElement(
    "section",
    { className: "card" },
    createElement("h2", { className: "name" }, folder),
    isPartial &&
      createNotice("warning", "So few servers answer that a new milestone may be missing."),
    createTable(["Name", "Of", "Created", "Size", "Kept until"], rows.reverse()),
  );
}

/**
 * Returns a view that reads from the servers once, and again after a pause or a resume.
 * @param {(status: Status) => Promise<Child[]>} loadChildren
 * @returns {View}
 */
function createLoadedView(loadChildren) {
  const element = createElement("div", {}, createHint("Reading from the servers…"));
  /** @type {boolean | undefined} */
  let wasPaused;
  return {
    element,
    async update(status) {
      if (status.is_paused !== wasPaused) {
        wasPaused = status.is_paused;
        void loadChildren(status).then(
          (children) => setChildren(element, ...children),
          (error) => setChildren(element, createNotice("error", formatError(error))),
        );
      }
    },
  };
}
