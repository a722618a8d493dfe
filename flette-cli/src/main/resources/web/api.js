// The client of the daemon's local API. docs/commands.md describes the routes.

/**
 * @typedef {object} FolderStatus
 * @property {number} queued_count
 * @property {number} download_count
 * @property {number} conflict_count
 * @property {number} blocked_count
 * @property {number} file_count
 * @property {string[]} problems
 * @property {{path: string, reason: string}[]} blocked
 * @property {number} warning_count
 * @property {{path: string, reason: string}[]} warnings
 * @property {{path: string, device: string}[]} open_elsewhere
 */

/**
 * @typedef {object} Status
 * @property {number} reachable_server_count
 * @property {number} server_count
 * @property {boolean} is_paused
 * @property {Record<string, FolderStatus>} folders
 */

/**
 * @template T
 * @typedef {{items: T[], next_cursor?: string}} Page
 */

/**
 * A part of the page. `update` runs once at first, and again after each status poll.
 * @typedef {{element: HTMLElement, update: (status: Status) => Promise<void>}} View
 */

/** Unlike a cookie, session storage is private to the port and is never sent implicitly. */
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
export async function sendRequest(method, route, parameters = {}, signal) {
  let response, body;
  try {
    response = await fetch(`/api/v1/${route}?${new URLSearchParams(parameters)}`, {
      method,
      signal,
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}` },
    });
    body = await response.json();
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
    sessionStorage.setItem(TOKEN_KEY, (await sendRequest("POST", "login", { code })).token);
  }
}
