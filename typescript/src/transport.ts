// Sends a request to one node after another, until one answers it.
//
// Invariant: only an answer that names the cluster counts, and once an attempt at a write has failed, only one from its
// receipt. `fetch` doesn't tell whether a request was sent, and a browser may send one twice by itself. So no refusal
// that depends on the time shows that no copy was applied: not a 429 or a 503, nor that of a token or a date.

import { Body, unlessAborted } from "./body.js";
import { type Bytes, toText } from "./bytes.js";
import { Clock, stopwatch } from "./clock.js";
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
  /** How long the answer may rest before each of its parts. A proxy may hold its head back too. */
  waitMs?: number;
  /** Any answer from a node ends it, and so does a success from anything else. */
  asksTime?: boolean;
  signal?: AbortSignal;
}

/** A receipt lasts five minutes. */
const REPEATS_FOR_MS = 240_000;
/** For an answer to begin. It doubles each time that it runs out, so a slow upload gets through in the end. */
const FIRST_PATIENCE_MS = 2000;
const SLOW_BYTES_PER_MS = 250;
/** `fetch` doesn't show that an upload moves. So the last attempt may share a link as slow as this with all others. */
const SLOWEST_BYTES_PER_MS = 25;
/** But with no more than this many times its own bytes, or a stream of other uploads would keep it waiting for good. */
const MOST_SHARING = 100;
const LONGEST_PAUSE_MS = 1000;
/** The refusals that a range keeps under the idempotency key. A test in `crates/client/src/setback.rs` reads this list. */
const VERDICTS = ["not_found", "bad_edits", "bad_digest", "too_large"];
/** Those that another attempt would get too. */
const FINAL_STATUSES = [400, 401, 403, 404, 405, 409, 410, 413, 415, 416, 422, 428, 431];
const MAKE_ANEW = "an endpoint now leads to another cluster, so if the sites have switched, make a new client";

export class Transport {
  private readonly endpoints: string[];
  private readonly timeoutMs: number;
  /** The endpoint in use. A browser asks before its first request to each URL, so it pays to stay with one. */
  private current: number;
  private cluster?: string;
  /** The last answer that named a cluster named another. */
  private hasMetOtherCluster = false;
  private isAskingCluster = false;
  private readonly clock = new Clock();
  /** The last `Authorization` that a node has refused, which is for good. */
  private refusedBearer?: string | null;
  /** The bodies of all attempts so far, and of those that have ended. */
  private readonly bodyBytes = { begun: 0, ended: 0 };

  constructor(private readonly settings: Settings) {
    this.endpoints = [settings.endpoint].flat().map((url) => new URL(url).href.replace(/\/$/, ""));
    if (this.endpoints.length === 0) throw new TypeError("give at least one endpoint");
    this.timeoutMs = Math.min(settings.timeoutMs ?? 30_000, REPEATS_FOR_MS);
    this.current = Math.floor(Math.random() * this.endpoints.length);
  }

