// Drives the web page in Chromium against real server and device processes.
// FLETTE_SCREENSHOT_DIRECTORY, if set, receives a screenshot of each view.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { launchBrowser, TIMEOUT_SECONDS } from "./browser.js";

const LAUNCHER = path.resolve(import.meta.dirname, "../../../../bin/flette");
const FOLDER = "Prosjekter";
const DEVICES = ["d000", "d001"];

const cluster = fs.mkdtempSync(path.join(os.tmpdir(), "flette-page-"));

/** The daemons' xdg-open copies its file here, and fails for the extension .unknown. */
const OPENED_FILE = path.join(cluster, "opened");

/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** Script errors, dialogs and policy violations of `page`. @type {string[]} */
const browserErrors = [];

/** @param {string[]} commandLine */
function runFlette(...commandLine) {
  return execFileSync(LAUNCHER, commandLine, { encoding: "utf8" });
}

/** @param {string} device @param {string[]} commandLine */
function runOnDevice(device, ...commandLine) {
  return runFlette(...commandLine, "--home", path.join(cluster, "devices", device));
}

/** @param {string[]} commandLine */
function runAdmin(...commandLine) {
  return runFlette("admin", ...commandLine, "--home", path.join(cluster, "admin"));
}

/** @param {string} device @param {string} name */
function getPath(device, name) {
  return path.join(cluster, "devices", device, "folders", FOLDER, name);
}

/** @param {string} device @param {string} name @param {string} content */
function writeFile(device, name, content) {
  fs.mkdirSync(path.dirname(getPath(device, name)), { recursive: true });
  fs.writeFileSync(getPath(device, name), content);
}

/** @param {string} device @param {string} name */
function readFile(device, name) {
  return fs.readFileSync(getPath(device, name), "utf8");
}

/** @param {string} name */
function stopServer(name) {
  const daemonFile = path.join(cluster, "servers", name, "run", "daemon.json");
  process.kill(JSON.parse(fs.readFileSync(daemonFile, "utf8")).process_id);
}

function syncDevices() {
  for (const condition of ["acknowledged", "synced"]) {
    for (const device of DEVICES) {
      runOnDevice(device, "wait", "--until", condition, "--timeout", String(TIMEOUT_SECONDS));
    }
  }
}

/** @param {() => boolean} condition */
async function waitUntil(condition) {
  const deadlineMillis = Date.now() + TIMEOUT_SECONDS * 1000;
  while (!condition()) {
    assert.ok(Date.now() < deadlineMillis, `timeout waiting until ${condition}`);
    await setTimeout(200);
  }
}

/** Each device writes its own name to each file. @param {string[]} names */
function createConflicts(...names) {
  DEVICES.forEach((device) => runOnDevice(device, "pause"));
  DEVICES.forEach((device) => names.forEach((name) => writeFile(device, name, device)));
  DEVICES.forEach((device) => runOnDevice(device, "resume"));
  syncDevices();
}

/** @param {string} name */
function openTab(name) {
  return page.locator("header").getByRole("link", { name }).click();
}

/** @param {string} name */
function clickLink(name) {
  return page.getByRole("main").getByRole("link", { name, exact: true }).first().click();
}

/** @param {string} name */
async function saveScreenshot(name) {
  const directory = process.env.FLETTE_SCREENSHOT_DIRECTORY;
  if (directory !== undefined) {
    for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
      await page.emulateMedia({ colorScheme });
      await page.screenshot({ path: path.join(directory, `${name}-${colorScheme}.png`) });
    }
  }
}

/** @returns {Promise<string>} */
function readToken() {
  return page.evaluate("localStorage.token");
}

/**
 * Unlike fetch, node:http lets the caller set the Host header.
 * @param {string} method
 * @param {string} target
 * @param {Record<string, string>} headers
 */
async function requestStatusCode(method, target, headers) {
  const request = http.request(new URL(target, page.url()), { method, headers }).end();
  const [response] = await once(request, "response");
  response.resume();
  return response.statusCode;
}

/** Returns the name and the text of the file that `button` saves. @param {import("playwright-core").Locator} button */
async function downloadFile(button) {
  const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
  return [download.suggestedFilename(), fs.readFileSync(await download.path(), "utf8")];
}

/** @param {Record<string, string>} valuesByLabel */
async function filterActivity(valuesByLabel) {
  for (const [label, value] of Object.entries(valuesByLabel)) {
    await page.getByLabel(label, { exact: true }).fill(value);
  }
  const form = await page.getByRole("search").elementHandle();
  await page.getByRole("button", { name: "Show changes" }).click();
  await form?.waitForElementState("hidden");
}

/** Returns a value for a time input, later than all changes so far. Inputs have whole seconds. */
async function markLocalTime() {
  syncDevices();
  return awaitNextSecond();
}

/** Returns a value for a time input, later than the call. */
async function awaitNextSecond() {
  await setTimeout(1000);
  const localTime = new Date(Date.now() - new Date().getTimezoneOffset() * 60_000);
  return localTime.toISOString().slice(0, 19).replace(/:00$/, "");
}

before(async () => {
  const programDirectory = fs.mkdtempSync(path.join(os.tmpdir(), "flette-page-bin-"));
  process.on("exit", () => fs.rmSync(programDirectory, { recursive: true }));
  fs.writeFileSync(
    path.join(programDirectory, "xdg-open"),
    `#!/bin/sh\ncase "$1" in *.unknown) exit 3;; esac\ncp "$1" ${OPENED_FILE}\n`,
    {
      mode: 0o755,
    },
  );
  process.env.PATH = programDirectory + path.delimiter + process.env.PATH;
  const options = ["--servers=11", "--devices=2", `--folders=${FOLDER},Maler`];
  if (process.env.BASE_PORT !== undefined) {
    options.push(`--base-port=${process.env.BASE_PORT}`);
  }
  runFlette("cluster", "init", cluster, ...options);
  runFlette("cluster", "up", cluster);
  browser = await launchBrowser();
  const context = await browser.newContext({
    viewport: { width: 1000, height: 680 },
    locale: "en-GB",
  });
  page = await context.newPage();
  page.setDefaultTimeout(TIMEOUT_SECONDS * 1000);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("dialog", (dialog) => browserErrors.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => {
    // A refusal is logged as a failed resource, and some tests expect one.
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      browserErrors.push(message.text());
    }
  });
  await page.goto(runOnDevice("d000", "ui", "--no-browser").trim());
  await page.getByRole("heading", { name: "Up to date" }).waitFor();
});

afterEach(() => assert.deepEqual(browserErrors.splice(0), []));

after(async () => {
  runFlette("cluster", "down", cluster);
  fs.rmSync(cluster, { recursive: true });
  await browser.close();
});

test("a login link works once and leaves no secret in the URL", async () => {
  const link = runOnDevice("d000", "ui", "--no-browser").trim();
  assert.ok(!link.includes(await readToken()));
  const firstPage = await browser.newPage();
  await firstPage.goto(link);
  await firstPage.getByRole("heading", { name: "Up to date" }).waitFor();
  assert.equal(firstPage.url(), new URL("/", link).href);
  await firstPage.reload();
  await firstPage.getByRole("heading", { name: "Up to date" }).waitFor();
  await firstPage.close();

  const secondPage = await browser.newPage();
  await secondPage.goto(link);
  await secondPage.getByText("already used").waitFor();
  await secondPage.getByRole("heading", { name: "not logged in" }).waitFor();
  await secondPage.close();
});

