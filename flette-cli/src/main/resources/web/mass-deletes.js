// The notices of mass deletes, and the confirmation of an undo.

import { sendRequest } from "./api.js";
import { createButton, createElement, createHint, createNotice, createTable } from "./dom.js";
import { renderChanges, showDialog } from "./dom.js";
import { formatCount, formatPath, formatTime } from "./format.js";
import { runRestore } from "./restore.js";

/** @import { MassDelete, View } from "./api.js" */

const RESTART_TIMEOUT_MILLIS = 60_000;
const RESTART_POLL_MILLIS = 250;

/** @returns {View} */
export function createMassDeleteNotices() {
  const element = createElement("div");
  return {
    element,
    update: async ({ mass_deletes }) =>
      renderChanges(element, mass_deletes, () => mass_deletes.map(createMassDeleteNotice)),
  };
}

/** @param {MassDelete} massDelete */
function createMassDeleteNotice(massDelete) {
  const { folder, directory, device, delete_count, returned_count, restore_time_millis } =
    massDelete;
  const remainder =
    returned_count > 0
      ? ` Still deleted: ${formatCount(delete_count - returned_count, "file")}.`
      : "";
  const parameters = {
    folder,
    time_millis: String(restore_time_millis),
    delete_count: String(delete_count),
  };
  const dismissButton = createButton("Dismiss", () =>
    sendRequest("POST", "mass-deletes/dismiss", parameters),
  );
  if (massDelete.is_restore) {
    return createNotice(
      "warning",
      `${device} restored an earlier state, which removed ${formatCount(delete_count, "newer file")} in ${formatPath(folder, directory)}. They stay in the history.`,
      dismissButton,
    );
  }
  return createNotice(
    "warning",
    createElement(
      "div",
      {},
      createElement("strong", {}, `${device} deleted ${formatCount(delete_count, "file")} in `),
      createElement("strong", { className: "name" }, formatPath(folder, directory)),
      createHint(
        `${formatTime(restore_time_millis)}.${remainder} Undo brings them back on every computer.`,
      ),
    ),
    dismissButton,
    createButton("Undo delete…", () => showUndoDialog(directory, parameters), {
      className: "primary",
    }),
  );
}

/** @param {string} directory @param {{folder: string, time_millis: string}} parameters */
async function showUndoDialog(directory, parameters) {
  /** @type {{file_count: number, unselected_paths: string[], trees: {name: string, is_directory: boolean, file_count: number}[]}} */
  const preview = await sendRequest("GET", "mass-deletes/preview", parameters);
  const choices = preview.trees.map((tree) => ({
    ...tree,
    checkbox: createElement("input", { type: "checkbox", checked: true }),
  }));
  const listOmitted = () => choices.filter(({ checkbox }) => !checkbox.checked);
  /** @param {{file_count: number}[]} trees */
  const countOtherFiles = (trees) =>
    trees.reduce((count, tree) => count - tree.file_count, preview.file_count);
  const formatLabel = () => `Restore ${formatCount(countOtherFiles(listOmitted()), "file")}`;
  const restoreButton = createButton(
    formatLabel(),
    () => {
      dialog.close();
      const omit = listOmitted()
        .map(({ name }) => name)
        .join("/");
      return runRestore(parameters.folder, directory, { ...parameters, omit }, "mass-deletes/undo");
    },
    { className: "primary" },
  );
  const rows = choices.map(({ checkbox, name, is_directory, file_count }) => [
    createElement(
      "label",
      {},
      checkbox,
      " ",
      createElement("span", { className: is_directory ? "name directory" : "name" }, name),
    ),
    is_directory && formatCount(file_count, "file"),
  ]);
  /** @type {HTMLDialogElement} */
  const dialog = showDialog(
    "Undo delete",
    createElement(
      "h2",
      { className: "name" },
      `Undo the delete in ${formatPath(parameters.folder, directory)}`,
    ),
    ...preview.unselected_paths.map((path) =>
      createNotice(
        "warning",
        `${formatPath(parameters.folder, path)} is not synced to this computer. To restore its files, sync it, or undo the delete on another computer.`,
        createButton("Sync here", async () => {
          await sendRequest("POST", "folder/selection", {
            folder: parameters.folder,
            path,
            synced: "true",
          });
          await waitUntilSelected(path, parameters);
          await showUndoDialog(directory, parameters);
          dialog.close();
        }),
      ),
    ),
    rows.length > 0 && createHint("Untick what should stay deleted."),
    rows.length > 0 &&
      createElement("div", { className: "listing" }, createTable(["Name", "Contents"], rows)),
    countOtherFiles(choices) > 0 &&
      createHint(`and ${formatCount(countOtherFiles(choices), "more file")}`),
    createElement(
      "div",
      { className: "row" },
      createButton("Cancel", async () => dialog.close()),
      preview.file_count > 0 && restoreButton,
    ),
  );
  dialog.addEventListener("change", () => (restoreButton.textContent = formatLabel()));
}

/**
 * A new selection restarts the folder, which refuses a preview until it is open.
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
async function waitUntilSelected(path, parameters) {
  const deadlineMillis = performance.now() + RESTART_TIMEOUT_MILLIS;
  while (performance.now() < deadlineMillis) {
    const preview = await sendRequest("GET", "mass-deletes/preview", parameters).catch(() => null);
    if (preview !== null && !preview.unselected_paths.includes(path)) {
      return;
    }
    await new Promise((resolve) => setTimeout(resolve, RESTART_POLL_MILLIS));
  }
}
