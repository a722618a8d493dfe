// Logs in, selects the view that the URL names, and polls the device's status.

import { createActivityView } from "./activity.js";
import { SessionError, redeemLoginCode, sendRequest } from "./api.js";
import { createConflictsView } from "./conflicts.js";
import { createBadge, createButton, createElement, createHint, createNotice } from "./dom.js";
import { renderChanges, setChildren, showMessage } from "./dom.js";
import { createFilesView, createSearchView } from "./files.js";
import { formatError, formatUrl } from "./format.js";
import { createHistoryView } from "./history.js";
import { createMilestoneView, createMilestonesView } from "./milestones.js";
import { createOverview } from "./overview.js";
import { createServersView } from "./servers.js";

/** @import { Status, View } from "./api.js" */

const POLL_INTERVAL_MILLIS = 1000;
const POLL_TIMEOUT_MILLIS = 15_000;
const TITLES_BY_TAB = {
  overview: "Overview",
  activity: "Activity",
  conflicts: "Conflicts",
  files: "Files",
  milestones: "Milestones",
  servers: "Servers",
};

const header = /** @type {HTMLElement} */ (document.getElementById("header"));
const main = /** @type {HTMLElement} */ (document.getElementById("main"));
let deviceName = "";

/** Aborts the polling and the requests of the current view. */
let navigation = new AbortController();

/**
 * @param {URLSearchParams} query
 * @param {AbortSignal} signal
 * @returns {[keyof typeof TITLES_BY_TAB, View]}
 */
function createView(query, signal) {
  const folder = query.get("folder") ?? "";
  const path = query.get("path") ?? "";
  const after = query.get("after") ?? "";
  switch (query.get("view")) {
    case "activity":
      return ["activity", createActivityView(query, signal)];
    case "conflicts":
      return ["conflicts", createConflictsView(folder, after, deviceName)];
    case "files":
      return ["files", createFilesView(folder, path, after, signal)];
    case "search":
      return ["files", createSearchView(folder, path, query.get("query") ?? "", signal)];
    case "history":
      return ["files", createHistoryView(folder, path, signal)];
    case "milestones":
      return ["milestones", createMilestonesView(signal)];
    case "milestone":
      return ["milestones", createMilestoneView(folder, query.get("id") ?? "", after, signal)];
    case "servers":
      return ["servers", createServersView()];
    default:
      return ["overview", createOverview()];
  }
}

/** @param {Status} status @param {string} currentTab */
function renderHeader(status, currentTab) {
  const conflictCount = Object.values(status.folders).reduce(
    (sum, folder) => sum + folder.conflict_count,
    0,
  );
  const isPaused = status.is_paused;
  renderChanges(header, [currentTab, conflictCount, isPaused], () => [
    createElement("img", { src: "icon.svg", alt: "" }),
    createElement("strong", {}, "Flette"),
    createElement("span", { className: "hint name" }, deviceName),
    createElement(
      "nav",
      {},
      ...Object.entries(TITLES_BY_TAB).map(([tab, title]) =>
        createElement(
          "a",
          { href: formatUrl(tab), ariaCurrent: tab === currentTab ? "page" : null },
          title,
          tab === "conflicts" &&
            conflictCount > 0 &&
            createBadge("warning", conflictCount.toLocaleString()),
        ),
      ),
    ),
    createButton(
      isPaused ? "Resume syncing" : "Pause syncing",
      () => sendRequest("POST", isPaused ? "resume" : "pause"),
      { id: "pause", className: isPaused ? "primary" : "" },
    ),
  ]);
}

/** Replaces the view, so that no stale state is taken for the current one. @param {unknown} error */
function showFailure(error) {
  if (!(error instanceof SessionError)) {
    setChildren(main, createNotice("error", formatError(error)));
    return;
  }
  renderChanges(header, null, () => []);
  setChildren(
    main,
    createElement("h1", {}, error.message),
    createHint("Open the page again with ", createElement("code", {}, "flette ui"), "."),
  );
}

/** @param {AbortSignal} signal */
async function runView(signal) {
  await redeemLoginCode().catch((error) => showMessage("error", formatError(error)));
  deviceName = (await sendRequest("GET", "device", {}, signal)).name;
  const [tab, view] = createView(new URLSearchParams(location.hash.slice(1)), signal);
  document.title = `${TITLES_BY_TAB[tab]} – Flette`;
  setChildren(main, view.element);
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  while (!signal.aborted) {
    const timer = setTimeout(
      () =>
        signal.aborted ||
        setChildren(main, createNotice("error", "Flette does not answer on this computer.")),
      POLL_TIMEOUT_MILLIS,
    );
    try {
      /** @type {Status} */
      const status = await sendRequest("GET", "status", {}, signal);
      renderHeader(status, tab);
      await view.update(status);
    } finally {
      clearTimeout(timer);
    }
    if (!signal.aborted && !view.element.isConnected) {
      setChildren(main, view.element);
    }
    // A hidden tab gets no animation frames, and so causes no work in the daemon.
    await new Promise((resolve) =>
      setTimeout(() => requestAnimationFrame(resolve), POLL_INTERVAL_MILLIS),
    );
  }
}

function openView() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  runView(signal).catch((error) => signal.aborted || showFailure(error));
}

addEventListener("hashchange", openView);
openView();