test("the desktop's browser gets a private file instead of the link", async () => {
  const directory = fs.mkdtempSync(path.join(cluster, "bin-"));
  fs.writeFileSync(path.join(directory, "xdg-open"), "#!/bin/sh\n", { mode: 0o755 });
  const home = path.join(cluster, "devices", "d000");
  execFileSync(LAUNCHER, ["ui", "--home", home], {
    env: { ...process.env, PATH: directory + path.delimiter + process.env.PATH },
  });
  const redirectFile = path.join(home, "run", "ui.html");
  assert.equal(fs.statSync(redirectFile).mode & 0o777, 0o600);
  const redirectedPage = await browser.newPage();
  await redirectedPage.goto(pathToFileURL(redirectFile).href, { waitUntil: "commit" });
  await redirectedPage.getByRole("heading", { name: "Up to date" }).waitFor();
  await redirectedPage.close();
});

test("tokenless, rebound and cross-origin requests are refused", async () => {
  const authorized = { Authorization: `Bearer ${await readToken()}` };
  const foreignHost = { Host: `example.invalid:${new URL(page.url()).port}` };
  assert.equal(await requestStatusCode("GET", "/api/v1/status", authorized), 200);
  assert.equal(await requestStatusCode("GET", "/", foreignHost), 403);
  assert.equal(await requestStatusCode("GET", "/%2e%2e/simplelogger.properties", {}), 404);
  assert.equal(await requestStatusCode("POST", "/api/v1/login-link", {}), 403);
  assert.equal(await requestStatusCode("POST", "/api/v1/login?code=", {}), 400);
  for (const headers of [
    {},
    { ...authorized, ...foreignHost },
    { ...authorized, Origin: "null" },
    { ...authorized, Origin: "http://127.0.0.1:1" },
    { ...authorized, "Sec-Fetch-Site": "same-site" },
  ]) {
    assert.equal(await requestStatusCode("POST", "/api/v1/pause", headers), 403);
  }
  assert.equal(JSON.parse(runOnDevice("d000", "status", "--json")).is_paused, false);
});

test("another site can neither call the API nor frame the page, even with the token", async (t) => {
  const origin = new URL(page.url()).origin;
  const site = http.createServer((_, response) =>
    response.setHeader("Content-Type", "text/html").end(`<iframe src="${origin}/"></iframe>`),
  );
  t.after(() => site.close());
  await once(site.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (site.address());
  const sitePage = await browser.newPage();
  await sitePage.goto(`http://127.0.0.1:${port}/`);
  const outcomes = await sitePage.evaluate(
    async ({ url, token }) => {
      const results = await Promise.allSettled([
        fetch(url, { method: "POST", headers: { Authorization: `Bearer ${token}` } }),
        fetch(url, { method: "POST", mode: "no-cors" }),
      ]);
      return results.map((result) => result.status);
    },
    { url: `${origin}/api/v1/pause`, token: await readToken() },
  );
  assert.deepEqual(outcomes, ["rejected", "rejected"]);
  assert.ok(sitePage.frames().every((frame) => !frame.url().startsWith(origin)));
  assert.equal(JSON.parse(runOnDevice("d000", "status", "--json")).is_paused, false);
  await sitePage.close();
});

test("a change is shown as queued while paused, and as saved after resuming", async () => {
  await page.getByRole("button", { name: "Pause syncing" }).click();
  await page.getByRole("heading", { name: "Syncing is paused" }).waitFor();
  writeFile("d000", "notat.txt", "draft");
  await page.getByText("Waiting to be saved (1)").click();
  await page.getByRole("row", { name: "notat.txt Waiting until syncing resumes" }).waitFor();
  assert.equal(await page.locator("main .notice").count(), 0);
  await saveScreenshot("paused");
  await page.getByRole("button", { name: "Resume syncing" }).click();
  await page.getByText("Recently saved from this computer (1)").click();
  await page.getByRole("row", { name: "notat.txt Saved" }).waitFor();
});

test("a document that is open on another device is listed", async () => {
  writeFile("d001", "Møtereferat.odt", "minutes");
  writeFile("d001", ".~lock.Møtereferat.odt#", "lock");
  await page.getByRole("row", { name: "Møtereferat.odt d001" }).waitFor();
});

test("a warning names the file and its cause", async () => {
  fs.symlinkSync("../../Bibliotek", getPath("d000", "Bibliotek"));
  await page
    .getByRole("row", { name: /Bibliotek .*link/ })
    .first()
    .waitFor();
  await page.getByText("Warnings (1)").waitFor();
  await page.getByRole("heading", { name: "Some files need attention" }).waitFor();
});

test("a daemon that hangs is reported until it answers again", async () => {
  const daemonFile = path.join(cluster, "devices", "d000", "run", "daemon.json");
  const processId = JSON.parse(fs.readFileSync(daemonFile, "utf8")).process_id;
  process.kill(processId, "SIGSTOP");
  try {
    await page.getByText("Flette does not answer").waitFor();
    assert.equal(await page.getByText("Up to date").count(), 0);
  } finally {
    process.kill(processId, "SIGCONT");
  }
  await page.getByText("Warnings (1)").waitFor();
});

test("withheld files are explained and can be published", async () => {
  // A real one needs a truncated history, which the simulated scenarios cover.
  await page.route("**/status?", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.folders.Maler, {
      blocked_count: 1,
      blocked: [{ path: "Brev 2019.ott", reason: "", kind: "WITHHELD" }],
    });
    await route.fulfill({ json });
  });
  await page.getByRole("row", { name: "Brev 2019.ott Withheld" }).waitFor();
  await saveScreenshot("warnings");
  await page.route("**/withheld?folder=Maler", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, paths: ["Brev 2019.ott", "Lønn"] } });
  });
  const response = page.waitForResponse(/withheld\/publish\?folder=Maler&digest=/);
  await page.getByRole("button", { name: "Publish withheld files" }).click();
  const dialog = page.getByRole("dialog");
  await dialog.getByRole("row", { name: "Lønn" }).waitFor();
  await dialog.getByRole("button", { name: "Publish 2 items" }).click();
  assert.equal((await response).status(), 200);
  await page.unrouteAll({ behavior: "wait" });
});

test("one click resolves a conflict on every device", async () => {
  createConflicts("Skole/Plan 1. etasje.dwg", "Skole/Snitt A-A.dwg");
  await page.getByText("2 files with conflicting versions").waitFor();
  await saveScreenshot("overview");
  await clickLink("Review");
  const cards = page.locator("section");
  await cards.first().waitFor();
  await saveScreenshot("conflicts");
  await cards.filter({ hasText: "Plan" }).getByRole("button", { name: "from d001" }).click();
  await page.getByText("Kept", { exact: true }).waitFor();
  await saveScreenshot("resolved");
  await cards.filter({ hasText: "Snitt" }).getByRole("button", { name: "from d000" }).click();
  await page.getByText("Kept", { exact: true }).nth(1).waitFor();
  syncDevices();
  for (const device of DEVICES) {
    assert.equal(fs.readdirSync(getPath(device, "Skole")).length, 2);
    assert.equal(readFile(device, "Skole/Plan 1. etasje.dwg"), "d001");
    assert.equal(readFile(device, "Skole/Snitt A-A.dwg"), "d000");
  }
});

test("a choice among outdated versions is refused", async () => {
  createConflicts("fasade.dwg");
  await page.getByRole("link", { name: "fasade.dwg" }).waitFor();
  writeFile("d001", "fasade.dwg", "edited after the page was shown");
  syncDevices();
  await page.getByRole("button", { name: "from d000" }).click();
  await page.getByText("have changed; choose again").waitFor();
  await saveScreenshot("updated-conflict");
  await page.getByText("31 bytes").waitFor();
  await page.getByRole("button", { name: "from d001" }).click();
  await page.getByText("Kept", { exact: true }).waitFor();
  syncDevices();
  assert.equal(readFile("d000", "fasade.dwg"), "edited after the page was shown");
});

