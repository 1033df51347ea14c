// The official JavaScript client against a secured cluster. OfficialClientsIT starts the cluster and runs this file.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { env } from "node:process";
import { after, before, test } from "node:test";
import { Client } from "@opensearch-project/opensearch";

const index = "js-items";
const items = Array.from({ length: 250 }, (_, n) => ({
  sku: `sku/${n} é`,
  title: n % 2 ? "red wool scarf" : "blue cotton shirt",
  brand: `brand-${n % 5}`,
  price: n,
}));

function connect(password) {
  return new Client({
    nodes: env.SLUICE_URLS.split(","),
    auth: { username: "admin", password },
    ssl: { ca: readFileSync(env.SLUICE_CA) },
    compression: "gzip",
    suggestCompression: true,
  });
}

const client = connect(env.SLUICE_PASSWORD);

before(async () => {
  const properties = { sku: { type: "keyword" }, brand: { type: "keyword" }, price: { type: "integer" } };
  await client.indices.create({ index, body: { settings: { number_of_shards: 3 }, mappings: { properties } } });
  const dropped = [];
  const outcome = await client.helpers.bulk({
    datasource: [...items, { sku: "bad", price: "free" }],
    flushBytes: 4096,
    onDocument: (item) => ({ index: { _index: index, _id: item.sku } }),
    onDrop: (item) => dropped.push(item.error.type),
    refreshOnCompletion: index,
  });
  assert.equal(outcome.successful, items.length);
  assert.deepEqual(dropped, ["mapper_parsing_exception"]);
});

after(() => client.close());

test("a search finds, sorts and aggregates", async () => {
  const { body } = await client.search({
    index,
    body: {
      query: { match: { title: "scarf" } },
      sort: [{ price: "desc" }],
      size: 2,
      aggs: { brands: { terms: { field: "brand" } } },
    },
  });
  assert.equal(body.hits.total.value, 125);
  assert.deepEqual(
    body.hits.hits.map((hit) => hit._source),
    [items[249], items[247]],
  );
  assert.deepEqual(
    body.aggregations.brands.buckets.map((bucket) => bucket.doc_count),
    [25, 25, 25, 25, 25],
  );
});

test("the search helper, which adds filter_path, returns sources", async () => {
  const found = await client.helpers.search({ index, body: { query: { term: { price: 7 } } } });
  assert.deepEqual(found, [items[7]]);
});

test("the scroll helper returns every item once", async () => {
  const seen = [];
  for await (const item of client.helpers.scrollDocuments({ index, size: 40, body: { query: { match_all: {} } } })) {
    seen.push(item);
  }
  assert.deepEqual(
    seen.sort((a, b) => a.price - b.price),
    items,
  );
});

test("a document is created with its index, updated, read and deleted", async () => {
  const at = { index: "js-auto", id: "a/b ü" };
  assert.equal((await client.index({ ...at, body: { stock: 1, name: "lamp" } })).body.result, "created");
  await client.update({ ...at, body: { doc: { stock: 2 } } });
  assert.deepEqual((await client.get(at)).body._source, { stock: 2, name: "lamp" });
  await assert.rejects(client.create({ ...at, body: {} }), { statusCode: 409 });
  await client.delete(at);
  assert.equal((await client.exists(at)).body, false);
});

test("sniffing finds every node", async () => {
  const hosts = await new Promise((resolve, reject) =>
    client.transport.sniff((error, found) => (error ? reject(error) : resolve(found))),
  );
  assert.deepEqual(hosts.map((host) => host.url.origin).sort(), env.SLUICE_URLS.split(",").sort());
});

test("a wrong password is refused", async () => {
  const stranger = connect("wrong");
  await assert.rejects(stranger.count({ index }), { statusCode: 401 });
  await stranger.close();
});
