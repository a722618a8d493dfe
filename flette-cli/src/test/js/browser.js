import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export const TIMEOUT_SECONDS = 120;

/** Starts the Chromium on PATH, without a window. */
export function launchBrowser() {
  return chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  });
}
