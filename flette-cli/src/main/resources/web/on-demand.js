// The buttons that open, pin and free a file or directory.

import { SessionError, sendRequest } from "./api.js";
import { createButton, createElement, showMessage } from "./dom.js";
import { formatBytes, formatCount, formatPath, getName } from "./format.js";

/** @typedef {{file_count: number, bytes: number, missing_count: number, missing_bytes: number, excluded_count: number}} Usage */

const USAGE_POLL_MILLIS = 1000;
const MAX_LISTED_KEPT_COUNT = 5;

/**
 * Returns the pinned paths, or null if the folder does not have files on demand.
 * @param {string} folder
 * @returns {Promise<string[] | null>}
 */
export function readPins(folder) {
  return sendRequest("GET", "files/pins", { folder }).then(
    ({ paths }) => paths,
    (error) => (error instanceof SessionError ? Promise.reject(error) : null),
  );
}

/** Returns the pin at or above `path`, if any. @param {string[]} pins @param {string} path */
export function findPin(pins, path) {
  return pins.find((pin) => pin === "" || pin === path || path.startsWith(`${pin}/`));
}

/** @param {string} folder @param {string} path @param {boolean} isOnDemand */
export function createOpenButton(folder, path, isOnDemand) {
  return createPathButton("Open", folder, path, async () => {
    const message = showMessage("busy", `Opening ${formatPath(folder, path)}`);
    try {
      if (isOnDemand) {
        await sendRequest("POST", "files/fetch", { folder, path });
      }
      await sendRequest("POST", "files/open", { folder, path });
    } finally {
      message.remove();
    }
  });
}

/** @param {string} folder @param {string} path @param {string[]} pins @param {boolean} isOnDevice */
export function createPinButtons(folder, path, pins, isOnDevice) {
  const pin = findPin(pins, path);
  return [
    pin === undefined && createPathButton("Pin", folder, path, () => pinPath(folder, path)),
    (pin === undefined ? isOnDevice : pin === path) &&
      createPathButton("Free", folder, path, () => freePath(folder, path)),
  ];
}

/** @param {string} label @param {string} folder @param {string} path @param {() => Promise<void>} action */
function createPathButton(label, folder, path, action) {
  return createButton(label, action, {
    id: `${label}-${encodeURIComponent(path)}`,
    ariaLabel: `${label} ${getName(path) || folder}`,
  });
}

/** Closing the message only ends the report. @param {string} folder @param {string} path */
async function pinPath(folder, path) {
  const target = formatPath(folder, path);
  /** @type {Usage} */
  let usage = await sendRequest("POST", "files/pin", { folder, path });
  const state = createElement("p", { className: "hint" });
  const progress = createElement("progress", { ariaLabel: "Download progress" });
  const message = showMessage(
    "warning",
    `${target} is pinned, but not ready yet.`,
    state,
    progress,
  );
  try {
    // Only the usage route waits for the changes that this device has not received yet.
    do {
      state.textContent =
        usage.missing_count === 0
          ? "Asking the servers for changes."
          : `${formatCount(usage.missing_count, "file")} (${formatBytes(usage.missing_bytes)}) to download.`;
      Object.assign(progress, { max: usage.bytes || 1, value: usage.bytes - usage.missing_bytes });
      await new Promise((resolve) => setTimeout(resolve, USAGE_POLL_MILLIS));
      usage = await sendRequest("GET", "files/usage", { folder, path });
      if (!message.isConnected || findPin((await readPins(folder)) ?? [], path) === undefined) {
        return;
      }
    } while (usage.missing_count > 0);
  } finally {
    message.remove();
  }
  if (usage.excluded_count > 0) {
    showMessage(
      "warning",
      `${target} is pinned, without ${formatCount(usage.excluded_count, "ignored or excluded file")}.`,
    );
    return;
  }
  showMessage(
    "ok",
    `${target} is ready for offline use: ${formatCount(usage.file_count, "file")}, ${formatBytes(usage.bytes)}.`,
  );
}

/** @param {string} folder @param {string} path */
async function freePath(folder, path) {
  /** @type {{file_count: number, bytes: number, kept_paths: string[], warning?: string}} */
  const { file_count, bytes, kept_paths, warning } = await sendRequest("POST", "files/free", {
    folder,
    path,
  });
  showMessage(
    kept_paths.length === 0 && !warning ? "ok" : "warning",
    `Freed ${formatCount(file_count, "file")}, ${formatBytes(bytes)}.`,
    warning ? ` ${warning}.` : false,
    kept_paths.length > 0 &&
      ` Kept ${formatCount(kept_paths.length, warning ? "file" : "open, unsaved or conflicting file")}: ${kept_paths.slice(0, MAX_LISTED_KEPT_COUNT).join(", ")}`,
  );
}
