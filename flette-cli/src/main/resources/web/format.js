// Pure functions from values to text.

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "medium",
});
const BYTE_UNITS = ["kB", "MB", "GB", "TB", "PB"];

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(bytes) / 3), BYTE_UNITS.length);
  return exponent < 1
    ? formatCount(bytes, "byte")
    : `${(bytes / 1000 ** exponent).toLocaleString(undefined, { maximumFractionDigits: 1 })} ${BYTE_UNITS[exponent - 1]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 60) {
    return `${Math.ceil(seconds)} s`;
  }
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** Capitalizes a message of the daemon. @param {string} message */
export function formatSentence(message) {
  return message.charAt(0).toUpperCase() + message.slice(1);
}

/** Another device's clock can produce a value that `Date` rejects. @param {number} timeMillis */
export function formatTime(timeMillis) {
  const time = new Date(timeMillis);
  return Number.isNaN(time.getTime()) ? "unknown time" : TIME_FORMAT.format(time);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Makes control characters and bidirectional overrides visible. @param {string} text */
export function escapeControls(text) {
  return text.replace(
    /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

/** @param {string} path */
export function getName(path) {
  return path.slice(path.lastIndexOf("/") + 1);
}

/** @param {string} folder @param {string} path */
export function formatPath(folder, path) {
  return path === "" ? folder : `${folder}/${path}`;
}

/** Returns the URL of a view. @param {string} view @param {Record<string, string>} parameters */
export function formatUrl(view, parameters = {}) {
  return `#${new URLSearchParams({ view, ...parameters })}`;
}
