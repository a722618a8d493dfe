// The claims on a file, and the controls that create and release them.

import { sendRequest } from "./api.js";
import { createButton, createElement, createHint, createNotice } from "./dom.js";
import { showDialog, showMessage } from "./dom.js";
import { formatPath, formatTime } from "./format.js";

/** @import { Claim, Status } from "./api.js" */
/** @import { Child } from "./dom.js" */

const DAY_MILLIS = 24 * 3_600_000;

/** @param {Claim} claim */
export function formatClaim({ device, is_own, is_queued, expiry_millis, note }) {
  return [
    `Claimed by ${is_own ? "this computer" : device} until ${formatTime(expiry_millis)}`,
    is_queued ? " (colleagues cannot see it yet)" : "",
    note === "" ? "" : `: ${note}`,
  ].join("");
}

/** @param {Status} status @param {string} folder */
export function listClaims(status, folder) {
  return status.folders[folder]?.claims ?? [];
}

/** @param {string} folder @param {string} path @param {Claim[]} claims those of `path` @returns {Child[]} */
export function createClaimNotices(folder, path, claims) {
  return claims.map((claim) =>
    createNotice(
      claim.is_own ? "ok" : "warning",
      formatClaim(claim),
      claim.is_own && createButton("Release", () => sendClaim("claims/release", { folder, path })),
    ),
  );
}

/** @param {string} folder @param {string} path */
export function createClaimButton(folder, path) {
  return createButton("Claim…", async () => {
    const days = createElement("input", { type: "number", min: "1", value: "1", required: true });
    const note = createElement("input", { maxLength: 200 });
    /** @type {HTMLDialogElement} */
    const dialog = showDialog(
      "Claim file",
      createElement("h2", { className: "name" }, `Claim ${formatPath(folder, path)}`),
      createHint("Colleagues see the claim, and the file is read-only for them. It is no lock."),
      createElement("label", { className: "field" }, createElement("span", {}, "Days"), days),
      createElement("label", { className: "field" }, createElement("span", {}, "Note"), note),
      createElement(
        "div",
        { className: "row" },
        createButton("Cancel", async () => dialog.close()),
        createButton(
          "Claim file",
          async () => {
            if (days.reportValidity()) {
              dialog.close();
              const duration_millis = String(days.valueAsNumber * DAY_MILLIS);
              await sendClaim("claims/create", { folder, path, duration_millis, note: note.value });
            }
          },
          { className: "primary" },
        ),
      ),
    );
  });
}

/** @param {string} route @param {Record<string, string>} parameters */
async function sendClaim(route, parameters) {
  if (!(await sendRequest("POST", route, parameters)).is_published) {
    showMessage("warning", "Colleagues see this only when this computer reaches the servers.");
  }
}
