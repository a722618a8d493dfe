// Saves and previews versions. The browser never parses their bytes as a document.

import { fetchVersion } from "./api.js";
import { createButton, createElement, createHint, showMessage } from "./dom.js";
import { formatBytes, formatError, getName } from "./format.js";

/** The daemon and the browser each keep a temporary copy of a download. */
const MAX_DOWNLOAD_BYTES = 2_000_000_000;
const MAX_PREVIEW_BYTES = 30_000_000;
const MAX_TEXT_BYTES = 200_000;
const PREVIEW_WIDTH_PIXELS = 800;
const URL_LIFETIME_MILLIS = 60_000;

/** A folder runs only two restores at once, so previews are read one after the other. @type {Promise<unknown>} */
let lastPreviewRead = Promise.resolve();

/** @param {string} folder @param {string} path @param {string} version @param {number} size */
export function createDownloadButton(folder, path, version, size) {
  return createButton("Download", async () => {
    if (size > MAX_DOWNLOAD_BYTES) {
      throw new Error(
        `The page downloads at most ${formatBytes(MAX_DOWNLOAD_BYTES)}. Use flette restore with --version ${version} and --output.`,
      );
    }
    const progress = createElement("progress", { ariaLabel: "Download progress" });
    const message = showMessage("busy", `Downloading ${getName(path)}`, progress);
    try {
      const href = URL.createObjectURL(await fetchVersion(folder, path, version));
      createElement("a", { href, download: getName(path) }).click();
      setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MILLIS);
    } finally {
      message.remove();
    }
  });
}

/**
 * Shows a raster image as pixels on a canvas, and UTF-8 text, including HTML and SVG, as text.
 * @param {string} folder @param {string} path @param {string} version @param {number} size
 * @returns {Promise<HTMLElement>}
 */
export async function createPreview(folder, path, version, size) {
  if (size > MAX_PREVIEW_BYTES) {
    return createHint("Too large for a preview.");
  }
  try {
    const read = lastPreviewRead.then(() => fetchVersion(folder, path, version));
    lastPreviewRead = read.catch(() => {});
    const content = await read;
    return await createImagePreview(content).catch(() => createTextPreview(content));
  } catch (error) {
    return createHint(`No preview: ${formatError(error)}`);
  }
}

/** @param {Blob} content */
async function createImagePreview(content) {
  const image = await createImageBitmap(content);
  const scale = Math.min(1, PREVIEW_WIDTH_PIXELS / Math.max(image.width, image.height));
  const canvas = createElement("canvas", {
    className: "preview",
    role: "img",
    ariaLabel: `Image of ${image.width} × ${image.height} pixels`,
    width: Math.ceil(image.width * scale),
    height: Math.ceil(image.height * scale),
  });
  canvas.getContext("2d")?.drawImage(image, 0, 0, canvas.width, canvas.height);
  image.close();
  return canvas;
}

/** @param {Blob} content */
async function createTextPreview(content) {
  const text = await content.slice(0, MAX_TEXT_BYTES).text();
  // The last character may be cut off.
  if (text.includes("\0") || text.slice(0, -1).includes("\ufffd") || text.startsWith("%PDF-")) {
    return createHint("No preview for this type of file. Download it to see it.");
  }
  // Only the property keeps line breaks, which a child string would show as escapes.
  return Object.assign(createElement("pre", { className: "preview", tabIndex: 0 }), {
    textContent:
      content.size > MAX_TEXT_BYTES ? `${text}\n… (first ${formatBytes(MAX_TEXT_BYTES)})` : text,
  });
}
