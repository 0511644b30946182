// Drives the TypeScript client, in Node.js or in a page.

import { Client, OncekvError, OutcomeUnknown, toText } from "../../../../typescript/dist/src/index.js";

const OPERATIONS = {
  put: (client, key) => client.put(key, "mine"),
  "put for an hour": (client, key) => client.put(key, "mine", { expires: "1h" }),
  create: (client, key) => client.put(key, "mine", { ifAbsent: true }),
  delete: (client, key) => client.delete(key),
  get: (client, key) => client.get(key).then((found) => (found ? toText(found.value) : "absent")),
  size: async (client, key) => String((await client.head(key)).size),
  "get and save": async (client, key) => client.save(key, await client.get(key), "mine"),
  "scan to nothing": (client, key) => client.scan(key, { end: "" }).toArray(),
  "scan nothing": (client) => client.scan(undefined).toArray(),
  "resume nothing": (client) => client.resume(undefined).toArray(),
  "batch if nothing": (client, key) => client.batch([{ delete: key, ifVersion: null }]),
  wait: async (client, key) => {
    const scan = client.scan(key);
    await scan.toArray();
    await client.changes(key, scan.point, { waitMs: 5000 }).toArray();
  },
};

export async function call(endpoint, timeoutS, operation, key) {
  const perform = OPERATIONS[operation].bind(null, new Client({ endpoint, timeoutMs: 1000 * timeoutS }), key);
  try {
    const got = await perform();
    return typeof got === "string" ? got : "ok";
  } catch (error) {
    if (!(error instanceof OncekvError || error instanceof TypeError)) throw error;
    return error instanceof OutcomeUnknown ? "unknown" : "failed";
  }
}
