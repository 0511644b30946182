import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { test } from "node:test";
import { Client, ConditionFailed, Refused, toText } from "../src/index.js";
import { startCluster, startProxy } from "./cluster.js";

const { endpoints } = await startCluster(14100);
const client = new Client({ endpoint: endpoints });
const textOf = async (key: string) => toText((await client.get(key))!.value);

test("awkward keys, text and attributes come back as they were", async () => {
  for (const key of ["odd/../a", "odd/./a//", "odd/%2F?#+ é日本\0"]) {
    const [text, attributes] = [`\uFEFF${key}\r\n`, { "a b": "+&=é" }];
    const { version } = await client.put(key, text, { contentType: "text/plain", attributes });
    const { value, modified, ...got } = (await client.get(key))!;
    assert.deepEqual(got, { version, size: value.length, contentType: "text/plain", attributes });
    assert.equal(toText(value), text);
    assert.ok(Math.abs(Date.now() - modified.getTime()) < 60_000);
    assert.equal((await client.head(key))?.size, value.length);
    assert.equal((await client.scan(key).toArray())[0]?.key, key);
    await client.delete(key);
    assert.deepEqual([await client.get(key), await client.head(key)], [undefined, undefined]);
  }
  await assert.rejects(client.get(".."), TypeError);
  await assert.rejects(client.put("k".repeat(2000), ""), { status: 400, code: "bad_key" });
});

test("a failed condition names the current version, and a batch's key", async () => {
  const first = await client.put("guarded", "1", { ifAbsent: true });
  const { version: current } = await client.save("guarded", first, "2");
  await assert.rejects(client.put("guarded", "3", { ifAbsent: true }), { name: "ConditionFailed", current });
  await assert.rejects(client.save("guarded", first, "3"), { current });
  await assert.rejects(client.delete("guarded", { ifVersion: first.version }), ConditionFailed);
  const operations = [
    { put: "beside", value: "" },
    { check: "guarded", ifVersion: first.version },
  ];
  await assert.rejects(client.batch(operations), { current, key: "guarded" });
  assert.deepEqual([await textOf("guarded"), await client.get("beside")], ["2", undefined]);
});

test("what is no value, key or base is refused, and a base that is changed in place is saved", async () => {
  const base = await client.put("typed", "text");
  for (const wrong of [new Blob(["other"]), undefined, 5, new Uint16Array(1)] as never[]) {
    await assert.rejects(client.put("typed", wrong), TypeError);
    await assert.rejects(client.batch([{ put: "typed", value: wrong }]), TypeError);
    await assert.rejects(client.put(wrong, "other"), TypeError);
  }
  await assert.rejects(client.save("typed", { ...base, value: new Uint8Array(4) }, "other"), TypeError);
  await assert.rejects(client.save("typed", (await client.head("typed")) as never, "other"), TypeError);
  base.value[0] = "n".charCodeAt(0);
  await client.save("typed", { ...base }, base.value);
  assert.equal(await textOf("typed"), "next");
});

test("saves give the new value, whatever has changed", async () => {
  const phrases = [0, 1, 40, 100, 1000].map((size) => randomBytes(size)).concat(Buffer.alloc(200));
  let base = await client.put("edited", "");
  for (let round = 0; round < 300; round++) {
    let next = Buffer.from(round % 50 ? base.value : []);
    for (let edits = randomInt(6); edits > 0; edits--) {
      const at = randomInt(next.length + 1);
      next = Buffer.concat([
        next.subarray(0, at),
        phrases[randomInt(phrases.length)]!,
        next.subarray(at + randomInt(99)),
      ]);
    }
    const old = base.value;
    base = await client.save("edited", base, next);
    const values = [old, next].map((it) => Buffer.from(it).toString("hex"));
    assert.ok(next.equals((await client.get("edited"))!.value), `from and to: ${values.join(" ")}`);
  }
});

test("a save of edits that lie far apart sends little more than those", async (context) => {
  let sentBytes = 0;
  const endpoint = await startProxy(context, endpoints[0]!, [(pass, _, body) => ((sentBytes = body.length), pass())]);
  const old = randomBytes(500_000).toString("hex");
  const next = `a${old.slice(0, 300_000)}bb${old.slice(300_100, 900_000)}${old.slice(950_000)}c`;
  await new Client({ endpoint }).save("long", await client.put("long", old), next);
  assert.ok((await textOf("long")) === next && sentBytes < 100, `${sentBytes} bytes were sent`);
});

test("a batch applies every kind of operation", async () => {
  const [a, b] = await Promise.all(["a", "b", "c", "d"].map((name) => client.put(`batch/${name}`, name)));
  const versions = await client.batch([
    { save: "batch/a", base: a!, value: "a, edited" },
    { move: "batch/b", to: "batch/moved", fromVersion: b!.version, ifAbsent: true },
    { copy: "batch/c", to: "batch/copied" },
    { delete: "batch/d" },
    { put: "batch/new", value: "é\n", contentType: "text/plain" },
  ]);
  const entries = await client.scan("batch/", { values: true, attributes: true }).toArray();
  const texts = Object.fromEntries(entries.map(({ key, value }) => [key.slice(6), toText(value!)]));
  assert.deepEqual(texts, { a: "a, edited", c: "c", copied: "c", moved: "b", new: "é\n" });
  assert.deepEqual([versions[3], versions[4]], [null, entries[4]?.version]);
  assert.deepEqual(entries[4]?.attributes, { "content-type": "text/plain" });
  await assert.rejects(client.batch([{ delete: "batch/a", ifversion: "v" } as never]), Refused);
});

test("pages, folders and changes", async () => {
  for (const name of ["a", "b", "sub/c"]) await client.put(`tree/${name}`, randomBytes(200_000));
  const page = client.listFolder("tree/", { limit: 2, values: true });
  assert.equal((await page.toArray()).length, 2);
  assert.deepEqual(await client.resume(page.cursor!).toArray(), [{ prefix: "tree/sub/" }]);

  const all = client.changes("tree/");
  assert.equal((await all.toArray()).length, 3);
  const waiting = client.changes("tree/", all.point, { waitMs: 60_000 }).toArray();
  await client.delete("tree/a");
  assert.deepEqual(await waiting, [{ key: "tree/a", deleted: true }]);

  const signal = AbortSignal.timeout(200);
  await assert.rejects(client.changes("quiet/", "now", { waitMs: 60_000, signal }).toArray(), { name: "TimeoutError" });
});

test("a value whose attributes don't fit a head of Node.js can be read", async () => {
  const about = { contentType: "text/plain", attributes: { summary: "語".repeat(2000) } };
  const { version } = await client.put("described", "text", about);
  for (const found of [await client.head("described"), await client.get("described", { version })]) {
    assert.deepEqual(found, { ...found, ...about, version, size: 4 });
  }
  assert.equal(toText((await client.get("described"))!.value), "text");
});

test("a content type outside ASCII comes back as it was, after a put or a batch", async () => {
  const contentType = 'text/plain; name="résumé 日本"';
  await client.put("typed/put", "", { contentType });
  await client.batch([{ put: "typed/batch", value: "", contentType }]);
  for (const key of ["typed/put", "typed/batch"]) assert.equal((await client.get(key))!.contentType, contentType);
});
