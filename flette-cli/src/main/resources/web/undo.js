// Previews and runs the undo of one device's changes.

import { sendRequest } from "./api.js";
import { createButton, createElement, createHint, createPagedTable } from "./dom.js";
import { showDialog, showMessage } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/**
 * @typedef {object} UndoStatus
 * @property {string} id
 * @property {boolean} is_done
 * @property {Record<keyof typeof OUTCOME_LABELS | "resolved", number>} counts
 * @property {{outcome: keyof typeof OUTCOME_LABELS, path: string, target_path?: string, reason?: string}[]} paths
 * @property {string} [error]
 */

const OUTCOME_LABELS = {
  restored: "Restored",
  removed: "Removed",
  renamed: "Renamed to",
  changed_since: "Kept:",
  skipped: "Skipped:",
};

/** @param {string} folder @param {string} device @param {string} sinceMillis */
export async function previewDeviceUndo(folder, device, sinceMillis) {
  const plan = await awaitUndo(`Reading the changes of ${device}`, {
    folder,
    device,
    since_millis: sinceMillis,
    dry_run: "true",
  });
  const changeCount = countChanges(plan);
  /** @type {HTMLDialogElement} */
  const dialog = showDialog(
    "Undo device",
    createElement("h2", { className: "name" }, `Undo ${device} in ${folder}`),
    createHint(
      `Reverts its changes since ${formatTime(Number(sinceMillis))} in the whole folder, on every computer, whatever the list's other filters. What colleagues have changed since stays.`,
    ),
    plan.paths.length === 0
      ? createHint("There is nothing to undo.")
      : createOutcomeTable("Will be", plan.paths),
    createElement(
      "div",
      { className: "row" },
      createButton("Cancel", async () => dialog.close()),
      changeCount > 0 &&
        createButton(
          `Undo ${formatCount(changeCount, "change")}`,
          async () => {
            dialog.close();
            const parameters = { folder, preview: plan.id };
            showOutcome(device, await awaitUndo(`Undoing the changes of ${device}`, parameters));
          },
          { className: "primary" },
        ),
    ),
  );
}

/** @param {string} label @param {{folder: string} & Record<string, string>} parameters */
async function awaitUndo(label, parameters) {
  const message = showMessage("busy", label, createElement("progress", { ariaLabel: label }));
  try {
    /** @type {UndoStatus} */
    let status = await sendRequest("POST", "undo", parameters);
    while (!status.is_done) {
      // The daemon delays its answer while the undo runs, which paces this loop.
      status = await sendRequest("GET", "undo", { folder: parameters.folder, id: status.id });
    }
    if (status.error !== undefined) {
      throw new Error(`The undo stopped: ${status.error}`);
    }
    return status;
  } finally {
    message.remove();
  }
}

/** @param {UndoStatus} status */
function countChanges({ counts }) {
  return counts.restored + counts.removed + counts.renamed + counts.resolved;
}

/** @param {string} heading @param {UndoStatus["paths"]} paths */
function createOutcomeTable(heading, paths) {
  return createPagedTable(["Path", heading], paths, ({ path, outcome, target_path, reason }) => [
    createElement("span", { className: "name" }, path),
    `${OUTCOME_LABELS[outcome]} ${target_path ?? reason ?? ""}`,
  ]);
}

/** @param {string} device @param {UndoStatus} status */
function showOutcome(device, status) {
  const unchanged = status.paths.filter(({ reason }) => reason !== undefined);
  showMessage(
    unchanged.length === 0 ? "ok" : "warning",
    `Undid ${formatCount(countChanges(status), "change")} of ${device}.`,
    unchanged.length > 0 && createOutcomeTable("Check it", unchanged),
  );
}
