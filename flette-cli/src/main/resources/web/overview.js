// The state of the device and of each folder.

import { SessionError, sendRequest } from "./api.js";
import { formatClaim } from "./claims.js";
import { createBadge, createButton, createElement, createFileLink, createHint } from "./dom.js";
import { createNotice, createPagedTable, createTable, renderChanges, showDialog } from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatSentence,
  formatTime,
  formatUrl,
} from "./format.js";
import { createMassDeleteNotices } from "./mass-deletes.js";
import { findSpareServerWarning, SHARE_COUNT } from "./servers.js";

/** @import { FolderStatus, Status, Transfer, View } from "./api.js" */
/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} Activity
 * @property {{path: string, reason: keyof typeof QUEUE_REASONS}[]} queued
 * @property {{path: string, is_delete: boolean, time_millis: number}[]} saved
 */

/** Every folder reports this, and the page's heading already says it. */
const CONNECTIVITY_PROBLEM = /^\d+ of \d+ servers are reachable; writing requires \d+$/;

const UNMATCHED_EXCLUDE_REASON = "nothing in the folder matches this excluded path";

const QUEUE_REASONS = {
  BACKLOG: "Waiting for other changes",
  UPLOAD: "Uploading",
  APPLICATION: "Waiting for the application to finish saving",
  RETRY: "Will be retried after a failure",
  FOLDER_PROBLEM: "Waiting until the folder can be saved to",
  ACKNOWLEDGEMENT: "Waiting for the servers to confirm",
};

/** @returns {View} */
export function createOverview() {
  const summary = createElement("div", { className: "summary" });
  const notices = createMassDeleteNotices();
  const element = createElement("div", {}, summary, notices.element);
  /** @type {Map<string, View>} */
  const cardsByFolder = new Map();
  return {
    element,
    async update(status) {
      const [title, detail] = summarizeDevice(status);
      const warning = findSpareServerWarning(status);
      renderChanges(summary, [title, detail, warning], () => [
        createElement("h1", {}, title),
        createHint(detail),
        warning !== undefined && createNotice("warning", warning),
      ]);
      for (const [name, card] of cardsByFolder) {
        if (!Object.hasOwn(status.folders, name)) {
          card.element.remove();
          cardsByFolder.delete(name);
        }
      }
      for (const name of Object.keys(status.folders)) {
        if (!cardsByFolder.has(name)) {
          const card = createFolderCard(name);
          cardsByFolder.set(name, card);
          element.append(card.element);
        }
      }
      await Promise.all([...cardsByFolder.values()].map((card) => card.update(status)));
      await notices.update(status);
    },
  };
}

/** @param {Status} status @returns {[string, string]} */
function summarizeDevice(status) {
  const folders = Object.values(status.folders);
  const servers = `${status.reachable_server_count} of ${status.server_count} servers are reachable.`;
  const queueing = "You can keep working. Changes stay on this computer until they can be saved.";
  if (status.is_paused) {
    return ["Syncing is paused", queueing];
  } else if (status.reachable_server_count < SHARE_COUNT) {
    return ["Changes cannot be saved now", `${servers} Saving needs ${SHARE_COUNT}. ${queueing}`];
  } else if (folders.length === 0) {
    return ["This computer has no folders yet", servers];
  } else if (folders.some(isSyncing)) {
    return ["Syncing", servers];
  }
  return [folders.some(needsAttention) ? "Some files need attention" : "Up to date", servers];
}

/** @param {FolderStatus} folder */
function countPending(folder) {
  return folder.queued_count + folder.download_count;
}

/** A problem, such as read-only access, can hold changes indefinitely. @param {FolderStatus} folder */
function isSyncing(folder) {
  if (folder.blocked.some(({ kind }) => kind === "NO_SPACE")) {
    return false;
  }
  return folder.problems.length === 0 ? countPending(folder) > 0 : folder.download_count > 0;
}

/** @param {FolderStatus} folder */
function needsAttention(folder) {
  return (
    folder.conflict_count + folder.blocked_count + folder.warning_count + folder.problems.length > 0
  );
}

