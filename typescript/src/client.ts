import { type Condition, type Metadata, type Operation, encodeBatch } from "./batch.js";
import { type Value, fromHeader, toBytes, toHeader, toText } from "./bytes.js";
import { editsBetween } from "./edits.js";
import { Refused } from "./errors.js";
import { type Saved, saved, storedIn } from "./saved.js";
import {
  type Attributes,
  type Deleted,
  type Entry,
  type Folder,
  type PageOptions,
  Scan,
  type ScanOptions,
  encodePairs,
} from "./scan.js";
import { type Call, type Settings, Transport, isLongHead, versionIn } from "./transport.js";

export interface Head {
  version: string;
  size: number;
  modified: Date;
  contentType: string;
  attributes: Attributes;
}

export interface ReadOptions {
  /** A kept version, in place of the current one. */
  version?: string;
  signal?: AbortSignal;
}

export interface WriteOptions {
  /** Repeat the write with it within five minutes, even from another page, and it gets its first answer. */
  idempotencyKey?: string;
  /** A write that is aborted may still be applied. */
  signal?: AbortSignal;
}

export interface PutOptions extends WriteOptions, Condition, Metadata {
  /** Has the key deleted after this long, such as `"1h"`. */
  expires?: string;
}

/** It tries each request again when that is safe, and applies no write twice. Make one, and keep it. */
export class Client {
  private readonly transport: Transport;

  constructor(settings: Settings) {
    this.transport = new Transport(settings);
  }

  /** Gives nothing if the key has no value. */
  async get(key: string, options: ReadOptions = {}): Promise<(Head & Saved) | undefined> {
    const found = await this.read("GET", key, options);
    return found && { ...found, ...saved(found.version, found.value) };
  }

  async head(key: string, options: ReadOptions = {}): Promise<Head | undefined> {
    return this.read("HEAD", key, options);
  }

  /** Succeeds once a majority of the key's replicas has the value on disk. */
  async put(key: string, value: Value, options: PutOptions = {}): Promise<Saved> {
    const headers = {
      ...conditionOf(options),
      "content-type": options.contentType && toHeader(options.contentType),
      "oncekv-attributes": options.attributes && encodePairs(Object.entries(options.attributes)),
      "oncekv-expires": options.expires,
    };
    const body = toBytes(value);
    return saved(await this.store({ method: "PUT", path: pathOf(key), headers, body }, options), body);
  }

  /**
   * Sends only what has changed since `base`, and gives the base for the next save. The type and the attributes stay.
   * It throws `ConditionFailed` if the key has another version by now.
   */
  async save(key: string, base: Saved, value: Value, options: WriteOptions = {}): Promise<Saved> {
    const next = toBytes(value);
    const headers = { ...conditionOf({ ifVersion: base.version }), "content-type": "application/vnd.oncekv.edits" };
    const body = editsBetween(storedIn(base), next);
    return saved(await this.store({ method: "PATCH", path: pathOf(key), headers, body }, options), next);
  }

  /** Succeeds also if the key was absent. */
  async delete(key: string, options: WriteOptions & Condition = {}): Promise<void> {
    const call = write({ method: "DELETE", path: pathOf(key), headers: conditionOf(options) }, options);
    await this.transport.send(call, (_, body) => body.all());
  }

  /** Applies all at one moment, or none. Gives each one's new version, or `null` for a delete or a check. */
  async batch(operations: Operation[], options: WriteOptions = {}): Promise<(string | null)[]> {
    const call = write({ method: "POST", path: "/v1/batch", body: encodeBatch(operations) }, options);
    return this.transport.send(
      call,
      async (_, body) => (JSON.parse(toText(await body.all())) as { versions: (string | null)[] }).versions,
    );
  }

  scan(prefix: string, options: ScanOptions = {}): Scan<Entry> {
    return new Scan(this.transport, { ...options, prefix });
  }

  /** Like `scan`, with one line for each subfolder. */
  listFolder(prefix: string, options: ScanOptions = {}): Scan<Entry | Folder> {
    return new Scan(this.transport, { ...options, prefix, delimiter: "/" });
  }

  /** The next page of a scan or of changes, at the same point in time. Give its options again. */
  resume(cursor: string, options: PageOptions = {}): Scan<Entry | Folder | Deleted> {
    return new Scan(this.transport, { ...options, cursor });
  }

  /**
   * The keys that have changed since a scan's point, or all of them without one. If none has, it waits for a change for up
   * to `waitMs`. The prefix and the span must be that scan's.
   */
  changes(prefix: string, since?: string, options: ScanOptions & { waitMs?: number } = {}): Scan<Entry | Deleted> {
    return new Scan(this.transport, { ...options, prefix, since, waitMs: since ? options.waitMs : undefined });
  }

  private async read(method: "GET" | "HEAD", key: string, { version, signal }: ReadOptions) {
    const path = pathOf(key) + (version === undefined ? "" : `?${encodePairs([["version", version]])}`);
    try {
      return await this.transport.send({ method, path, signal }, async (headers, body) => {
        const value = await body.all();
        return {
          version: requiredVersion(headers),
          size: method === "GET" ? value.length : Number(headers.get("oncekv-size") ?? headers.get("content-length")),
          modified: new Date(headers.get("last-modified") ?? 0),
          contentType: fromHeader(headers.get("content-type") ?? "application/octet-stream"),
          attributes: Object.fromEntries(new URLSearchParams(headers.get("oncekv-attributes") ?? "")),
          value,
        };
      });
    } catch (error) {
      if (error instanceof Refused && error.code === "not_found") return undefined;
      const found = isLongHead(error) && (await this.readByScan(key, method === "GET", { version, signal }));
      if (found) return found;
      throw error;
    }
  }

  /** Escaped, a value's attributes may take 24 KiB of a head. A scan has them in its body. */
  private async readByScan(key: string, values: boolean, { version, signal }: ReadOptions) {
    const query = { prefix: key, end: `${key}\0`, attributes: true, versions: version !== undefined, values, signal };
    for await (const entry of new Scan<Entry>(this.transport, query)) {
      if (version !== undefined && entry.version !== version) continue;
      const { "content-type": contentType = "application/octet-stream", ...attributes } = entry.attributes ?? {};
      const { size, modified, value = new Uint8Array() } = entry;
      return { version: entry.version, size, modified, contentType, attributes, value };
    }
    return undefined;
  }

  private store(call: Call, options: WriteOptions): Promise<string> {
    return this.transport.send(write(call, options), async (headers, body) => {
      await body.all();
      return requiredVersion(headers);
    });
  }
}

function write(call: Call, { idempotencyKey, signal }: WriteOptions): Call {
  // Pages that are not served over TLS have no `randomUUID`.
  const random = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  // With that beginning, a batch leaves one receipt, and not one for each key.
  return { ...call, signal, idempotencyKey: idempotencyKey ?? `same-body-${random}` };
}

function conditionOf({ ifVersion, ifAbsent }: Condition) {
  return {
    "if-match": ifVersion === undefined ? undefined : `"${ifVersion}"`,
    "if-none-match": ifAbsent ? "*" : undefined,
  };
}

/** Slashes are escaped too, or `fetch` would resolve a key's `.` and `..` as a path's. */
function pathOf(key: string): string {
  if (typeof key !== "string" || ["", ".", ".."].includes(key)) throw new TypeError(`no URL can name the key "${key}"`);
  return `/v1/kv/${encodeURIComponent(key)}`;
}

function requiredVersion(headers: Headers): string {
  const version = versionIn(headers);
  if (version === undefined) throw new Error("the answer has no ETag");
  return version;
}
