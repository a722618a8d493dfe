// The health of the grid: a redundancy gauge and a tile per server.

import { sendRequest } from "./api.js";
import { createBadge, createElement, createHint, createNotice, renderChanges } from "./dom.js";
import { formatBytes, formatError } from "./format.js";

/** @import { Status, View } from "./api.js" */

/**
 * @typedef {object} Server
 * @property {number} number
 * @property {{host: string, port: number}} address
 * @property {keyof typeof STATES} state
 * @property {number} share_bytes
 * @property {number} usable_bytes
 * @property {string} failure
 */

export const SHARE_COUNT = 10;
const REQUIRED_SHARE_COUNT = 3;

/** A query connects to every server, so it runs less often than the status poll. */
const REFRESH_INTERVAL_MILLIS = 15_000;

const STATES = /** @type {const} */ ({
  READY: ["ok", "Ready"],
  REPAIRING: ["busy", "Repairing"],
  RECOVERING: ["busy", "Catching up"],
  DRAINING: ["neutral", "Draining"],
  DRAINED: ["neutral", "Drained"],
  FULL: ["warning", "Full"],
  FAILING: ["error", "Failing"],
  UNREACHABLE: ["error", "Offline"],
});

const UNWRITABLE_STATES = ["DRAINING", "DRAINED", "FULL", "FAILING", "UNREACHABLE"];

/** Returns why changes cannot reach the servers, or undefined if they can. @param {Status} status */
export function findSaveProblem(status) {
  if (status.is_paused) {
    return "Syncing is paused.";
  }
  return status.reachable_server_count < SHARE_COUNT
    ? `${status.reachable_server_count} of ${status.server_count} servers are reachable, and saving needs ${SHARE_COUNT}.`
    : undefined;
}

/** Returns a warning if failures have left no spare server for saving. @param {Status} status */
export function findSpareServerWarning(status) {
  return status.reachable_server_count === SHARE_COUNT && status.server_count > SHARE_COUNT
    ? `Only ${SHARE_COUNT} of ${status.server_count} servers are reachable. Saving stops if one more fails.`
    : undefined;
}

/** @returns {View} */
export function createServersView() {
  const content = createElement("div", {}, createHint("Asking the servers…"));
  const saveNotice = createElement("div");
  let refreshMillis = 0;
  let lastConnectivity = "";
  let isLoading = false;

  async function loadGrid() {
    isLoading = true;
    try {
      /** @type {{min_share_count: number, servers: Server[]}} */
      const grid = await sendRequest("GET", "grid");
      renderChanges(content, grid, () => [
        createRedundancyCard(grid.min_share_count, grid.servers),
        createElement("ul", { className: "servers" }, ...grid.servers.map(createServerTile)),
      ]);
    } catch (error) {
      const message = formatError(error);
      renderChanges(content, message, () => [createNotice("warning", message)]);
    }
    refreshMillis = performance.now() + REFRESH_INTERVAL_MILLIS;
    isLoading = false;
  }

  return {
    element: createElement("div", {}, createElement("h1", {}, "Servers"), saveNotice, content),
    async update(status) {
      const problem = findSaveProblem(status);
      const warning = findSpareServerWarning(status);
      renderChanges(saveNotice, [problem, warning], () => [
        warning !== undefined && createNotice("warning", warning),
        problem !== undefined &&
          createNotice("warning", `${problem} New changes are only on this computer for now.`),
      ]);
      const connectivity = `${status.is_paused} ${status.reachable_server_count}`;
      if (!isLoading && (connectivity !== lastConnectivity || performance.now() > refreshMillis)) {
        lastConnectivity = connectivity;
        // Not awaited, because a server that does not answer must not delay the status poll.
        void loadGrid();
      }
    },
  };
}

/**
 * @param {number} shareCount a lower bound for every saved version
 * @param {Server[]} servers
 */
function createRedundancyCard(shareCount, servers) {
  const spareCount = shareCount - REQUIRED_SHARE_COUNT;
  const offlineCount = servers.filter(({ state }) => state === "UNREACHABLE").length;
  const busyCount = servers.filter(({ state }) => STATES[state][0] === "busy").length;
  // Each busy server lowers the bound, and all of them are busy while one lost server is replaced.
  if (spareCount < 0 && busyCount > 0 && offlineCount <= SHARE_COUNT - REQUIRED_SHARE_COUNT) {
    return createNotice(
      "busy",
      `${busyCount} servers are catching up or repairing. The redundancy is known when they finish.`,
    );
  }
  const writableCount = servers.filter(({ state }) => !UNWRITABLE_STATES.includes(state)).length;
  const spareServerCount = writableCount - SHARE_COUNT;
  // A grid of the minimum size has no spare server even when it is healthy.
  const canKeepSaving =
    spareServerCount > 0 || (spareServerCount === 0 && servers.length === SHARE_COUNT);
  const tone =
    canKeepSaving && spareCount >= REQUIRED_SHARE_COUNT
      ? "ok"
      : spareCount > 0
        ? "warning"
        : "error";
  const cells = Array.from({ length: SHARE_COUNT }, (_, index) =>
    createElement(
      "span",
      { className: index < shareCount ? tone : "" },
      index < REQUIRED_SHARE_COUNT ? "needed" : "spare",
    ),
  );
  return createElement(
    "section",
    { className: "card" },
    createElement(
      "h2",
      {},
      spareCount < 0
        ? "Some files may be unavailable until more servers are reachable"
        : `Every saved file stays readable if ${spareCount} more of the servers fail`,
    ),
    createElement("div", { className: "shares", ariaHidden: "true" }, ...cells),
    createHint(
      `Each version is stored as ${SHARE_COUNT} shares on different servers, and any ${REQUIRED_SHARE_COUNT} rebuild it. At least ${shareCount} are reachable from this computer.`,
    ),
    createHint(`A save needs ${SHARE_COUNT} servers, and ${writableCount} can take one.`),
  );
}

/** @param {Server} server */
function createServerTile({ number, address, state, share_bytes, usable_bytes, failure }) {
  const [tone, label] = STATES[state];
  const isReachable = state !== "UNREACHABLE";
  return createElement(
    "li",
    { className: `card ${tone}` },
    createElement(
      "div",
      { className: "row" },
      createElement("strong", {}, `Server ${number}`),
      createBadge(tone, label),
    ),
    createHint(`${address.host}:${address.port}`),
    isReachable &&
      createElement("progress", {
        max: share_bytes + usable_bytes,
        value: share_bytes,
        ariaLabel: "Used space",
      }),
    isReachable
      ? createHint(`${formatBytes(share_bytes)} used, ${formatBytes(usable_bytes)} free`)
      : createElement("details", {}, createElement("summary", {}, "Cause"), createHint(failure)),
  );
}