/** @param {Status} status @param {FolderStatus} folder */
function createStateBadge(status, folder) {
  if (status.is_paused) {
    return createBadge("neutral", "Paused");
  } else if (status.reachable_server_count < SHARE_COUNT) {
    return createBadge("neutral", "Waiting for servers");
  } else if (isSyncing(folder)) {
    return createBadge("busy", "Syncing");
  }
  return needsAttention(folder)
    ? createBadge("warning", "Needs attention")
    : createBadge("ok", "Up to date");
}

/** @param {Transfer} transfer */
function createTransferState({ direction, done_bytes, total_bytes, bytes_per_second: rate }) {
  const action = direction === "UPLOAD" ? "Uploading" : "Downloading";
  return createElement(
    "div",
    {},
    `${action} ${formatBytes(done_bytes)} of ${formatBytes(total_bytes)} · `,
    rate === 0
      ? "waiting"
      : `${formatBytes(rate)}/s · ${formatDuration((total_bytes - done_bytes) / rate)} left`,
    createElement("progress", { max: total_bytes, value: done_bytes, ariaLabel: action }),
  );
}

/**
 * A folder that is not shared with the device has no activity, and its status names the cause.
 * @param {string} folder
 * @returns {Promise<Activity>}
 */
function readActivity(folder) {
  return sendRequest("GET", "folder/activity", { folder }).catch((error) => {
    if (error instanceof SessionError) {
      throw error;
    }
    return { queued: [], saved: [] };
  });
}

/** @param {string} name @returns {View} */
function createFolderCard(name) {
  const state = createElement("div");
  const transfers = createListing("Large transfers", ["File", "Progress"], true);
  const blocked = createListing("Not syncing", ["File", "Reason"], true);
  const warnings = createListing("Warnings", ["File", "Reason"], true);
  const opened = createListing("Open on other computers", ["File", "Open on"], true);
  const claimed = createListing("Claimed files", ["File", "Claim"], true);
  const queued = createListing("Waiting to be saved", ["File", "State"], false);
  const saved = createListing("Recently saved from this computer", ["File", "When"], false);
  const listings = [transfers, blocked, warnings, opened, claimed, queued, saved].map(
    (listing) => listing.element,
  );
  /** The largest backlog since the folder was last idle, which stands for 100%. */
  let peakCount = 0;
  return {
    element: createElement("section", { className: "card" }, state, ...listings),
    async update(status) {
      const folder = status.folders[name];
      if (folder === undefined) {
        return;
      }
      peakCount = isSyncing(folder) ? Math.max(peakCount, countPending(folder)) : 0;
      const badge = createStateBadge(status, folder);
      renderChanges(state, [folder, badge.textContent], () =>
        createFolderState(name, folder, badge, peakCount),
      );
      const activity = await readActivity(name);
      transfers.setRows(
        (status.transfers[name] ?? []).map((transfer) => [transfer.path, transfer]),
      );
      blocked.setRows(
        folder.blocked.map(({ path, reason, kind }) => [
          path,
          kind === "WITHHELD" ? "Withheld" : formatSentence(reason),
        ]),
        folder.blocked_count,
      );
      warnings.setRows(
        folder.warnings.map(({ path, reason }) => [path, formatSentence(reason)]),
        folder.warning_count,
      );
      opened.setRows(folder.open_elsewhere.map(({ path, device }) => [path, device]));
      claimed.setRows(folder.claims.map((claim) => [claim.path, formatClaim(claim)]));
      queued.setRows(
        activity.queued.map(({ path, reason }) => [
          path,
          status.is_paused ? "Waiting until syncing resumes" : QUEUE_REASONS[reason],
        ]),
        folder.queued_count,
      );
      saved.setRows(
        activity.saved.map(({ path, is_delete, time_millis }) => [
          path,
          `${is_delete ? "Deleted" : "Saved"} ${formatTime(time_millis)}`,
        ]),
      );
    },
  };

  /** A collapsible table of paths. @param {string} title @param {string[]} headings @param {boolean} open */
  function createListing(title, headings, open) {
    const summary = createElement("summary");
    const content = createElement("div", { className: "listing" });
    const element = createElement("details", { open, hidden: true }, summary, content);
    return {
      element,
      /** @param {[string, string | Transfer][]} rows */
      setRows(rows, totalCount = rows.length) {
        element.hidden = totalCount === 0;
        renderChanges(summary, totalCount, () => [`${title} (${totalCount.toLocaleString()})`]);
        renderChanges(content, [rows, totalCount], () => [
          createTable(
            headings,
            rows.map(([path, value]) => [
              createFileLink(name, path),
              typeof value === "string" ? value : createTransferState(value),
            ]),
          ),
          totalCount > rows.length &&
            createHint(`and ${(totalCount - rows.length).toLocaleString()} more`),
        ]);
      },
    };
  }
}

