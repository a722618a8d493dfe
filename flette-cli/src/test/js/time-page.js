// Prints the time from a navigation to the first rows of each view, for PageBenchmark.
// Usage: node time-page.js LOGIN_LINK FOLDER DIRECTORY

import { launchBrowser, TIMEOUT_SECONDS } from "./browser.js";

const LOAD_COUNT = 7;

const [link = "", folder = "", path = ""] = process.argv.slice(2);
const selectorsByView = {
  overview: "section.card .notice",
  conflicts: "section.card .version",
  files: "tbody tr",
};
const browser = await launchBrowser();
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_SECONDS * 1000);
  await page.goto(link);
  await page.locator(selectorsByView.overview).first().waitFor();
  for (const [view, selector] of Object.entries(selectorsByView)) {
    const millis = [];
    for (let index = 0; index < LOAD_COUNT; index++) {
      // A new query makes the browser load the whole page again.
      const url = new URL(`/?${view}${index}#${new URLSearchParams({ view, folder, path })}`, link);
      const startMillis = performance.now();
      await page.goto(url.href, { waitUntil: "commit" });
      await page.locator(selector).first().waitFor();
      millis.push(Math.round(performance.now() - startMillis));
    }
    console.log(`page ${view}: ${millis.toSorted((left, right) => left - right).join(", ")} ms`);
  }
} finally {
  await browser.close();
}
