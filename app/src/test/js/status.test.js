// Drives the status page in Chromium. MonitoringIT starts the cluster, with a job, a snapshot, and a replica that is cut off from the store.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { env } from "node:process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: env.PATH.split(delimiter)
    .map((folder) => join(folder, "chromium"))
    .find(existsSync),
  args: ["--disable-background-networking", "--disable-component-update", "--disable-quic", "--disable-sync"],
});
after(() => browser.close());

async function open(answer) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(env.SLUICE_URL) || problems.push(request.url()));
  if (answer) await page.route("**/_cluster/status", (route) => route.fulfill({ json: answer() }));
  await page.goto(`${env.SLUICE_URL}/_status`);
  await page.locator(".shards").first().waitFor();
  return { page, problems };
}

function cluster(name, shards) {
  const copy = (number) => ({
    node: name,
    primary: number === 0,
    state: "serving",
    reason: name,
    term: 1,
    checkpoint: 9,
    lag_millis: 0,
    proof_age_millis: 1,
    bytes: 1,
    bytes_behind: 0,
  });
  const shard = (_, number) => ({
    shard: number,
    term: 1,
    checkpoint: 9,
    merges_in_flight: 0,
    copies: [0, 1, 2, 3].map(copy),
  });
  return {
    status: "green",
    node: name,
    controller: name,
    causes: [name],
    traffic: {},
    costliest: {
      clients: [{ user: name, address: name, cores: 1 }],
      opaque_ids: [{ opaque_id: name, cores: 1 }],
      shapes: [{ shape: name, cores: 1 }],
    },
    nodes: [{ name, zone: name, answers: false, draining: false }],
    indices: [{ name, status: "green", aliases: [name], shards: Array.from({ length: shards }, shard) }],
  };
}

const figure = (page, title) => page.locator(".tiles section", { hasText: title }).locator("strong");

/** Each poll replaces the elements and their figures, and one may come between any two calls to the browser. */
const inOneDrawing = (page, read) => page.locator("body").evaluate(read);

test("a real cluster's refusing replica comes first, with its reason", async () => {
  const { page, problems } = await open();
  assert.equal(await page.locator("#health").textContent(), "yellow");
  assert.equal(
    await page.locator("#causes").innerText(),
    `The blob store cannot be reached: 1 copy refuses searches, on ${env.SLUICE_CUT_OFF}.`,
  );
  const [inTile, inTable] = await inOneDrawing(page, (body) => {
    const tile = [...body.querySelectorAll(".tiles section")].find((each) => each.textContent.includes("Worst lag"));
    return [tile.querySelector("strong").innerText, body.querySelectorAll("#worst tr")[1].cells[3].innerText];
  });
  assert.equal(inTile, inTable);
  assert.equal(await page.locator(".shards .refusing").count(), 1);
  assert.match(await page.locator("#worst tr").nth(1).innerText(), new RegExp(`${env.SLUICE_CUT_OFF}\\s+refusing`));
  assert.match(await page.locator("#shard").innerText(), /refuses searches/);
  assert.match(await page.locator("#nodes").innerText(), /cannot reach the store/);
  await page.locator("#filter").fill("no such name");
  assert.equal(await page.locator(".shards").count(), 0);
  assert.deepEqual(problems, []);
});

test("1,600 copies fit on one screen, and a click shows a shard", async () => {
  const { page, problems } = await open(() => cluster("catalog", 400));
  assert.equal(await page.locator(".shards .fresh").count(), 1600);
  const bottom = await inOneDrawing(
    page,
    (body) => [...body.querySelectorAll(".shards button")].at(-1).getBoundingClientRect().bottom,
  );
  assert.ok(bottom > 0 && bottom <= 900, `the last shard ends at ${bottom}`);
  await page.locator(".shards button").last().click();
  assert.match(await page.locator("#shard h2").innerText(), /catalog\[399]/);
  assert.deepEqual(problems, []);
});

test("rates and latencies are those of all nodes, and a restart takes nothing off them", async () => {
  let poll = 0;
  const totals = (seconds) => ({
    uptime_millis: 1000 * seconds,
    searches: {
      ...{ done: 100 * seconds, invalid: 0, rejected: 2 * seconds, failed: seconds, answered: 100 * seconds },
      answered_within_millis: { 5: 60 * seconds, 50: 98 * seconds, 300: 100 * seconds },
    },
    writes: { done: 0, invalid: 0, rejected: 0, failed: 0, answered: 0, answered_within_millis: {} },
  });
  const { page, problems } = await open(() => {
    poll++;
    return { ...cluster("a", 1), traffic: { a: totals(poll), b: totals(70 + poll), restarting: totals(1000 - poll) } };
  });
  await figure(page, "Searches a second").getByText("200").waitFor();
  assert.equal(await figure(page, "Search latency").innerText(), "≤ 300 ms");
  assert.match(await page.locator("#traffic").innerText(), /median ≤ 5 ms[^]*2.0 failed, 4.0 rejected, 0 invalid/);
  assert.equal(await figure(page, "Write latency").innerText(), "–");
  assert.deepEqual(problems, []);
});

test("a graph keeps a peak that has passed", async () => {
  const lags = [500, 7000];
  const { page, problems } = await open(() => {
    const status = cluster("a", 1);
    status.indices[0].shards[0].copies[1].lag_millis = lags.shift() ?? 0;
    return status;
  });
  await figure(page, "Worst lag").getByText("0.0 s").waitFor();
  const [caption, line] = await inOneDrawing(page, (body) => {
    const tile = [...body.querySelectorAll(".tiles section")].find((each) => each.textContent.includes("Worst lag"));
    return [tile.querySelector(".graph").innerText, tile.querySelector("path").getAttribute("d")];
  });
  assert.match(caption, /peak\s7\.0 s/);
  const heights = [...line.matchAll(/,([\d.]+)/g)].map(([, fromTop]) => Math.round(100 - fromTop));
  assert.deepEqual(heights.slice(0, 3), [7, 100, 0]);
  assert.deepEqual(problems, []);
});

test("a real cluster's job, snapshot and releases are shown", async () => {
  const { page, problems } = await open();
  await page.locator("#jobs").getByText("1 of 2").waitFor();
  assert.match(await page.locator("#jobs").innerText(), /update-by-query \[items]/);
  await page.locator("#snapshots tr", { hasText: "monday" }).getByText("success").waitFor();
  await page
    .locator("#level")
    .getByText(/^feature level \d+$/)
    .waitFor();
  assert.match(await page.locator("#nodes tr").nth(1).innerText(), new RegExp(`\\t${env.SLUICE_RELEASE}\\t`));
  assert.deepEqual(problems, []);
});

test("a list that cannot be had says so, and the rest stays current", async () => {
  const { page } = await open();
  await page.route("**/_cat/snapshots/**", (route) => route.fulfill({ status: 503 }));
  await page.reload();
  await page.locator("#snapshots").getByText("Unknown (HTTP 503)").waitFor();
  await page.locator("#jobs table").waitFor();
  assert.ok(await page.locator("#error").isHidden());
});

test("names stay text", async () => {
  const name = `"><b id="bold">&amp;</b>`;
  const { page } = await open(() => cluster(name, 1));
  assert.equal(await page.locator("#bold").count(), 0);
  assert.ok((await page.locator("#indices h2").textContent()).startsWith(name));
});

test("the page says so when its node stops answering", async () => {
  const { page } = await open();
  await page.route("**/_cluster/status", (route) => route.abort());
  await page.getByText("out of date").waitFor();
});
