// LangChain's vector store, with its default settings. ApplicationsIT starts the cluster and runs this file.
import assert from "node:assert/strict";
import { env } from "node:process";
import { after, before, test } from "node:test";
import { OpenSearchVectorStore } from "@langchain/community/vectorstores/opensearch";
import { Client } from "@opensearch-project/opensearch";

const words = ["oak", "pine", "linen", "wool", "desk", "chair", "shirt"];
const embed = (text) => words.map((word) => Number(text.includes(word)));
const embeddings = { embedDocuments: async (texts) => texts.map(embed), embedQuery: async (text) => embed(text) };

const texts = ["oak desk", "oak chair", "pine desk and chair", "linen shirt", "wool shirt"];
const metadata = texts.map((_, n) => ({ seller: n % 2 ? "North Pine" : "Acme", price: 10 * (n + 1) }));
const client = new Client({ node: env.SLUICE_URL });
const shown = (documents) => documents.map((document) => document.pageContent);
let store;

before(async () => {
  store = await OpenSearchVectorStore.fromTexts(texts, metadata, embeddings, { client, indexName: "langchain" });
});

after(async () => {
  await store.deleteIfExists();
  assert.equal(await store.doesIndexExist(), false);
  await client.close();
});

test("finds the nearest texts, with their scores and metadata", async () => {
  const [[first, firstScore], [second, secondScore], ...rest] = await store.similaritySearchWithScore("oak desk", 2);
  assert.deepEqual([first.pageContent, first.metadata, firstScore], ["oak desk", metadata[0], 1]);
  assert.deepEqual([second.pageContent, secondScore.toFixed(4), rest], ["oak chair", "0.3333", []]);
});

test("filters by metadata", async () => {
  const search = async (filter) => shown(await store.similaritySearch("oak desk", 5, filter));
  assert.deepEqual(await search({ seller: "North Pine" }), ["oak chair", "linen shirt"]);
  assert.deepEqual(await search({ seller: ["Acme"], price: { gte: 20 } }), ["pine desk and chair", "wool shirt"]);
  assert.deepEqual(await search({ price: { exists: false } }), []);
});

test("serves as a retriever of an existing index", async () => {
  const existing = await OpenSearchVectorStore.fromExistingIndex(embeddings, { client, indexName: "langchain" });
  assert.deepEqual(shown(await existing.asRetriever(1).invoke("something in linen")), ["linen shirt"]);
});

test("replaces a text by its id, in another space", async () => {
  const vectorSearchOptions = { spaceType: "cosinesimil", engine: "faiss", numberOfShards: 1 };
  const other = new OpenSearchVectorStore(embeddings, { client, indexName: "langchain-cosine", vectorSearchOptions });
  for (const text of ["oak desk", "oak chair"])
    await other.addVectors([embed(text)], [{ pageContent: text, metadata: {} }], { ids: ["one"] });
  const found = await other.similaritySearchWithScore("oak desk", 5);
  assert.deepEqual(
    found.map(([document, score]) => [document.id, document.pageContent, score]),
    [["one", "oak chair", 0.75]],
  );
  await other.deleteIfExists();
});