/** Lists every withheld path, since the status has only the first. @param {string} folder */
async function showPublishDialog(folder) {
  /** @type {{paths: string[], digest: string}} */
  const { paths, digest } = await sendRequest("GET", "withheld", { folder });
  /** @type {HTMLDialogElement} */
  const dialog = showDialog(
    "Publish withheld files",
    createElement("h2", { className: "name" }, `Publish withheld files in ${folder}`),
    createHint("Everyone who has the folder gets these, with all that is in them."),
    createPagedTable(["Name"], paths, (path) => [path]),
    createElement(
      "div",
      { className: "row" },
      createButton("Cancel", async () => dialog.close()),
      createButton(
        `Publish ${formatCount(paths.length, "item")}`,
        async () => {
          dialog.close();
          await sendRequest("POST", "withheld/publish", { folder, digest });
        },
        { className: "primary" },
      ),
    ),
  );
}

/**
 * @param {string} name
 * @param {FolderStatus} folder
 * @param {HTMLElement} badge
 * @param {number} peakCount
 * @returns {Child[]}
 */
function createFolderState(name, folder, badge, peakCount) {
  const counts = [
    formatCount(folder.file_count, "file"),
    folder.queued_count > 0 && `${formatCount(folder.queued_count, "change")} to save`,
    folder.download_count > 0 && `${formatCount(folder.download_count, "change")} to download`,
  ];
  const link = createElement("a", { href: formatUrl("files", { folder: name }) }, name);
  return [
    createElement(
      "div",
      { className: "row" },
      createElement("h2", { className: "name" }, link),
      badge,
    ),
    createHint(counts.filter(Boolean).join(" · ")),
    peakCount > 0 &&
      createElement("progress", {
        max: peakCount,
        value: peakCount - countPending(folder),
        ariaLabel: "Sync progress",
      }),
    ...folder.problems
      .filter((problem) => !CONNECTIVITY_PROBLEM.test(problem))
      .map((problem) => createNotice("warning", formatSentence(problem))),
    folder.blocked.some(({ kind }) => kind === "WITHHELD") &&
      createNotice(
        "warning",
        createElement(
          "div",
          {},
          "Withheld files are only on this computer. Either they are older than the folder's history, so a colleague may have deleted or replaced them, or they were ignored until a rule in .fletteignore went missing.",
          createHint(
            "Delete the ones that nobody needs and move private ones away, then publish the rest.",
          ),
        ),
        createButton("Publish withheld files…", () => showPublishDialog(name)),
      ),
    ...folder.warnings
      .filter(({ reason }) => reason === UNMATCHED_EXCLUDE_REASON)
      .map(({ path }) =>
        createNotice(
          "warning",
          `Syncing is turned off for ${path}, which does not exist.`,
          createButton("Remove this setting", () =>
            sendRequest("POST", "folder/selection/remove", { folder: name, path }),
          ),
        ),
      ),
    folder.conflict_count > 0 &&
      createNotice(
        "warning",
        `${formatCount(folder.conflict_count, "file")} with conflicting versions. All versions are kept until someone chooses one.`,
        createElement("a", { href: formatUrl("conflicts", { folder: name }) }, "Review"),
      ),
  ];
}
