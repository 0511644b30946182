import type { Body } from "./body.js";
import type { Bytes } from "./bytes.js";
import { PointGone, Refused, ScanBroken } from "./errors.js";
import type { Transport } from "./transport.js";

export type Attributes = Record<string, string>;

/** A key that has a value. */
export interface Entry {
  key: string;
  version: string;
  size: number;
  modified: Date;
  /** If the scan asked for them. */
  attributes?: Attributes;
  value?: Bytes;
}

export interface Folder {
  prefix: string;
}

export interface Deleted {
  key: string;
  deleted: true;
}

export interface PageOptions {
  /** At most this many lines. If that leaves some out, the scan ends with a `cursor`. */
  limit?: number;
  values?: boolean;
  attributes?: boolean;
  signal?: AbortSignal;
}

export interface ScanOptions extends PageOptions {
  /** From this key on, and before `end`. */
  start?: string;
  end?: string;
}

export type Query = ScanOptions & {
  prefix?: string;
  delimiter?: string;
  cursor?: string;
  since?: string;
  versions?: boolean;
  waitMs?: number;
};

type Line = { done: true; cursor?: string; point?: string } | Folder | Deleted | (Entry & { modified: string });

/** A longer wait is made in rounds, since Node.js and proxies end an answer that is silent for a minute or more. */
const ROUND_MS = 50_000;

/** Keys in order, as of one point in the commit order. Each loop over it sends the request anew. */
export class Scan<T> implements AsyncIterable<T> {
  /** Once a loop has ended: where `resume` goes on, if the limit has left something out. */
  cursor?: string;
  /** Or else the point for `changes`. */
  point?: string;

  constructor(
    private readonly transport: Transport,
    private readonly query: Query,
  ) {}

  async *[Symbol.asyncIterator](): AsyncGenerator<T> {
    [this.cursor, this.point] = [undefined, undefined];
    checkBounds(this.query);
    let { since, waitMs = 0 } = this.query;
    for (let isEmpty = true; isEmpty; since = this.point) {
      const body = await this.open({ ...this.query, since, waitMs: Math.min(waitMs, ROUND_MS) });
      try {
        for (let line; (line = await this.next(body)); isEmpty = false) yield line as T;
      } finally {
        body.drop();
      }
      if (!((waitMs -= ROUND_MS) > 0 && this.point)) return;
    }
  }

  async toArray(): Promise<T[]> {
    const all = [];
    for await (const line of this) all.push(line);
    return all;
  }

  private async open({ signal, waitMs, ...rest }: Query): Promise<Body> {
    const pairs = Object.entries({ ...rest, wait: waitMs ? `${Math.ceil(waitMs)}ms` : undefined });
    const path = `/v1/scan?${encodePairs(pairs.filter(([, it]) => it !== undefined && it !== false))}`;
    try {
      return await this.transport.send({ method: "GET", path, signal, waitMs }, (_, body) => body);
    } catch (cause) {
      if (!(cause instanceof Refused) || cause.status !== 410) throw cause;
      throw new (cause.code === "point_gone" ? PointGone : ScanBroken)(cause.message, { cause });
    }
  }

  private async next(body: Body): Promise<Entry | Folder | Deleted | undefined> {
    try {
      const line = JSON.parse(await body.line()) as Line;
      if ("done" in line) {
        [this.cursor, this.point] = [line.cursor, line.point];
        // So that the connection can be used again.
        await body.all();
        return undefined;
      }
      if (!("size" in line)) return line;
      const { key, version, size, modified, attributes } = line;
      const value = this.query.values ? (await body.bytes(size + 1)).subarray(0, size) : undefined;
      return { key, version, size, modified: new Date(modified), attributes, value };
    } catch (cause) {
      this.query.signal?.throwIfAborted();
      throw new ScanBroken("the scan broke off", { cause });
    }
  }
}

/** A node would take each of these for no bound. */
function checkBounds({ prefix, cursor, end }: Query): void {
  if (typeof prefix !== "string" && !cursor) throw new TypeError("a scan needs a prefix, and `resume` a cursor");
  if (end !== undefined && !end) throw new TypeError("the end of a scan may not be empty");
}

/** Not `URLSearchParams`, which would change a lone surrogate where this throws. */
export function encodePairs(pairs: [string, string | number | boolean | undefined][]): string {
  return pairs.map(([name, text]) => `${encodeURIComponent(name)}=${encodeURIComponent(text ?? "")}`).join("&");
}
