// Searchkit answering InstantSearch's requests, as a storefront's server does. ApplicationsIT starts the cluster and runs this file.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { env } from "node:process";
import { after, before, test } from "node:test";
import { Client } from "@opensearch-project/opensearch";

const Searchkit = createRequire(import.meta.url)("searchkit").default;

const index = "searchkit-items";
const items = Array.from({ length: 100 }, (_, n) => ({
  title: n % 2 ? "Red wool scarf" : "Blue cotton shirt",
  description: "Made with care in a small workshop, and sent within two days. Warm wool for the winter.",
  brand: ["Acme", "Birch & Co", "North Pine", "Pinewood"][n % 4],
  price: n,
  categories: { lvl0: "Clothes", lvl1: n % 2 ? "Clothes > Scarves" : "Clothes > Shirts" },
  location: { lat: 48, lon: 2 + n / 100 },
}));

const client = new Client({ node: env.SLUICE_URL });
const searchkit = new Searchkit({
  connection: { host: env.SLUICE_URL },
  search_settings: {
    search_attributes: [{ field: "title", weight: 3 }, "brand"],
    result_attributes: ["title", "description", "brand", "price", "location"],
    highlight_attributes: ["title"],
    snippet_attributes: ["description:20"],
    facet_attributes: [
      { attribute: "brand", field: "brand.keyword", type: "string" },
      { attribute: "price", field: "price", type: "numeric" },
      { attribute: "categories.lvl0", field: "categories.lvl0.keyword", type: "string" },
      { attribute: "categories.lvl1", field: "categories.lvl1.keyword", type: "string" },
    ],
    geo_attribute: "location",
    sorting: {
      default: [
        { field: "_score", order: "desc" },
        { field: "price", order: "asc" },
      ],
      _price_desc: { field: "price", order: "desc" },
    },
  },
});

async function search(params, indexName = index) {
  const { results } = await searchkit.handleInstantSearchRequests([{ indexName, params }]);
  return results[0];
}

const prices = (result) => result.hits.map((hit) => hit.price);

before(async () => {
  const mappings = { properties: { location: { type: "geo_point" } } };
  await client.indices.create({ index, body: { settings: { number_of_shards: 1 }, mappings } });
  await client.bulk({ index, refresh: true, body: items.flatMap((item) => [{ index: {} }, item]) });
});
after(() => client.indices.delete({ index }));

test("the first page has every facet", async () => {
  const result = await search({ query: "", facets: ["*"], hitsPerPage: 3, page: 1 });
  assert.equal(result.nbHits, 100);
  assert.deepEqual(prices(result), [3, 4, 5]);
  assert.deepEqual(result.facets.brand, { Acme: 25, "Birch & Co": 25, "North Pine": 25, Pinewood: 25 });
  assert.deepEqual(result.facets_stats.price, { min: 0, max: 99, avg: 49.5, sum: 4950 });
});

test("a misspelt or unfinished word finds and highlights", async () => {
  for (const query of ["wooll", "woo"]) {
    const result = await search({ query, highlightPreTag: "<b>", highlightPostTag: "</b>" });
    assert.equal(result.nbHits, 50);
    assert.equal(result.hits[0]._highlightResult.title.value, "Red <b>wool</b> scarf");
    assert.ok(result.hits[0]._snippetResult.description.value);
  }
});

test("refinements narrow the hits and the other facets", async () => {
  const result = await search(
    {
      facets: ["brand", "categories.lvl1"],
      facetFilters: [["brand:Acme", "brand:Birch & Co"], ["categories.lvl1:Clothes > Scarves"]],
      numericFilters: ["price>=10", "price<=30"],
    },
    `${index}_price_desc`,
  );
  assert.deepEqual(prices(result), [29, 25, 21, 17, 13]);
  assert.deepEqual(result.facets["categories.lvl1"], { "Clothes > Scarves": 5 });
});

test("a facet's values can be searched", async () => {
  const { results } = await searchkit.handleInstantSearchRequests([
    { indexName: index, type: "facet", params: { facetName: "brand", facetQuery: "pine", facets: ["brand"] } },
  ]);
  assert.deepEqual(results[0].facetHits.map((hit) => hit.value).sort(), ["North Pine", "Pinewood"]);
});

test("a map finds what is near or inside it", async () => {
  assert.deepEqual(prices(await search({ aroundLatLng: "48,2", aroundRadius: 2000 })), [0, 1, 2]);
  assert.deepEqual(prices(await search({ insideBoundingBox: "49,2.125,47,2.095" })), [10, 11, 12]);
});
