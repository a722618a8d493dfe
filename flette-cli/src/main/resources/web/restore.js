// Runs a restore and reports its progress and outcome.

import { sendRequest } from "./api.js";
import { createButton, createElement, createHint, createPagedTable } from "./dom.js";
import { showDialog, showMessage } from "./dom.js";
import { formatCount, formatPath } from "./format.js";
import { findSaveProblem } from "./servers.js";

/**
 * @typedef {object} RestoreStatus
 * @property {string} id
 * @property {boolean} is_done
 * @property {number} total_count
 * @property {number} restored_count
 * @property {number} unchanged_count
 * @property {number} skipped_count
 * @property {{path: string, reason: string}[]} skipped
 * @property {{path: string}[]} planned
 * @property {string[]} warnings
 * @property {string} [error]
 */

const MAX_LISTED_SKIP_COUNT = 5;

/**
 * @param {string} folder
 * @param {string} path
 * @param {Record<string, string>} source the parameters that select a version, a time or a preview
 */
export async function runRestore(folder, path, source, route = "restore") {
  const status = await awaitRestore(`Restoring ${formatPath(folder, path)}`, route, {
    folder,
    path,
    ...source,
  });
  showOutcome(
    formatPath(folder, path),
    status,
    findSaveProblem(await sendRequest("GET", "status")),
  );
}

/**
 * Lists what a restore to a time would change, and runs it after a confirmation.
 * @param {string} folder
 * @param {string} path
 * @param {Record<string, string>} source
 */
export async function previewRestore(folder, path, source) {
  const target = formatPath(folder, path);
  const plan = await awaitRestore(`Comparing ${target} with its history`, "restore", {
    folder,
    path,
    ...source,
    dry_run: "true",
  });
  if (plan.error !== undefined) {
    throw new Error(plan.error);
  }
  const rows = [
    ...plan.skipped.map((skip) => [skip.path, `Skipped: ${skip.reason}`]),
    ...plan.planned.map((change) => [change.path, "Restored"]),
  ];
  const unlistedCount = plan.restored_count + plan.skipped_count - rows.length;
  /** @type {HTMLDialogElement} */
  const dialog = showDialog(
    "Restore directory",
    createElement("h2", { className: "name" }, `Restore ${target}`),
    ...plan.warnings.map((warning) => createHint(warning)),
    rows.length === 0
      ? createHint("There is nothing to restore from that time.")
      : createPagedTable(["Path", "Will be"], rows, (cells) => cells),
    unlistedCount > 0 && createHint(`and ${formatCount(unlistedCount, "more item")}`),
    createElement(
      "div",
      { className: "row" },
      createButton("Cancel", async () => dialog.close()),
      plan.restored_count > 0 &&
        createButton(
          `Restore ${formatCount(plan.restored_count, "item")}`,
          () => {
            dialog.close();
            return runRestore(folder, path, { preview: plan.id });
          },
          { className: "primary" },
        ),
    ),
  );
}

/** @param {string} label @param {string} route @param {{folder: string} & Record<string, string>} parameters */
async function awaitRestore(label, route, parameters) {
  const progress = createElement("progress", { ariaLabel: "Restore progress" });
  const message = showMessage("busy", label, progress);
  try {
    /** @type {RestoreStatus} */
    let status = await sendRequest("POST", route, parameters);
    while (!status.is_done) {
      if (status.total_count > 0) {
        progress.max = status.total_count;
        progress.value = status.restored_count + status.unchanged_count + status.skipped_count;
      }
      // The daemon delays its answer while the restore runs, which paces this loop.
      status = await sendRequest("GET", "restore", { folder: parameters.folder, id: status.id });
    }
    return status;
  } finally {
    message.remove();
  }
}

/** @param {string} target @param {RestoreStatus} status @param {string | undefined} saveProblem */
function showOutcome(target, status, saveProblem) {
  const details = [
    ...(saveProblem === undefined || status.restored_count === 0
      ? []
      : [`The change is only on this computer for now. ${saveProblem}`]),
    ...(status.error === undefined ? [] : [`The restore stopped: ${status.error}`]),
    ...status.warnings,
    ...(status.skipped_count === 0
      ? []
      : [`Skipped ${formatCount(status.skipped_count, "item")}:`]),
    ...status.skipped
      .slice(0, MAX_LISTED_SKIP_COUNT)
      .map(({ path, reason }) => `${path}: ${reason}`),
  ];
  showMessage(
    status.error !== undefined ? "error" : details.length > 0 ? "warning" : "ok",
    `${target}: restored ${formatCount(status.restored_count, "item")}.`,
    ...details.map((detail) => createHint(detail)),
  );
}
