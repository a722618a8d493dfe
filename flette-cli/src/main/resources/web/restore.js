// Runs a restore and reports its progress and outcome.

import { sendRequest } from "./api.js";
import { createElement, createHint, showMessage } from "./dom.js";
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
 * @property {string[]} warnings
 * @property {string} [error]
 */

const MAX_LISTED_SKIP_COUNT = 5;

/**
 * @param {string} folder
 * @param {string} path
 * @param {Record<string, string>} source the parameters that select a version or a time
 */
export async function runRestore(folder, path, source, route = "restore") {
  const progress = createElement("progress", { ariaLabel: "Restore progress" });
  const message = showMessage("busy", `Restoring ${formatPath(folder, path)}`, progress);
  try {
    /** @type {RestoreStatus} */
    let status = await sendRequest("POST", route, { folder, path, ...source });
    while (!status.is_done) {
      if (status.total_count > 0) {
        progress.max = status.total_count;
        progress.value = status.restored_count + status.unchanged_count + status.skipped_count;
      }
      // The daemon delays its answer while the restore runs, which paces this loop.
      status = await sendRequest("GET", "restore", { folder, id: status.id });
    }
    showOutcome(
      formatPath(folder, path),
      status,
      findSaveProblem(await sendRequest("GET", "status")),
    );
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
