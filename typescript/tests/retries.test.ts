import assert from "node:assert/strict";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, OutcomeUnknown, ScanBroken, Unavailable, toText } from "../src/index.js";
import { type Meddler, startCluster, startProxy } from "./cluster.js";

const cluster = await startCluster(14110);
const [first] = cluster.endpoints as [string];
const direct = new Client({ endpoint: cluster.endpoints });
const textOf = async (key: string) => toText((await direct.get(key))!.value);

/** The write is applied, someone else then writes the key, and the answer is lost. */
function overtaken(key: string, lose: (reply: Parameters<Meddler>[1]) => unknown): Meddler {
  return async (pass, reply) => {
    await buffer(await pass());
    await direct.put(key, "later");
    lose(reply);
  };
}

test("a write whose answer is lost is not applied over a later one", async (context) => {
  for (const lose of [(reply) => reply.destroy(), (reply) => reply.writeHead(502).end(), () => {}] as Parameters<
    typeof overtaken
  >[1][]) {
    const client = new Client({
      endpoint: await startProxy(
        context,
        first,
        [1, 2].map(() => overtaken("k", lose)),
      ),
    });
    await client.put("k", "earlier");
    assert.equal(await textOf("k"), "later");
  }
});

test("a save whose answer is lost succeeds, though its condition no longer holds", async (context) => {
  const endpoint = await startProxy(context, first, [overtaken("saved", (reply) => reply.destroy())]);
  await new Client({ endpoint }).save("saved", await direct.put("saved", "first"), "second");
  assert.equal(await textOf("saved"), "later");
});

test("a refusal after a lost answer, or from a gateway, doesn't say that nothing was applied", async (context) => {
  const lost = overtaken("doubted", (reply) => reply.destroy());
  const refusal = JSON.stringify({ error: "unauthorized", message: "the token has expired" });
  const expired: Meddler = (_, reply) =>
    Promise.resolve(void reply.writeHead(401, { "oncekv-cluster": "" }).end(refusal));
  for (const meddlers of [[lost, expired], [overtaken("doubted", (reply) => reply.writeHead(403).end())]]) {
    const client = new Client({ endpoint: await startProxy(context, first, meddlers) });
    await assert.rejects(client.put("doubted", "earlier"), OutcomeUnknown);
  }
});

test("a wrong clock stops no write", async (context) => {
  const now = Date.now.bind(Date);
  for (const errorMs of [3_600_000, -3_600_000]) {
    context.mock.method(Date, "now", () => now() + errorMs);
    await new Client({ endpoint: first }).put("dated", String(errorMs));
    assert.equal(await textOf("dated"), String(errorMs));
  }
});

test("a slow clock stops no first write, though no node answers at first", async (context) => {
  const [now, send] = [Date.now.bind(Date), fetch];
  context.mock.method(Date, "now", () => now() - 3_600_000);
  context.mock.method(globalThis, "fetch", send).mock.mockImplementationOnce(() => Promise.reject(new Error("down")));
  await new Client({ endpoint: first }).put("dated", "first");
  assert.equal(await textOf("dated"), "first");
});

test("a client whose endpoint leads to the other site says what to do", async (context) => {
  const client = new Client({ endpoint: first, timeoutMs: 2000 });
  await client.put("switched", "east");
  context.mock.method(globalThis, "fetch", (_: string, { method }: RequestInit) =>
    method === "PUT"
      ? Promise.reject(new Error("fetch failed"))
      : Promise.resolve(new Response("ok", { headers: { "oncekv-cluster": "west" } })),
  );
  await assert.rejects(client.put("switched", "west"), /make a new client/);
});

test("a machine that has slept past the receipt's life sends no further attempt", async (context) => {
  const now = Date.now.bind(Date);
  const sleep = overtaken(
    "slept",
    (reply) => (context.mock.method(Date, "now", () => now() + 600_000), reply.destroy()),
  );
  const endpoint = await startProxy(context, first, [sleep]);
  await assert.rejects(new Client({ endpoint, timeoutMs: 9e9 }).put("slept", "earlier"), OutcomeUnknown);
});

test("an answer that is cut short is read again if it is a value, and fails a scan", async (context) => {
  await direct.put("cut/a", "whole value");
  const cut: Meddler = async (pass, reply) => {
    const answer = await pass();
    const body = await buffer(answer);
    const kept = body.includes("\n") ? body.indexOf("\n") + 1 : 5;
    reply.writeHead(200, answer.headers).write(body.subarray(0, kept), () => setTimeout(() => reply.destroy(), 100));
  };
  const [reader, scanner] = await Promise.all([1, 2].map(() => startProxy(context, first, [cut])));
  assert.equal(toText((await new Client({ endpoint: reader! }).get("cut/a"))!.value), "whole value");
  await assert.rejects(new Client({ endpoint: scanner! }).scan("cut/").toArray(), ScanBroken);
});

test("a signal ends a read of an answer, though fetch has lost track of it", async (context) => {
  const stop = new AbortController();
  const silent = new ReadableStream({ pull: () => void setTimeout(() => stop.abort()) });
  context.mock.method(globalThis, "fetch", () =>
    Promise.resolve(new Response(silent, { headers: { "oncekv-cluster": "a" } })),
  );
  await assert.rejects(new Client({ endpoint: first }).get("k", { signal: stop.signal }), { name: "AbortError" });
});

test("an upload's last attempt is given the time that a slow link takes", async (context) => {
  const endpoint = await startProxy(context, first, [(pass) => sleep(5000).then(pass)]);
  await new Client({ endpoint, timeoutMs: 100 }).put("slow", new Uint8Array(600_000));
});

test("a long wait for changes is made in rounds", async (context) => {
  const headers = { "oncekv-cluster": "a" };
  const asked = context.mock.method(globalThis, "fetch", () =>
    Promise.resolve(new Response('{"done":true,"point":"next"}\n', { headers })),
  );
  await new Client({ endpoint: first }).changes("a/", "first", { waitMs: 110_000 }).toArray();
  assert.deepEqual(
    asked.mock.calls.map(({ arguments: [url] }) => (url as string).split("since=")[1]),
    ["first&wait=50000ms", "next&wait=50000ms", "next&wait=10000ms"],
  );
});

test("saves go on while a node is paused or dead, and requests fail once no majority is left", async () => {
  const clients = Array.from({ length: 12 }, () => new Client({ endpoint: cluster.endpoints }));
  let bases = await Promise.all(clients.map((client, at) => client.put(`many/${at}`, "")));
  for (const signal of ["SIGSTOP", "SIGCONT", "SIGKILL"] as const) {
    cluster.signal(0, signal);
    bases = await Promise.all(clients.map((client, at) => client.save(`many/${at}`, bases[at]!, signal)));
    assert.equal(await textOf("many/0"), signal);
  }
  cluster.signal(1, "SIGKILL");
  const hasty = new Client({ endpoint: cluster.endpoints, timeoutMs: 100 });
  await assert.rejects(hasty.get("many/0"), Unavailable);
  await assert.rejects(hasty.put("many/0", ""), OutcomeUnknown);
});