  /** Gives what `read` makes of the first answer that succeeds. If `read` fails, so has that attempt. */
  async send<T>(call: Call, read: (headers: Headers, body: Body) => T | Promise<T>): Promise<T> {
    const isWrite = call.idempotencyKey !== undefined;
    const age = stopwatch();
    if (isWrite && !this.clock.isSet) await this.askTime(call.signal);
    let patienceMs = FIRST_PATIENCE_MS + (call.body?.length ?? 0) / SLOW_BYTES_PER_MS;
    let dateMs = Infinity;
    for (let failures = 0; ; failures++) {
      call.signal?.throwIfAborted();
      const node = this.current;
      const isInDoubt = isWrite && failures > 0;
      // No attempt has a later date than the last, so a node refuses any that might come after a receipt has gone. Both of
      // our clocks may have stood still meanwhile, as a suspended virtual machine's do.
      dateMs = Math.min(dateMs, this.clock.now() - age());
      const headers = await unlessAborted(this.headers(call, dateMs), call.signal).catch((cause: unknown) => {
        call.signal?.throwIfAborted();
        throw isInDoubt ? new OutcomeUnknown("no token could be had for another attempt", { cause }) : cause;
      });
      const wasRefused = headers.get("authorization") === this.refusedBearer;
      const attempt = new AbortController();
      const signal = call.signal ? AbortSignal.any([call.signal, attempt.signal]) : attempt.signal;
      const isLast = () => age() >= this.timeoutMs;
      const endWatch = this.watch(call, patienceMs, isLast, (waitedMs) => {
        attempt.abort(new Error(`no answer came in ${Math.round(waitedMs)} ms`));
        patienceMs *= 2;
      });
      let cause: unknown;
      let isMisdated = false;
      let isFalseSuccess = false;
      let hasClusterName = false;
      try {
        const { method, body } = call;
        // No write is ever cached. With any other mode, Chromium asks leave before each one.
        const cache = isWrite ? "force-cache" : "no-store";
        const asked = fetch(this.endpoints[node]! + call.path, {
          method,
          headers,
          body,
          signal,
          cache,
          redirect: "manual",
        });
        const response = await unlessAborted(asked, signal).finally(endWatch);
        const answer = new Body(response, attempt, signal, call.waitMs ?? 0);
        const isFromNode = this.noteCluster(response.headers);
        hasClusterName = response.headers.has("oncekv-cluster");
        isFalseSuccess = response.ok && !isFromNode;
        if (isFalseSuccess) throw new Error(`status ${response.status} came from no node of this cluster`);
        if (response.ok) return await read(response.headers, answer);
        isMisdated = response.status === 400 && response.headers.has("oncekv-now");
        cause = refusal(response, await answer.all(), isFromNode);
        if (isFromNode && response.status === 401) this.refusedBearer = headers.get("authorization");
      } catch (error) {
        call.signal?.throwIfAborted();
        attempt.abort();
        cause = error;
      }

      if (cause instanceof ConditionFailed || (cause instanceof Refused && VERDICTS.includes(cause.code))) throw cause;
      const [status, code] = cause instanceof Refused ? [cause.status, cause.code] : [0, ""];
      const isForEveryCopy = code !== "" && !isMisdated && (status !== 401 || wasRefused);
      // Only a date that was ahead can be mended.
      const isFinal = isMisdated ? dateMs < this.clock.now() : FINAL_STATUSES.includes(status);
      if (isFinal && (!isWrite || (isForEveryCopy && !isInDoubt))) throw cause;
      const hasAskedAll = failures + 1 >= this.endpoints.length;
      // Another request may have moved on already.
      if (this.current === node && !isFinal && !isMisdated) this.current = (node + 1) % this.endpoints.length;
      // A gateway that drops the cluster's name may drop the idempotency key too.
      const isHopeless =
        isFinal || status === 507 || ((isWrite || call.asksTime) && isFalseSuccess) || isLongHead(cause);
      if (isHopeless || isLast() || (call.asksTime && this.clock.isSet)) {
        const message = cause instanceof Error ? cause.message : String(cause);
        const advice = this.hasMetOtherCluster ? `; ${MAKE_ANEW}` : "";
        // A node's refusal ends by saying that nothing changed, which holds only for the copy that it got.
        throw isWrite
          ? new OutcomeUnknown(message.split("; nothing changed")[0]! + advice, { cause })
          : new Unavailable(message + advice, { cause });
      }
      if (this.cluster !== undefined && !hasClusterName && failures >= 2) this.askCluster(node);
      if (hasAskedAll) {
        const pauseMs = Math.min(LONGEST_PAUSE_MS, 20 * 2 ** failures) * Math.random();
        await new Promise((resume) => setTimeout(resume, pauseMs));
      }
    }
  }

