// Sends a request to one node after another, until one answers it.
//
// Invariant: once an attempt at a write has failed, only an answer from its receipt says anything else of the write.
// `fetch` doesn't tell whether a request was sent, and a browser may send one twice by itself. So not even a 429 or a
// 503 shows that no copy was applied.

import { Body } from "./body.js";
import { type Bytes, toText } from "./bytes.js";
import { ConditionFailed, OutcomeUnknown, Refused, Unavailable } from "./errors.js";

export interface Settings {
  /** Any node's URL, or several of one cluster. */
  endpoint: string | string[];
  /** A bearer token, or a function that gives a current one for each attempt. */
  token?: string | (() => string | Promise<string>);
  /** After this long no new attempt begins. 30 s unless given, and at most four minutes. */
  timeoutMs?: number;
}

export interface Call {
  method: "GET" | "HEAD" | "PUT" | "PATCH" | "DELETE" | "POST";
  path: string;
  headers?: Record<string, string | undefined>;
  body?: Bytes;
  /** Every write has one. */
  idempotencyKey?: string;
  /** How long the answer may rest between its parts. */
  waitMs?: number;
  signal?: AbortSignal;
}

/** A receipt lasts five minutes. */
const REPEATS_FOR_MS = 240_000;
/** For an answer to begin. It doubles each time that it runs out, so a slow upload gets through in the end. */
const FIRST_PATIENCE_MS = 2000;
const SLOW_BYTES_PER_MS = 250;
const LONGEST_PAUSE_MS = 1000;
/** The refusals that a range keeps under the idempotency key. A test in `crates/client/src/setback.rs` reads this list. */
const VERDICTS = ["not_found", "bad_edits", "bad_digest", "too_large"];
/** Those that any copy of an attempt would get. */
const FINAL_STATUSES = [400, 401, 403, 404, 405, 409, 410, 413, 415, 416, 422, 428, 431];

export class Transport {
  private readonly endpoints: string[];
  private readonly timeoutMs: number;
  /** The endpoint in use. A browser asks before its first request to each URL, so it pays to stay with one. */
  private current: number;
  private cluster?: string;
  private clockOffsetMs = 0;

  constructor(private readonly settings: Settings) {
    this.endpoints = [settings.endpoint].flat().map((url) => new URL(url).href.replace(/\/$/, ""));
    if (this.endpoints.length === 0) throw new TypeError("give at least one endpoint");
    this.timeoutMs = Math.min(settings.timeoutMs ?? 30_000, REPEATS_FOR_MS);
    this.current = Math.floor(Math.random() * this.endpoints.length);
  }

  /** Gives what `read` makes of the first answer that succeeds. If `read` fails, so has that attempt. */
  async send<T>(call: Call, read: (headers: Headers, body: Body) => T | Promise<T>): Promise<T> {
    const age = stopwatch();
    let patienceMs = FIRST_PATIENCE_MS + (call.body?.length ?? 0) / SLOW_BYTES_PER_MS;
    let isInDoubt = false;
    for (let failures = 0; ; failures++) {
      call.signal?.throwIfAborted();
      const node = this.current;
      const headers = await this.headers(call, age).catch((cause: unknown) => {
        throw isInDoubt ? new OutcomeUnknown("no token could be had for another attempt", { cause }) : cause;
      });
      const attempt = new AbortController();
      const signal = call.signal ? AbortSignal.any([call.signal, attempt.signal]) : attempt.signal;
      const timer = setTimeout(() => {
        attempt.abort(new Error(`no answer came in ${Math.round(patienceMs)} ms`));
        patienceMs *= 2;
      }, patienceMs);
      let cause: unknown;
      let isMisdated = false;
      try {
        const { method, body } = call;
        const init = { method, headers, body, signal, cache: "no-store", redirect: "error" } as const;
        const response = await fetch(this.endpoints[node]! + call.path, init).finally(() => clearTimeout(timer));
        this.cluster ??= response.headers.get("oncekv-cluster") ?? undefined;
        const answer = new Body(response, attempt, call.waitMs ?? 0);
        if (response.ok) return await read(response.headers, answer);
        isMisdated = this.setClock(response);
        cause = refusal(response, await answer.all());
      } catch (error) {
        call.signal?.throwIfAborted();
        cause = error;
      }

      if (cause instanceof ConditionFailed || (cause instanceof Refused && VERDICTS.includes(cause.code))) throw cause;
      const status = cause instanceof Refused ? cause.status : 0;
      const isFinal = FINAL_STATUSES.includes(status) && !isMisdated;
      const isWrite = call.idempotencyKey !== undefined;
      const isFromNode = cause instanceof Refused && cause.code !== "";
      if (isFinal && (!isWrite || (isFromNode && !isInDoubt))) throw cause;
      isInDoubt ||= isWrite && !isMisdated;
      if (isFinal || status === 507 || age() >= this.timeoutMs) {
        const message = cause instanceof Error ? cause.message : String(cause);
        throw new (isWrite ? OutcomeUnknown : Unavailable)(message, { cause });
      }
      // Another request may have moved on already.
      if (this.current === node && !isMisdated) this.current = (node + 1) % this.endpoints.length;
      if (failures + 1 >= this.endpoints.length) {
        const pauseMs = Math.min(LONGEST_PAUSE_MS, 20 * 2 ** failures) * Math.random();
        await new Promise((resume) => setTimeout(resume, pauseMs));
      }
    }
  }

  private async headers(call: Call, age: () => number): Promise<Headers> {
    const { token } = this.settings;
    const bearer = typeof token === "function" ? await token() : token;
    // Every attempt has the first one's date, so a node refuses any that might come after that one's receipt has gone.
    const date = new Date(Date.now() + this.clockOffsetMs - age()).toUTCString();
    const lines = {
      ...call.headers,
      authorization: bearer && `Bearer ${bearer.trim()}`,
      "oncekv-cluster": this.cluster,
      "idempotency-key": call.idempotencyKey,
      "oncekv-date": call.idempotencyKey && date,
    };
    return new Headers(Object.entries(lines).filter((line): line is [string, string] => line[1] !== undefined));
  }

  /** Whether the attempt was refused for its date. That refusal has the cluster's time. */
  private setClock(response: Response): boolean {
    const now = response.status === 400 && response.headers.get("oncekv-now");
    if (now) this.clockOffsetMs = Date.parse(now) - Date.now();
    return Boolean(now);
  }
}

export function versionIn(headers: Headers): string | undefined {
  // A proxy that compresses an answer marks its ETag as weak.
  return /"(.*)"/.exec(headers.get("etag") ?? "")?.[1];
}

/** It goes by two clocks: the steady one may stand still while the machine sleeps, and the other can be set back. */
function stopwatch(): () => number {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

/** Its code is empty if the answer has no node's error in it, as when it is a gateway's, or to a HEAD. */
function refusal({ status, headers }: Response, body: Bytes): ConditionFailed | Refused {
  const isFromNode = headers.has("oncekv-cluster") && body.length > 0;
  const fields = (isFromNode ? JSON.parse(toText(body)) : {}) as { error?: string; message?: string; key?: string };
  if (fields.error === "condition_failed") return new ConditionFailed(versionIn(headers), fields.key);
  const isAbsent = status === 404 && headers.has("oncekv-cluster");
  return new Refused(status, fields.error ?? (isAbsent ? "not_found" : ""), fields.message ?? `status ${status}`);
}
