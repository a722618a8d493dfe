// The client of the daemon's local API. docs/commands.md describes the routes.

/**
 * @typedef {object} FolderStatus
 * @property {number} queued_count
 * @property {number} download_count
 * @property {number} conflict_count
 * @property {number} blocked_count
 * @property {number} file_count
 * @property {string[]} problems
 * @property {{path: string, reason: string, kind: string}[]} blocked
 * @property {number} warning_count
 * @property {{path: string, reason: string}[]} warnings
 * @property {{path: string, device: string}[]} open_elsewhere
 * @property {Claim[]} claims
 */

/**
 * @typedef {object} Claim
 * @property {string} path
 * @property {string} device
 * @property {string} note
 * @property {number} expiry_millis
 * @property {boolean} is_own
 * @property {boolean} is_queued
 */

/**
 * @typedef {object} Transfer
 * @property {string} path
 * @property {"UPLOAD" | "DOWNLOAD"} direction
 * @property {number} done_bytes
 * @property {number} total_bytes
 * @property {number} bytes_per_second
 */

/**
 * @typedef {object} MassDelete
 * @property {string} folder
 * @property {string} directory
 * @property {string} device
 * @property {number} delete_count
 * @property {number} returned_count
 * @property {number} restore_time_millis
 * @property {boolean} is_restore
 */

/**
 * @typedef {object} Status
 * @property {number} reachable_server_count
 * @property {number} server_count
 * @property {boolean} is_paused
 * @property {Record<string, FolderStatus>} folders
 * @property {Record<string, Transfer[]>} transfers
 * @property {MassDelete[]} mass_deletes
 */

/**
 * @template T
 * @typedef {{items: T[], next_cursor?: string}} Page
 */

/**
 * A part of the page. `update` runs once at first, and again after each status poll.
 * @typedef {{element: HTMLElement, update: (status: Status) => Promise<void>}} View
 */

/**
 * Unlike a cookie, local storage is private to the port and is never sent implicitly. All tabs share
 * it, and the token in it is valid only until the daemon exits.
 */
const TOKEN_KEY = "token";
const HTTP_FORBIDDEN = 403;

/** The daemon is unreachable, or does not accept this page's token. */
export class SessionError extends Error {}

/**
 * Sends a request and returns its parsed response. A refusal throws with the daemon's message.
 * @param {"GET" | "POST"} method
 * @param {string} route
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export function sendRequest(method, route, parameters = {}, signal) {
  const sendOnce = () => fetchBody(method, route, parameters, signal);
  // A change of settings disconnects the running requests, and delays the next until it is applied.
  return sendOnce().catch((error) =>
    method === "GET" && error instanceof SessionError ? sendOnce() : Promise.reject(error),
  );
}

/**
 * Returns the bytes of a version.
 * @param {string} folder @param {string} path @param {string} version
 * @returns {Promise<Blob>}
 */
export function fetchVersion(folder, path, version) {
  return sendRequest("GET", "download", { folder, path, version });
}

/**
 * @param {string} method
 * @param {string} route
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} [signal]
 */
async function fetchBody(method, route, parameters, signal) {
  let response, body;
  try {
    response = await fetch(`/api/v1/${route}?${new URLSearchParams(parameters)}`, {
      method,
      signal,
      headers: { Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY) ?? ""}` },
    });
    body = await (response.headers.has("Content-Disposition") ? response.blob() : response.json());
  } catch (cause) {
    throw new SessionError("Flette has stopped or restarted on this computer.", { cause });
  }
  if (response.status === HTTP_FORBIDDEN) {
    throw new SessionError("This tab is not logged in to Flette.");
  }
  // A slow route commits to status 200 before it can fail. A restore's status has its own error.
  if (!response.ok || (body.error !== undefined && body.id === undefined)) {
    throw new Error(body.error);
  }
  return body;
}

/** Exchanges the login code in the URL, if there is one, for the token. */
export async function redeemLoginCode() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  if (code !== null) {
    history.replaceState(null, "", "/");
    localStorage.setItem(TOKEN_KEY, (await sendRequest("POST", "login", { code })).token);
  }
}
