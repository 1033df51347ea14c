// A Vendure shop with its search plugin, and its database in memory. ShopSoftwareIT starts the cluster and runs this file.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { env } from "node:process";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

env.VENDURE_DISABLE_TELEMETRY = "true";
const require = createRequire(import.meta.url);
const { bootstrap, DefaultLogger, Importer, JobQueueService, LogLevel, Populator } = require("@vendure/core");
const { ElasticsearchPlugin, createOpenSearchAdapter } = require("@vendure-community/elasticsearch-plugin");

const PATIENCE_MILLIS = 120_000;

const header =
  "name,slug,description,assets,facets,optionGroups,optionValues,sku,price,taxCategory,stockOnHand,trackInventory,variantAssets,variantFacets";
const rows = ["Linen shirt", "Wool shirt", "Oak desk"].flatMap((name, product) =>
  ["S|red", "M|red", "M|blue"].map((options, variant) => {
    const shared = variant ? ",,,,," : `${name},p${product},A fine ${name},photo.svg,brand:b${product % 2},size|colour`;
    return `${shared},${options},SKU${product}${variant},${10 + 7 * product + variant},standard,${3 * variant},true,,`;
  }),
);

const assets = new Map();
const assetStorageStrategy = {
  fileExists: async (name) => assets.has(name),
  readFileToBuffer: async (name) => assets.get(name),
  async writeFileFromBuffer(name, data) {
    assets.set(name, data);
    return name;
  },
  async writeFileFromStream(name, data) {
    return this.writeFileFromBuffer(name, await buffer(data));
  },
};

const folder = mkdtempSync(join(tmpdir(), "vendure-"));
const headers = { "content-type": "application/json" };
let shop;

async function ask(api, query) {
  const response = await globalThis.fetch(`${await shop.getUrl()}/${api}`, {
    method: "POST",
    headers,
    body: JSON.stringify({ query }),
  });
  const token = response.headers.get("vendure-auth-token");
  if (token && api === "admin-api") headers.authorization = `Bearer ${token}`;
  const { data, errors } = await response.json();
  assert.equal(errors, undefined);
  return data;
}

/** Vendure writes to the index from a queue of jobs, some time after a change. */
async function eventually(answer, expected) {
  for (const deadline = Date.now() + PATIENCE_MILLIS; ; await setTimeout(100)) {
    try {
      return assert.deepEqual(await answer(), expected);
    } catch (failure) {
      if (Date.now() > deadline) throw failure;
    }
  }
}

const eventuallyFinds = (input, fields, search) =>
  eventually(() => ask("shop-api", `{ search(input: {${input}}) { ${fields} } }`), { search });

const mutate = (mutation) => ask("admin-api", `mutation { ${mutation} }`);

/** The database has one connection, which a running job would share with the change's transaction. */
async function change(mutation) {
  await eventually(
    async () => (await ask("admin-api", "{ jobs { items { isSettled } } }")).jobs.items.every((job) => job.isSettled),
    true,
  );
  await mutate(mutation);
}

before(async () => {
  writeFileSync(join(folder, "photo.svg"), '<svg xmlns="http://www.w3.org/2000/svg" width="1" height="1"/>');
  const { protocol, hostname, port } = new globalThis.URL(env.SLUICE_URL);
  shop = await bootstrap({
    apiOptions: { hostname: "127.0.0.1", port: 0 },
    authOptions: { tokenMethod: "bearer" },
    assetOptions: {
      assetStorageStrategy,
      assetPreviewStrategy: { generatePreviewImage: async (context, type, data) => data },
    },
    dbConnectionOptions: { type: "sqljs", synchronize: true },
    importExportOptions: { importAssetsDir: folder },
    paymentOptions: { paymentMethodHandlers: [] },
    logger: new DefaultLogger({ level: LogLevel.Error }),
    plugins: [
      ElasticsearchPlugin.init({ adapter: () => createOpenSearchAdapter({ host: `${protocol}//${hostname}`, port }) }),
    ],
  });
  await shop.get(Populator).populateInitialData({
    defaultLanguage: "en",
    defaultZone: "EU",
    countries: [{ name: "France", code: "FR", zone: "EU" }],
    taxRates: [{ name: "Standard Tax", percentage: 20 }],
    shippingMethods: [],
    paymentMethods: [],
    collections: [],
  });
  const imported = await shop
    .get(Importer)
    .parseAndImport([header, ...rows].join("\n"), "en")
    .toPromise();
  assert.deepEqual(imported.errors, []);
  await mutate('login(username: "superadmin", password: "superadmin") { __typename }');
  await mutate("reindex { id }");
  await shop.get(JobQueueService).start();
});

after(async () => {
  await shop?.close();
  rmSync(folder, { recursive: true });
});

test("a word finds each variant", () => eventuallyFinds('term: "shirt"', "totalItems", { totalItems: 6 }));

test("variants are grouped by product", () =>
  eventuallyFinds('term: "shirt", groupByProduct: true, sort: {name: ASC}', "totalItems items { productName }", {
    totalItems: 2,
    items: [{ productName: "Linen shirt" }, { productName: "Wool shirt" }],
  }));

test("variants are grouped by SKU", () => eventuallyFinds("groupBySKU: true", "totalItems", { totalItems: 9 }));

test("facets count products", () =>
  eventuallyFinds("groupByProduct: true", "facetValues { count }", { facetValues: [{ count: 2 }, { count: 1 }] }));

test("prices have a range and buckets", () =>
  eventuallyFinds("", "prices { range { min max } buckets { to count } }", {
    prices: {
      range: { min: 1000, max: 2600 },
      buckets: [
        { to: 2000, count: 6 },
        { to: 3000, count: 3 },
      ],
    },
  }));

test("the cheapest in stock comes first", () =>
  eventuallyFinds("inStock: true, sort: {price: ASC}, take: 1", "items { sku }", { items: [{ sku: "SKU01" }] }));

test("a new price shows", async () => {
  await change("updateProductVariants(input: [{id: 1, price: 5}]) { id }");
  await eventuallyFinds("", "prices { range { min } }", { prices: { range: { min: 5 } } });
});

test("a script carries an image's change to every variant", async () => {
  await change("updateAsset(input: {id: 1, focalPoint: {x: 0.25, y: 0.5}}) { id }");
  await eventuallyFinds("", "items { productAsset { focalPoint { x } } }", {
    items: Array(9).fill({ productAsset: { focalPoint: { x: 0.25 } } }),
  });
});

test("a deleted product goes", async () => {
  await change("deleteProduct(id: 3) { result }");
  await eventuallyFinds("", "totalItems", { totalItems: 6 });
});