test("Keep after saving a merged file shows the updated card, and keeps the merge", async () => {
  createConflicts("snitt.dwg");
  await page.getByRole("link", { name: "snitt.dwg" }).waitFor();
  writeFile("d000", "snitt.dwg", "d000 and d001");
  runOnDevice("d000", "wait", "--until", "acknowledged");
  await page.getByRole("button", { name: "from d000" }).click();
  await page.getByText("13 bytes").waitFor();
  await page.getByRole("button", { name: "from d000" }).click();
  await page.getByText("Kept", { exact: true }).waitFor();
  syncDevices();
  assert.equal(readFile("d001", "snitt.dwg"), "d000 and d001");
});

test("an earlier version is restored from a file's history", async () => {
  for (const content of ["first", "second version"]) {
    writeFile("d001", "Skole/Romprogram.xlsx", content);
    syncDevices();
  }
  await openTab("Files");
  await clickLink(FOLDER);
  await page.getByRole("link", { name: "Skole" }).waitFor();
  await saveScreenshot("files");
  await clickLink("Skole");
  await clickLink("Plan 1. etasje.dwg");
  await page.getByRole("row", { name: /d001 kept or restored by d000 .* Current/ }).waitFor();
  await clickLink("Skole");
  await clickLink("Romprogram.xlsx");
  await page.getByRole("row", { name: "5 bytes" }).getByRole("button", { name: "Restore" }).click();
  await page.getByRole("row", { name: "5 bytes Current" }).waitFor();
  await page.getByRole("row", { name: /d001 kept or restored by d000 .* Current/ }).waitFor();
  await saveScreenshot("history");
  syncDevices();
  DEVICES.forEach((device) => assert.equal(readFile(device, "Skole/Romprogram.xlsx"), "first"));
});

test("an open history follows a new version, and names a pause", async () => {
  writeFile("d001", "Skole/Romprogram.xlsx", "the third");
  await page.getByRole("row", { name: "9 bytes Current" }).waitFor();
  assert.equal(await page.getByText("Current", { exact: true }).count(), 1);
  await page.getByRole("button", { name: "Pause syncing" }).click();
  await page.getByText("Syncing is paused; resume it").waitFor();
  await page.getByRole("button", { name: "Resume syncing" }).click();
  await page.getByRole("row", { name: "9 bytes Current" }).waitFor();
});

test("a link that is opened in a new tab is logged in", async () => {
  const opened = page.context().waitForEvent("page");
  await page.getByRole("link", { name: "Skole" }).click({ button: "middle" });
  const tab = await opened;
  await tab.getByRole("link", { name: "Romprogram.xlsx" }).waitFor();
  await tab.close();
});

test("a deleted file is found in its directory's recent changes and restored", async () => {
  fs.rmSync(getPath("d001", "notat.txt"));
  syncDevices();
  await clickLink(FOLDER);
  await page.getByText("Recent changes and deleted files").click();
  await page
    .getByRole("row", { name: "notat.txt d000" })
    .getByRole("button", { name: "Restore" })
    .click();
  await page.getByText("notat.txt: restored 1 item").waitFor();
  syncDevices();
  assert.equal(readFile("d001", "notat.txt"), "draft");
});

test("a directory is restored to a time that is typed in", async () => {
  writeFile("d000", "Skole/Anbud.pdf", "tender");
  const localTime = await markLocalTime();
  writeFile("d001", "Skole/Anbud.pdf", "overwritten");
  syncDevices();
  await clickLink("Skole");
  await page.getByRole("heading", { name: "Skole" }).waitFor();
  await page.getByText("Restore to an earlier time").click();
  await page.getByLabel("Time").fill("2099-01-01T12:00");
  await page.getByRole("button", { name: "Restore directory" }).click();
  await page.getByText("That time is in the future").waitFor();
  await page.getByRole("button", { name: "Close" }).last().click();
  await page.getByLabel("Time").fill(localTime);
  await page.getByLabel("Also revert changed files").check();
  await page.getByRole("button", { name: "Restore directory" }).click();
  await page.getByRole("dialog").getByRole("row", { name: "Skole/Anbud.pdf Restored" }).waitFor();
  await saveScreenshot("restore-preview");
  assert.equal(readFile("d000", "Skole/Anbud.pdf"), "overwritten");
  await page.getByRole("button", { name: "Restore 1 item" }).click();
  await page.getByText("Skole: restored 1 item").waitFor();
  syncDevices();
  assert.equal(readFile("d001", "Skole/Anbud.pdf"), "tender");
});

test("a confirmed restore leaves what has changed since its preview", async () => {
  ["a", "b", "c"].forEach((name) => writeFile("d001", `Forslag/${name}.dwg`, "approved"));
  const localTime = await markLocalTime();
  runOnDevice("d001", "milestone", "create", `${FOLDER}/Forslag`, "Godkjent", "--keep", "1y");
  const openTimeDialog = async () => {
    await openDirectory("Forslag");
    await page.getByText("Restore to an earlier time").click();
    await page.getByLabel("Time").fill(localTime);
    await page.getByLabel("Also revert changed files").check();
    await page.getByRole("button", { name: "Restore directory" }).click();
  };
  const openMilestoneDialog = async () => {
    await openTab("Milestones");
    await clickLink("Godkjent");
    await page.getByRole("button", { name: "Restore all" }).click();
  };
  for (const openDialog of [openTimeDialog, openMilestoneDialog]) {
    ["b", "c"].forEach((name) => writeFile("d001", `Forslag/${name}.dwg`, "approved"));
    writeFile("d001", "Forslag/a.dwg", "overwritten");
    syncDevices();
    await openDialog();
    const button = page.getByRole("button", { name: "Restore 1 item" });
    await button.waitFor();
    writeFile("d001", "Forslag/b.dwg", "later work");
    fs.rmSync(getPath("d001", "Forslag/c.dwg"));
    syncDevices();
    await button.click();
    await closeMessage("Forslag/b.dwg: it has changed since the preview");
    assert.equal(readFile("d000", "Forslag/a.dwg"), "approved");
    assert.equal(readFile("d000", "Forslag/b.dwg"), "later work");
    assert.ok(!fs.existsSync(getPath("d000", "Forslag/c.dwg")));
    syncDevices();
  }
  // Without this gap, the delete of c.dwg would be part of the next test's mass delete.
  await setTimeout(10_000);
  await openTab("Files");
});

