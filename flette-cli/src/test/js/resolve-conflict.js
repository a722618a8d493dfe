// Keeps one device's version of a conflicting file by clicking through the web page.
// Usage: node resolve-conflict.js LOGIN_LINK FOLDER/PATH DEVICE

import { launchBrowser, TIMEOUT_SECONDS } from "./browser.js";

const [link = "", path = "", device = ""] = process.argv.slice(2);
const browser = await launchBrowser();
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_SECONDS * 1000);
  await page.goto(link);
  await page.getByRole("link", { name: "Review", exact: true }).click();
  const card = page.locator("section").filter({ hasText: path });
  await card.getByRole("button", { name: `from ${device}` }).click();
  await card.getByText("Kept", { exact: true }).waitFor();
} finally {
  await browser.close();
}
