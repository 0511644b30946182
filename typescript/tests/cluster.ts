// A real cluster, and a proxy that loses what it is told to. ONCEKV names the binary; the default is the debug build.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { type IncomingMessage, type ServerResponse, createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { type TestContext, after } from "node:test";

const BINARY = process.env.ONCEKV ?? "../target/debug/oncekv";

export interface Cluster {
  endpoints: string[];
  signal(node: number, signal: NodeJS.Signals): void;
}

/** It stops once the file's tests have ended. */
export async function startCluster(port: number): Promise<Cluster> {
  const folder = mkdtempSync(join(tmpdir(), "oncekv-"));
  const words = ["dev", `--dir=${folder}`, `--port=${port}`, "--set=storage.capacity=1GiB"];
  const dev = spawn(BINARY, words, { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(dev, "exit");
  after(async () => {
    dev.kill();
    await exited;
    rmSync(folder, { recursive: true });
  });
  assert.match(String(await Promise.race([once(createInterface(dev.stdout), "line"), exited])), /^ready/);
  return {
    endpoints: [0, 1, 2].map((node) => `http://127.0.0.1:${port + node}`),
    signal: (node, signal) => process.kill(Number(readFileSync(join(folder, `n${node + 1}.pid`), "utf8")), signal),
  };
}

/** `pass` gives the node's answer, which reaches the client only if it is returned. */
export type Meddler = (
  pass: () => Promise<IncomingMessage>,
  reply: ServerResponse,
  body: Buffer,
) => Promise<IncomingMessage | void>;

/** Each request but those for the time goes to the next of `meddlers`, and later ones pass. Gives its URL. */
export async function startProxy(test: TestContext, target: string, meddlers: Meddler[]): Promise<string> {
  const serve = async (asked: IncomingMessage, reply: ServerResponse) => {
    const body = await buffer(asked);
    const pass = async () => {
      const passed = request(target, { path: asked.url, method: asked.method, headers: asked.headers }).end(body);
      return ((await once(passed, "response")) as [IncomingMessage])[0];
    };
    const answer = await ((!asked.url!.startsWith("/v1/routes") && meddlers.shift()) || pass)(pass, reply, body);
    answer?.pipe(reply.writeHead(answer.statusCode!, answer.headers));
  };
  const server = createServer((asked, reply) => void serve(asked, reply)).listen(0, "127.0.0.1");
  await once(server, "listening");
  test.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