test("a mass delete is undone, and a large directory is listed in pages", async () => {
  const names = Array.from({ length: 150 }, (_, index) => `Foto/${100 + index}.jpg`);
  names.forEach((name) => writeFile("d000", name, name));
  syncDevices();
  fs.rmSync(getPath("d001", "Foto"), { recursive: true });
  syncDevices();
  await openTab("Overview");
  await page.getByText("d001 deleted 150 files").waitFor();
  await saveScreenshot("mass-delete");
  const undoButton = page.getByRole("button", { name: "Undo delete" });
  await undoButton.click();
  await page.getByLabel("101.jpg").uncheck();
  await saveScreenshot("undo");
  await page.getByRole("button", { name: "Restore 149 files" }).waitFor();
  await page.getByLabel("101.jpg").check();
  await page.getByRole("button", { name: "Restore 150 files" }).click();
  await page.getByText("Foto: restored 151 items").waitFor();
  await undoButton.waitFor({ state: "detached" });
  syncDevices();
  names.forEach((name) => assert.equal(readFile("d001", name), name));
  await waitUntil(() => !runOnDevice("d001", "status").includes("deleted"));

  await clickLink(FOLDER);
  await clickLink("Foto");
  await page.getByRole("link", { name: "199.jpg" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 100);
  await clickLink("Next page");
  await page.getByRole("link", { name: "200.jpg" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 50);
});

test("a mass delete is in the status and the metrics until it is dismissed", async () => {
  writeFile("d001", "Skole/Gammel SØKNAD.pdf", "application");
  writeFile("d001", "Skole/Ny søknad.pdf", "application 2");
  syncDevices();
  fs.rmSync(getPath("d000", "Skole/Gammel SØKNAD.pdf"));
  runOnDevice("d001", "pause");
  fs.rmSync(getPath("d001", "Foto/100.jpg"));
  // This gap makes the first delete a separate action.
  await setTimeout(10_000);
  fs.rmSync(getPath("d001", "Foto"), { recursive: true });
  runOnDevice("d001", "resume");
  syncDevices();
  assert.match(runOnDevice("d000", "status"), /d001 deleted 149 files in Prosjekter\/Foto/);
  assert.match(runOnDevice("d000", "metrics"), /mass_deleted_files\{folder="Prosjekter"\} 149/);
  await openTab("Overview");
  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.getByText("deleted 149 files").waitFor({ state: "detached" });
  assert.doesNotMatch(runOnDevice("d000", "status"), /deleted/);
});

test("an undo leaves out a file that was deleted 10 s earlier", async () => {
  const otherPage = await browser.newPage();
  otherPage.setDefaultTimeout(TIMEOUT_SECONDS * 1000);
  await otherPage.goto(runOnDevice("d001", "ui", "--no-browser").trim());
  await otherPage.getByRole("button", { name: "Undo delete" }).click();
  await otherPage.getByRole("button", { name: "Restore 149 files" }).click();
  await otherPage.getByText("Foto: restored 150 items").waitFor();
  await otherPage.close();
  assert.equal(fs.readdirSync(getPath("d001", "Foto")).length, 149);
  assert.ok(!fs.existsSync(getPath("d001", "Foto/100.jpg")));
});

test("an undo is refused if its notice has grown since the dialog opened", async () => {
  // This gap separates the deletes from those of the earlier tests.
  await setTimeout(31_000);
  const directories = ["Utkast/x", "Utkast/y", "Skisser"];
  for (const directory of directories) {
    Array.from({ length: 60 }, (_, index) => `${directory}/${index}.dwg`).forEach((name) =>
      writeFile("d001", name, name),
    );
  }
  syncDevices();
  await openTab("Overview");
  // Both deletes are made at once, and the page sees only the first until its dialog is open.
  await page.route("**/status?", async (route) => {
    const json = await (await route.fetch()).json();
    json.mass_deletes.forEach((/** @type {object} */ notice) =>
      Object.assign(notice, { directory: "Utkast", delete_count: 120 }),
    );
    await route.fulfill({ json });
  });
  await page.route("**/mass-deletes/preview?*", (route) =>
    route.fulfill({
      json: {
        file_count: 120,
        unselected_paths: [],
        trees: ["x", "y"].map((name) => ({ name, is_directory: true, file_count: 60 })),
      },
    }),
  );
  ["Utkast", "Skisser"].forEach((name) => fs.rmSync(getPath("d001", name), { recursive: true }));
  syncDevices();
  await page.getByRole("button", { name: "Undo delete" }).click();
  await page.getByLabel("y", { exact: true }).uncheck();
  await page.getByRole("button", { name: "Restore 60 files" }).click();
  await page.getByText("more files were deleted meanwhile").waitFor();
  assert.ok(!fs.existsSync(getPath("d000", "Utkast")));
  await page.unrouteAll({ behavior: "wait" });
  await page.getByRole("main").getByRole("button", { name: "Dismiss" }).click();
  await page.getByRole("button", { name: "Undo delete" }).waitFor({ state: "detached" });
});

test("a search finds existing and deleted files, and leads to a restore", async () => {
  await openTab("Files");
  await page.getByLabel("Search in all folders").fill("pdf søk");
  await page.keyboard.press("Enter");
  await page.getByLabel("Existing files").getByText("Skole/Ny søknad.pdf").waitFor();
  const deletedLink = page.getByLabel("Deleted files").getByText("Skole/Gammel SØKNAD.pdf");
  await deletedLink.waitFor();
  await saveScreenshot("search");
  await deletedLink.click();
  await page.getByRole("button", { name: "Restore" }).click();
  await page.getByText("SØKNAD.pdf: restored 1 item").waitFor();
  assert.equal(readFile("d000", "Skole/Gammel SØKNAD.pdf"), "application");
});

test("a directory shows its size, and its syncing is turned off and on", async () => {
  writeFile("d001", "Arkiv/2019/plan.dwg", "x".repeat(3000));
  writeFile("d001", "Arkiv/liste.txt", "x".repeat(500));
  ["Bygg 10", "bygg 9", "Bygg 11/plan.dwg"].forEach((name) => writeFile("d001", name, name));
  syncDevices();
  await clickLink(FOLDER);
  await page.getByRole("row", { name: "Arkiv 3.5 kB" }).waitFor();
  const names = await page.getByRole("link", { name: "Bygg" }).allTextContents();
  assert.deepEqual(names, ["Bygg 11", "bygg 9", "Bygg 10"]);
  await page.getByLabel("Sync Arkiv").uncheck();
  await page.getByRole("row", { name: "Arkiv Not on this computer" }).waitFor();
  await saveScreenshot("selection");
  assert.ok(!fs.existsSync(getPath("d000", "Arkiv")));
  await page.getByLabel("Sync Arkiv").check();
  await page.getByRole("row", { name: "Arkiv 3.5 kB" }).waitFor();
  syncDevices();
  DEVICES.forEach((device) => assert.equal(readFile(device, "Arkiv/liste.txt").length, 500));
});

test("an undo offers to sync a directory that is turned off, and counts what remains", async () => {
  // Another folder keeps these deletes apart from the earlier ones.
  const getTemplates = (/** @type {string} */ device) => getPath(device, "../Maler/Gamle");
  for (let index = 0; index < 240; index++) {
    writeFile("d001", `../Maler/Gamle/${index % 2 === 0 ? "x" : "y"}/${index}.dwt`, "template");
  }
  syncDevices();
  runOnDevice("d000", "folder", "selection", "add", "Maler", "--exclude=Gamle", "--exclude=Borte");
  syncDevices();
  fs.rmSync(getTemplates("d001"), { recursive: true });
  syncDevices();
  await openTab("Overview");
  await page.getByRole("button", { name: "Undo delete" }).click();
  await page.getByText("Gamle is not synced to this computer").waitFor();
  await saveScreenshot("undo-unselected");
  assert.equal(await page.getByRole("button", { name: "Restore" }).count(), 0);
  await page.getByRole("button", { name: "Sync here" }).click();
  await page.getByLabel("y", { exact: true }).uncheck();
  await page.getByRole("button", { name: "Restore 120 files" }).click();
  await page.getByText("Gamle: restored 122 items").waitFor();
  await waitUntil(() => runOnDevice("d001", "status").includes("of which 120 are still deleted"));
  await page.getByText("turned off for Gamle").waitFor({ state: "detached" });
  runOnDevice("d000", "folder", "selection", "add", "Maler", "--include=Gamle");
  await page.getByRole("button", { name: "Remove this setting" }).click();
  await page.getByText("turned off for Borte").waitFor({ state: "detached" });
  assert.doesNotMatch(runOnDevice("d000", "folder", "selection", "list", "Maler"), /Borte/);
  runOnDevice("d000", "folder", "selection", "clear", "Maler");
  await clickLink(FOLDER);
});

test("a conflict in an excluded directory is resolved by the page and by a command", async () => {
  runOnDevice("d000", "folder", "selection", "add", FOLDER, "--exclude", "Arkiv");
  await page.getByRole("row", { name: "Arkiv Not on this computer" }).waitFor();
  createConflicts("Arkiv/a.dwg", "Arkiv/b.dwg");
  await page.getByRole("row", { name: "Arkiv Not on this computer" }).waitFor();
  await openTab("Conflicts");
  await page.getByRole("button", { name: "from d001" }).first().click();
  await page.getByText("Kept", { exact: true }).waitFor();
  runOnDevice("d000", "resolve", `${FOLDER}/Arkiv/b.dwg`, "--keep", "b.dwg");
  await page.getByRole("button", { name: "from d001" }).click();
  await page.getByText("This conflict is already resolved").waitFor();
  await saveScreenshot("excluded-conflict");
  syncDevices();
  assert.deepEqual(fs.readdirSync(getPath("d001", "Arkiv")).toSorted(), [
    "2019",
    "a.dwg",
    "b.dwg",
    "liste.txt",
  ]);
  assert.equal(readFile("d001", "Arkiv/a.dwg"), "d001");
  assert.equal(readFile("d001", "Arkiv/b.dwg"), "d000");
  assert.ok(!fs.existsSync(getPath("d000", "Arkiv")));
});

test("a conflict that a colleague renames is shown at its new path", async () => {
  createConflicts("Skisse.dwg");
  await openTab("Conflicts");
  const keepButton = page.getByRole("button", { name: "from d001" });
  await keepButton.waitFor();
  fs.renameSync(getPath("d001", "Skisse.dwg"), getPath("d001", "Utkast.dwg"));
  syncDevices();
  await page.getByText("The list has changed").waitFor();
  await keepButton.click();
  await page.getByText("The file was renamed; choose again").waitFor();
  await keepButton.click();
  await page.getByText("Kept", { exact: true }).waitFor();
  syncDevices();
  DEVICES.forEach((device) => assert.equal(readFile(device, "Utkast.dwg"), "d001"));
});

test("a large transfer shows its progress, rate and time left", async () => {
  const configFile = path.join(cluster, "devices", "d000", "device.conf");
  const config = fs.readFileSync(configFile, "utf8");
  await openTab("Overview");
  fs.writeFileSync(configFile, `${config}\ndownload_limit = 10 Mbit/s\nupload_limit = 10 Mbit/s\n`);
  runOnDevice("d000", "reload");
  fs.writeFileSync(getPath("d001", "Skole/Modell.rvt"), randomBytes(60_000_000));
  await page.getByText(/Downloading .* of 60 MB · .*B\/s · .* left/).waitFor();
  assert.match(runOnDevice("d000", "status"), /Modell.rvt: .* of 57.2 MiB, .*\/s, .* left/);
  fs.writeFileSync(getPath("d000", "Skole/Skann.e57"), randomBytes(30_000_000));
  await page.getByText(/Uploading .* of 30 MB · .*B\/s · .* left/).waitFor();
  await saveScreenshot("transfer");
  fs.writeFileSync(configFile, config);
  runOnDevice("d000", "reload");
  syncDevices();
});

test("names like markup or commands stay text in the page and in the terminal", async () => {
  const plainNames = ["<img src=x onerror=alert(1)>.txt", "$(echo x) `id` ; a&b=c #%.txt"];
  const shownNames = [...plainNames, "photo\\u202egpj.exe"];
  createConflicts(...plainNames, "photo\u202egpj.exe");
  const output = runOnDevice("d000", "conflicts").split("\n");
  shownNames.forEach((name) => assert.ok(output.includes(`${FOLDER}/${name}`), name));

  for (const name of shownNames) {
    await openTab("Conflicts");
    await clickLink(`${FOLDER}/${name}`);
    await page.getByRole("heading", { name, exact: true }).waitFor();
    await page.getByRole("row", { name: "d001" }).getByText(name, { exact: true }).waitFor();
    await clickLink(FOLDER);
    await page
      .getByRole("row", { name: /Conflict/ })
      .getByText(name, { exact: true })
      .waitFor();
    assert.equal(await page.locator("main img").count(), 0);
  }
  await openTab("Conflicts");
  for (const name of shownNames) {
    const card = page.locator("section").filter({ hasText: `${FOLDER}/${name}` });
    await card.getByRole("button", { name: "from d001" }).click();
    await card.getByText("Kept", { exact: true }).waitFor();
  }
  syncDevices();
  plainNames.forEach((name) => assert.equal(readFile("d000", name), "d001"));
});

test("the activity has one row per import, wraps long paths, and is filtered and paged", async () => {
  const longPath = `Bad/${"Fasade".repeat(30)}.dwg`;
  writeFile("d001", "Bad/Plan.dwg", "plan");
  const since = await markLocalTime();
  writeFile("d000", longPath, "facade");
  fs.renameSync(getPath("d001", "Bad/Plan.dwg"), getPath("d001", "Bad/A101.dwg"));
  for (let number = 100; number < 320; number++) {
    writeFile("d001", `Befaring/IMG-${number}.jpg`, `photo ${number}`);
  }
  syncDevices();
  await openTab("Activity");
  await page.getByLabel("Folder").selectOption(FOLDER);
  await filterActivity({ Since: since });
  await page.getByRole("row", { name: "Befaring Added 220 files" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 3);
  assert.ok(await page.evaluate("document.querySelector('table').clientWidth < innerWidth"));
  await saveScreenshot("activity");

  for (const [filter, expectedRow] of /** @type {const} */ ([
    [{ Device: "d000" }, "Fasade.dwg Created"],
    [{ Device: "", Search: "plan*.DWG" }, "Bad/A101.dwg was Bad/Plan.dwg Renamed"],
    [{ Search: "", Directory: "Befaring/" }, "Added 220 files"],
  ])) {
    await filterActivity(filter);
    await page.getByRole("row", { name: expectedRow }).waitFor();
    assert.equal(await page.locator("tbody tr").count(), 1);
  }

  await clickLink("List files");
  const names = new Set();
  for (const rowCount of [100, 100, 20]) {
    await page.getByRole("button", { name: "Download" }).first().waitFor();
    const table = await page.getByRole("table").elementHandle();
    (await page.getByRole("link", { name: "IMG-" }).allTextContents()).forEach((name) =>
      names.add(name),
    );
    if (rowCount === 100) {
      await clickLink("Next page");
      await table?.waitForElementState("hidden");
    }
  }
  assert.equal(names.size, 220);
  await filterActivity({ Device: "d999" });
  await page.locator("main .notice.error").getByText("d999").waitFor();
});

test("the changes command pages the same listing", () => {
  const commandLine = ["changes", `${FOLDER}/Befaring`, "--since", "1h"];
  assert.match(runOnDevice("d000", ...commandLine), /d001 +imported +Befaring\/ +\(220 files/);
  const readPage = (/** @type {string[]} */ ...options) =>
    JSON.parse(
      runOnDevice(
        "d000",
        ...commandLine,
        "--expand",
        "--search=IMG-1",
        "--limit=60",
        "--json",
        ...options,
      ),
    );
  const first = readPage();
  const second = readPage("--after", first.next_cursor);
  assert.equal(first.changes[0].action, "created");
  assert.deepEqual([first.changes.length, second.changes.length], [60, 40]);
  assert.equal(second.next_cursor, undefined);
});

test("a search and a directory's history have further pages", async () => {
  await openTab("Files");
  await page.getByLabel("Search in all folders").fill("img-*.jpg");
  await page.keyboard.press("Enter");
  const matches = page.getByLabel("Existing files");
  const names = new Set();
  for (const hasNextPage of [true, true, false]) {
    const table = await matches.getByRole("table").elementHandle();
    (await matches.getByRole("link").allTextContents()).forEach((name) => names.add(name));
    if (hasNextPage) {
      await matches.getByRole("button", { name: "Next page" }).click();
      await table?.waitForElementState("hidden");
    }
  }
  assert.equal(names.size, 220);

  await openTab("Files");
  await clickLink(FOLDER);
  await clickLink("Befaring");
  await page.getByRole("heading", { name: "Befaring" }).waitFor();
  await page.getByText("Recent changes and deleted files").click();
  const history = page.locator("details[open]");
  for (let pageIndex = 0; pageIndex < 2; pageIndex++) {
    const table = await history.getByRole("table").elementHandle();
    await history.getByRole("button", { name: "Next page" }).click();
    await table?.waitForElementState("hidden");
  }
  assert.equal(await history.locator("tbody tr").count(), 21);
  assert.equal(await history.getByRole("button", { name: "Next page" }).count(), 0);
});

test("one device is undone after a preview, and a colleague's work stays", async () => {
  const since = await markLocalTime();
  writeFile("d001", "Bad/A101.dwg", "scrambled");
  writeFile("d001", "Bad/ransom.txt", "pay");
  writeFile("d000", "Bad/A102.dwg", "good");
  syncDevices();
  await clickLink("Activity here");
  await filterActivity({ Since: since, Device: "d001", Directory: "" });
  await page.getByRole("button", { name: "Undo this device" }).click();
  await page.getByRole("dialog").getByRole("row", { name: "Bad/ransom.txt Removed" }).waitFor();
  await saveScreenshot("device-undo");
  assert.equal(readFile("d000", "Bad/A101.dwg"), "scrambled");
  await page.getByRole("button", { name: "Undo 2 changes" }).click();
  await page.getByText("Undid 2 changes of d001").waitFor();
  syncDevices();
  assert.equal(readFile("d001", "Bad/A101.dwg"), "plan");
  assert.equal(readFile("d001", "Bad/A102.dwg"), "good");
  assert.ok(!fs.existsSync(getPath("d001", "Bad/ransom.txt")));
});

test("a replaced version is downloaded as an attachment, and a link is not followed", async () => {
  await clickLink("Bad/A101.dwg");
  const button = page
    .getByRole("row", { name: "9 bytes" })
    .getByRole("button", { name: "Download" });
  const response = page.waitForResponse("**/download?*");
  assert.deepEqual(await downloadFile(button), ["A101.dwg", "scrambled"]);
  const headers = (await response).headers();
  assert.equal(headers["content-type"], "application/octet-stream");
  assert.equal(headers["content-disposition"], "attachment");
  assert.equal(await requestStatusCode("GET", (await response).url(), {}), 403);

  fs.symlinkSync(getPath("d000", "Bad/A101.dwg"), getPath("d001", "Bad/link"));
  syncDevices();
  const [{ version }] = JSON.parse(
    runOnDevice("d000", "history", `${FOLDER}/Bad/link`, "--json"),
  ).versions;
  const target = `/api/v1/download?${new URLSearchParams({ folder: FOLDER, path: "Bad/link", version })}`;
  assert.equal(
    await requestStatusCode("GET", target, { Authorization: `Bearer ${await readToken()}` }),
    400,
  );
  fs.rmSync(getPath("d001", "Bad/link"));
  await waitUntil(
    () => fs.readdirSync(path.join(cluster, "devices/d000/run/downloads")).length === 0,
  );
});

/** Opens the preview of the undo of d001. @param {string} since */
async function previewDeviceUndo(since) {
  syncDevices();
  await openTab("Files");
  await clickLink(FOLDER);
  await clickLink("Activity here");
  await filterActivity({ Since: since, Device: "d001", Directory: "" });
  await page.getByRole("button", { name: "Undo this device" }).click();
  await page.getByRole("dialog").waitFor();
}

test("a confirmed undo leaves what the device has done since its preview", async () => {
  ["a", "b"].forEach((name) => writeFile("d000", `Angre/${name}.dwg`, "approved"));
  const since = await markLocalTime();
  writeFile("d001", "Angre/a.dwg", "scrambled");
  await previewDeviceUndo(since);
  ["b", "c"].forEach((name) => writeFile("d001", `Angre/${name}.dwg`, "later work"));
  syncDevices();
  await page.getByRole("button", { name: "Undo 1 change" }).click();
  await page.getByText("Undid 1 change of d001").waitFor();
  assert.equal(readFile("d000", "Angre/a.dwg"), "approved");
  ["b", "c"].forEach((name) => assert.equal(readFile("d000", `Angre/${name}.dwg`), "later work"));
});

test("an undo's preview offers to resolve a conflict, and skips an open document", async () => {
  ["a", "b"].forEach((name) => writeFile("d000", `Delt/${name}.dwg`, "approved"));
  const since = await markLocalTime();
  writeFile("d001", "Delt/b.dwg", "scrambled");
  createConflicts("Delt/a.dwg");
  writeFile("d000", "Delt/b.dwl", "lock");
  await previewDeviceUndo(since);
  await page.getByRole("row", { name: "Delt/b.dwg Skipped: the file is open" }).waitFor();
  await page.getByRole("button", { name: "Undo 1 change" }).click();
  await closeMessage("saved concurrently by d000");
  fs.rmSync(getPath("d000", "Delt/b.dwl"));
  syncDevices();
  assert.equal(readFile("d001", "Delt/a.dwg"), "d000");
});

test("conflicting images and texts are shown side by side, and markup stays text", async () => {
  const markup = (/** @type {string} */ device) => `<svg onload="alert(1)">\n${device}</svg>`;
  DEVICES.forEach((device) => runOnDevice(device, "pause"));
  for (const [index, device] of DEVICES.entries()) {
    writeFile(device, "Bad/logo.svg", markup(device));
    const clip = { x: 0, y: 0, width: 200 + index, height: 100 };
    await page.screenshot({ path: getPath(device, "Bad/view.png"), clip });
  }
  DEVICES.forEach((device) => runOnDevice(device, "resume"));
  syncDevices();
  await openTab("Conflicts");
  for (const name of ["logo.svg", "view.png"]) {
    await page.locator(".card", { hasText: name }).getByRole("button", { name: "Compare" }).click();
    await page.locator(".card", { hasText: name }).locator(".preview").nth(1).waitFor();
  }
  assert.deepEqual((await page.locator("pre").allTextContents()).sort(), DEVICES.map(markup));
  await page.getByRole("img", { name: "200 × 100" }).waitFor();
  await page.getByRole("img", { name: "201 × 100" }).waitFor();
  await saveScreenshot("compare");
  runOnDevice("d000", "resolve", `${FOLDER}/Bad`, "--keep-device", "d000");
});

/** Opens a directory of the folder's root. @param {string} name */
async function openDirectory(name) {
  await openTab("Files");
  await clickLink(FOLDER);
  await clickLink(name);
  await page.getByRole("heading", { name }).waitFor();
}

/** @param {string} directory @param {string} text */
async function searchDirectory(directory, text) {
  await openDirectory(directory);
  await page.getByLabel(`Search in ${directory}`).fill(text);
  await page.keyboard.press("Enter");
}

/** Waits for a warning or an error, and closes it. @param {string} text */
async function closeMessage(text) {
  await page.locator("#messages > *", { hasText: text }).getByRole("button").last().click();
}

/** Returns the link texts of this page and the next. @param {import("playwright-core").Locator} list @param {() => void} changeFiles */
async function readTwoPages(list, changeFiles) {
  const table = await list.getByRole("table").elementHandle();
  const names = await list.getByRole("link").allTextContents();
  changeFiles();
  syncDevices();
  await list.getByRole("button", { name: "Next page" }).click();
  await table?.waitForElementState("hidden");
  return [...names, ...(await list.getByRole("link").allTextContents())];
}

test("pages have each row once while files change, and a delete is undone after a rename", async () => {
  const names = Array.from({ length: 130 }, (_, index) => `ark-${100 + index}.dwg`);
  [...names, "blir.txt"].forEach((name) => writeFile("d001", `Hefte/${name}`, name));
  syncDevices();
  await openDirectory("Hefte");
  await page.getByText("Recent changes and deleted files").click();
  const changes = await readTwoPages(page.locator("details[open]"), () =>
    names.slice(0, 20).forEach((name) => writeFile("d001", `Hefte/ny-${name}.bak`, "new")),
  );
  assert.deepEqual(changes.filter((name) => name.startsWith("ark-")).sort(), names);

  await searchDirectory("Hefte", "ark-*.dwg");
  const matches = await readTwoPages(page.getByLabel("Existing files"), () =>
    names.slice(0, 10).forEach((name) => fs.rmSync(getPath("d001", `Hefte/${name}`))),
  );
  assert.deepEqual(
    matches.map((match) => path.basename(match)),
    names,
  );

  names.slice(10).forEach((name) => fs.rmSync(getPath("d001", `Hefte/${name}`)));
  syncDevices();
  fs.renameSync(getPath("d001", "Hefte"), getPath("d001", "Perm"));
  syncDevices();
  await searchDirectory("Perm", "ark-229");
  await page.getByLabel("Deleted files").getByText("Perm/ark-229.dwg").waitFor();
  await openTab("Overview");
  await page
    .locator(".notice", { hasText: "Hefte" })
    .getByRole("button", { name: "Undo delete" })
    .click();
  await page.getByRole("button", { name: /Restore 1[23]0 files/ }).click();
  await page.getByText(/Hefte: restored 1[23]0 items/).waitFor();
  assert.equal(readFile("d000", "Perm/ark-229.dwg"), "ark-229.dwg");
  assert.ok(!fs.existsSync(getPath("d000", "Hefte")));
  await searchDirectory("Perm", "ark-229");
  await page.getByLabel("Deleted files").getByText("No matches.").waitFor();
});

test("a renamed file is found by its former name, and no restore duplicates it", async () => {
  writeFile("d001", "Navn/site.jpeg", "photo");
  writeFile("d001", "Navn/ukjent.unknown", "data");
  for (const content of ["first", "second version"]) {
    writeFile("d001", "Navn/x.txt", content);
    syncDevices();
  }
  await openDirectory("Navn");
  await page.getByRole("button", { name: "Open ukjent.unknown" }).click();
  await closeMessage("xdg-open exited with code 3");
  await page.getByText("Recent changes and deleted files").click();
  const button = page
    .locator("details[open]")
    .getByRole("row", { name: /x.txt .* 5 bytes/ })
    .getByRole("button", { name: "Restore" });
  await button.waitFor();
  fs.renameSync(getPath("d001", "Navn/x.txt"), getPath("d001", "Navn/y.txt"));
  fs.renameSync(getPath("d001", "Navn/site.jpeg"), getPath("d001", "Navn/site.jpg"));
  const since = await markLocalTime();
  await button.click();
  await closeMessage("it was moved to 'Navn/y.txt' and changed");
  assert.ok(!fs.existsSync(getPath("d000", "Navn/x.txt")));

  await clickLink("Activity here");
  await filterActivity({ Since: since, Search: "site.jpeg" });
  await page.getByText("No matching changes.").waitFor();
  await clickLink("Include the 7 days before");
  await page.getByRole("row", { name: "Navn/site.jpg was Navn/site.jpeg" }).waitFor();
});

test("an offline rename that extends the stem is found, although it arrived after Since", async () => {
  writeFile("d001", "Borte/A301.dwg", "plan");
  syncDevices();
  runOnDevice("d001", "pause");
  fs.renameSync(getPath("d001", "Borte/A301.dwg"), getPath("d001", "Borte/A301.rev2.dwg"));
  await setTimeout(3000);
  const since = await awaitNextSecond();
  runOnDevice("d001", "resume");
  syncDevices();
  await openDirectory("Borte");
  await clickLink("Activity here");
  await filterActivity({ Since: since, Search: "A301.dwg" });
  await page.getByText("No matching changes.").waitFor();
  await clickLink("Include the 7 days before");
  await page.getByRole("row", { name: "Borte/A301.rev2.dwg was Borte/A301.dwg" }).waitFor();
});

test("many conflicts are compared at once, and an emptied page leads to the first", async () => {
  createConflicts(...Array.from({ length: 101 }, (_, index) => `Strid/${100 + index}.txt`));
  await openTab("Conflicts");
  await page.getByRole("link", { name: "Next page" }).waitFor();
  await page
    .getByRole("button", { name: "Compare" })
    .evaluateAll((buttons) =>
      buttons.slice(0, 8).forEach((button) => button.dispatchEvent(new Event("click"))),
    );
  await page.locator(".preview").nth(15).or(page.getByText("No preview")).first().waitFor();
  assert.equal(await page.getByText("No preview").count(), 0);

  await clickLink("Next page");
  await page.getByRole("link", { name: "Strid/200.txt" }).waitFor();
  runOnDevice("d000", "resolve", `${FOLDER}/Strid/200.txt`, "--keep-device", "d000");
  syncDevices();
  await page.reload();
  await page.getByRole("link", { name: "Strid/100.txt" }).waitFor();
  runOnDevice("d000", "resolve", `${FOLDER}/Strid`, "--keep-device", "d000");
  syncDevices();
});

test("a colleague's claim is shown, and one's own is made and released", async () => {
  const file = `${FOLDER}/Bad/A101.dwg`;
  runOnDevice("d001", "claim", file, "--for", "3d", "--note", "<b>site visit</b>");
  await openTab("Overview");
  await page
    .getByRole("row", { name: /Bad\/A101.dwg Claimed by d001 .*: <b>site visit/ })
    .waitFor();
  await clickLink("Bad/A101.dwg");
  await clickLink("Bad");
  await page.getByRole("row", { name: "A101.dwg Claimed by d001" }).waitFor();
  await clickLink("A101.dwg");
  await page.getByRole("button", { name: "Claim…" }).click();
  await page.getByLabel("Note").fill("revision B");
  await page.getByRole("button", { name: "Claim file" }).click();
  await page.getByText(/Claimed by this computer .*: revision B/).waitFor();
  await saveScreenshot("claims");
  await waitUntil(() => runOnDevice("d001", "status").includes("revision B"));
  await page.getByRole("button", { name: "Release" }).click();
  await waitUntil(() => !runOnDevice("d001", "status").includes("revision B"));
  runOnDevice("d001", "release", file);
  await page.getByText("Claimed by").first().waitFor({ state: "detached" });
  assert.doesNotMatch(runOnDevice("d000", "changes", FOLDER), /claims/);
});

test("a deleted directory returns below its renamed parent", async () => {
  for (let number = 100; number < 210; number++) {
    writeFile("d001", `Etappe/Ark/${number}.dwg`, `sheet ${number}`);
  }
  syncDevices();
  // This gap separates the deletes from those of the earlier tests.
  await setTimeout(6000);
  fs.rmSync(getPath("d001", "Etappe/Ark"), { recursive: true });
  syncDevices();
  fs.renameSync(getPath("d001", "Etappe"), getPath("d001", "Trinn"));
  syncDevices();
  await openTab("Overview");
  await page
    .locator(".notice", { hasText: "Ark" })
    .getByRole("button", { name: "Undo delete" })
    .click();
  await page.getByRole("button", { name: "Restore 110 files" }).click();
  await page.getByText("Ark: restored 111 items").waitFor();
  assert.equal(readFile("d000", "Trinn/Ark/209.dwg"), "sheet 209");
  assert.ok(!fs.existsSync(getPath("d000", "Etappe")));
});

test("files on demand are opened, pinned and freed", async () => {
  runOnDevice("d000", "folder", "on-demand", FOLDER);
  await openTab("Files");
  await clickLink(FOLDER);
  await page.getByRole("button", { name: "Free Befaring" }).click();
  await page.getByText("Freed 220 files").waitFor();
  assert.ok(!fs.existsSync(getPath("d000", "Befaring/IMG-100.jpg")));

  await clickLink("Befaring");
  await page.getByRole("button", { name: "Open IMG-100.jpg" }).click();
  await waitUntil(
    () => fs.existsSync(OPENED_FILE) && fs.readFileSync(OPENED_FILE, "utf8") === "photo 100",
  );
  await page.getByRole("button", { name: "Free IMG-100.jpg" }).waitFor();
  await saveScreenshot("on-demand");
  assert.deepEqual(fs.readdirSync(getPath("d000", "Befaring")), ["IMG-100.jpg"]);

  runOnDevice("d000", "pause");
  await page.getByRole("button", { name: "Pin Befaring" }).click();
  await page.getByText("Befaring is pinned, but not ready yet.").waitFor();
  await page.reload();
  await page.getByText(/^Pinned: /).waitFor();
  assert.deepEqual(fs.readdirSync(getPath("d000", "Befaring")), ["IMG-100.jpg"]);
  assert.equal(await page.getByText(/all files here are kept|ready for offline use/).count(), 0);
  runOnDevice("d000", "resume");
  await page.getByRole("button", { name: "Free Befaring" }).click();

  await page.getByRole("button", { name: "Pin Befaring" }).click();
  await page.getByText("Befaring is ready for offline use: 220 files").waitFor();
  assert.equal(readFile("d000", "Befaring/IMG-319.jpg"), "photo 319");
  await page.getByRole("row", { name: /IMG-101.jpg .* Pinned/ }).waitFor();
  await page
    .getByText("Pinned: files here stay on this computer once they are downloaded")
    .waitFor();
  runOnDevice("d000", "folder", "on-demand", FOLDER, "--off");
  syncDevices();
  assert.equal(readFile("d001", "Befaring/IMG-319.jpg"), "photo 319");
});

test("the grid's picture shows a drained server", async () => {
  runAdmin("drain", "3");
  await openTab("Servers");
  await page
    .getByRole("listitem")
    .filter({ hasText: /Server 3.*Drained/ })
    .waitFor();
  runAdmin("drain", "3", "--cancel");
  await openTab("Overview");
});

test("the grid's picture shows a stopped server", async () => {
  await openTab("Servers");
  await page.getByRole("heading", { name: "if 7 more" }).waitFor();
  stopServer("s004");
  await page.getByRole("heading", { name: "if 6 more" }).waitFor();
  await page
    .getByRole("listitem")
    .filter({ hasText: /Server 4.*Offline/ })
    .waitFor();
  await page.getByText("Saving stops if one more fails").waitFor();
  assert.equal(await page.locator(".shares .ok").count(), 0);
  assert.match(runOnDevice("d000", "status"), /saving stops if one more server fails/);
  await saveScreenshot("servers");
});

test("with too few servers, Servers and a restore say that changes are local", async () => {
  stopServer("s005");
  await page.getByText("New changes are only on this computer").waitFor();
  await page.locator(".shares .warning").first().waitFor();
  await saveScreenshot("too-few-servers");
  await openTab("Files");
  for (const name of [FOLDER, "Skole", "Romprogram.xlsx"]) {
    await clickLink(name);
  }
  await page
    .getByRole("row", { name: "14 bytes" })
    .getByRole("button", { name: "Restore" })
    .click();
  await page.getByText("The change is only on this computer").waitFor();
  await page.getByText("The newest change is only on this computer").waitFor();
  assert.equal(await page.getByText("Current", { exact: true }).count(), 0);
  await saveScreenshot("local-restore");
  runFlette("cluster", "up", cluster);
  await page.getByRole("row", { name: "14 bytes Current" }).waitFor();
  await page.getByRole("button", { name: "Close" }).last().click();
});

test("a milestone is listed, paged and restored to a directory and to the folder", async () => {
  for (let number = 100; number <= 300; number++) {
    writeFile("d001", `Innsendt/A-${number}.dwg`, `sheet ${number}`);
  }
  syncDevices();
  runOnDevice(
    "d001",
    "milestone",
    "create",
    `${FOLDER}/Innsendt`,
    "<b>Søknad</b>",
    "--keep",
    "10y",
  );
  writeFile("d001", "Innsendt/A-300.dwg", "revised");
  syncDevices();
  await openTab("Milestones");
  await page.getByText("201 files").waitFor();
  await saveScreenshot("milestones");
  await clickLink("<b>Søknad</b>");
  await clickLink("Next page");
  const button = page.getByRole("row", { name: "A-300.dwg" }).getByRole("button");
  await button.waitFor();
  assert.equal(await page.getByRole("link", { name: "Next page" }).count(), 0);
  await saveScreenshot("milestone");

  await page.getByLabel("Copy to directory").fill(cluster);
  await button.click();
  await page.getByText("A-300.dwg: restored 1 item").waitFor();
  assert.equal(fs.readFileSync(path.join(cluster, "A-300.dwg"), "utf8"), "sheet 300");
  assert.equal(readFile("d000", "Innsendt/A-300.dwg"), "revised");

  await page.getByLabel("Copy to directory").fill("");
  await page.getByRole("button", { name: "Restore all" }).click();
  await page.getByRole("button", { name: "Restore 1 item" }).waitFor();
  writeFile("d001", "Innsendt/A-100.dwg", "saved after the preview");
  syncDevices();
  await page.getByRole("button", { name: "Restore 1 item" }).click();
  await page.getByText("Innsendt: restored 1 item").waitFor();
  syncDevices();
  assert.equal(readFile("d001", "Innsendt/A-300.dwg"), "sheet 300");
  assert.equal(readFile("d001", "Innsendt/A-100.dwg"), "saved after the preview");
});

test("an edit in a read-only folder needs attention and is not shown as syncing", async () => {
  runAdmin("share", FOLDER, "d000", "--read-only");
  await openTab("Overview");
  writeFile("d000", "skisse.txt", "sketch");
  await page.getByText("has read-only access").waitFor();
  await page.getByText("Waiting to be saved (1)").waitFor();
  await page.getByRole("heading", { name: "Some files need attention" }).waitFor();
});

test("a stopped daemon is reported instead of its last state", async () => {
  runAdmin("unshare", "Maler", "d000");
  await page.getByText("folder 'Maler' is not shared").waitFor();
  runFlette("cluster", "down", cluster);
  await page.getByRole("heading", { name: "Flette has stopped" }).waitFor();
});

test("a folder that is not shared at the start does not hide the others", async () => {
  runFlette("cluster", "up", cluster);
  await page.goto(runOnDevice("d000", "ui", "--no-browser").trim());
  await page.getByText("Waiting to be saved (1)").waitFor();
  await page.getByText("folder 'Maler' is not shared").waitFor();
  assert.equal(await page.locator("main .notice.error").count(), 0);
});

test("a folder that is left disappears from the open overview", async () => {
  const heading = page.getByRole("heading", { name: FOLDER });
  await heading.waitFor();
  await page.route("**/status?", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, folders: {} } });
  });
  await heading.waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "wait" });
});