  /** A write whose date is too old has an unknown outcome, so the first must have the cluster's. A refusal tells it too. */
  private async askTime(signal?: AbortSignal): Promise<void> {
    const call: Call = { method: "GET", path: "/v1/routes?start=0&end=0", asksTime: true, signal };
    await this.send(call, (_, body) => body.all()).catch(() => {});
  }

  /** Node.js hides a 421 behind a failure of its own. This request names no cluster, and so gets none. */
  private askCluster(node: number): void {
    if (this.isAskingCluster) return;
    this.isAskingCluster = true;
    void fetch(`${this.endpoints[node]!}/healthz`, {
      cache: "no-store",
      signal: AbortSignal.timeout(FIRST_PATIENCE_MS),
    })
      .then((response) => (this.noteCluster(response.headers), response.text()))
      .catch(() => {})
      .finally(() => (this.isAskingCluster = false));
  }

  /** Calls `giveUp` once the answer is overdue, unless the function that it gives has been called. */
  private watch(call: Call, patienceMs: number, isLast: () => boolean, giveUp: (waitedMs: number) => void): () => void {
    const [waited, size, endedBefore] = [stopwatch(), call.body?.length ?? 0, this.bodyBytes.ended];
    this.bodyBytes.begun += size;
    const look = () => {
      const sharedBytes = Math.min(this.bodyBytes.begun - endedBefore, size * MOST_SHARING);
      const moreMs = isLast() ? sharedBytes / SLOWEST_BYTES_PER_MS - waited() : 0;
      if (moreMs > 0) timer = setTimeout(look, Math.min(moreMs, patienceMs));
      else giveUp(waited());
    };
    let timer = setTimeout(look, patienceMs + (call.waitMs ?? 0));
    return () => {
      clearTimeout(timer);
      this.bodyBytes.ended += size;
    };
  }

  private async headers(call: Call, dateMs: number): Promise<Headers> {
    const { token } = this.settings;
    const bearer = typeof token === "function" ? await token() : token;
    const lines = {
      ...call.headers,
      authorization: bearer && `Bearer ${bearer.trim()}`,
      "oncekv-cluster": this.cluster,
      "idempotency-key": call.idempotencyKey,
      "oncekv-date": call.idempotencyKey && new Date(dateMs).toUTCString(),
    };
    return new Headers(Object.entries(lines).filter((line): line is [string, string] => line[1] !== undefined));
  }

  /** Whether the answer names our cluster, which is the first to be named. */
  private noteCluster(headers: Headers): boolean {
    const cluster = headers.get("oncekv-cluster");
    if (!cluster) return false;
    this.hasMetOtherCluster = (this.cluster ??= cluster) !== cluster;
    if (this.hasMetOtherCluster) return false;
    this.clock.note(headers);
    return true;
  }
}

/** Whether the error comes of an answer whose head was over the 16 KiB that Node.js takes. */
export function isLongHead(error: unknown): boolean {
  return (
    error instanceof Error &&
    (("code" in error && error.code === "UND_ERR_HEADERS_OVERFLOW") || isLongHead(error.cause))
  );
}

export function versionIn(headers: Headers): string | undefined {
  // A proxy that compresses a value changes its ETag.
  return headers.get("oncekv-version") ?? /"(.*)"/.exec(headers.get("etag") ?? "")?.[1];
}

/** Its code is empty if the answer has no node's error in it, as when it is a gateway's, or to a HEAD. */
function refusal({ status, headers }: Response, body: Bytes, isFromNode: boolean): ConditionFailed | Refused {
  const text = isFromNode && body.length > 0 ? toText(body) : "{}";
  const fields = JSON.parse(text) as { error?: string; message?: string; key?: string };
  if (fields.error === "condition_failed") return new ConditionFailed(versionIn(headers), fields.key);
  const isAbsent = status === 404 && isFromNode;
  return new Refused(status, fields.error ?? (isAbsent ? "not_found" : ""), fields.message ?? `status ${status}`);
}
