// Reads an answer's body by lines and runs of bytes, and gives up on a node that has fallen silent.

import { type Bytes, join, toText } from "./bytes.js";

/** A node begins every answer within 10 s, and sends each further part as soon. */
const SILENCE_MS = 15_000;
const NEWLINE = 10;

/** Node.js may lose track of a signal that `fetch` was given, so no wait relies on that. */
export function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal!.reason as Error);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    void work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

export class Body {
  private readonly reader?: ReadableStreamDefaultReader<Uint8Array>;
  private unread: Uint8Array = new Uint8Array();

  constructor(
    response: Response,
    private readonly attempt: AbortController,
    /** The attempt's, and its caller's. */
    private readonly signal: AbortSignal,
    private readonly waitMs: number,
  ) {
    this.reader = response.body?.getReader();
  }

  async all(): Promise<Bytes> {
    const parts = [];
    while (await this.fill()) parts.push(this.take(Infinity));
    return join(parts);
  }

  async line(): Promise<string> {
    const parts = [];
    while (await this.fill()) {
      const end = this.unread.indexOf(NEWLINE);
      parts.push(this.take(end < 0 ? Infinity : end + 1));
      if (end >= 0) return toText(join(parts));
    }
    throw new Error("the answer ended early");
  }

  async bytes(count: number): Promise<Bytes> {
    const bytes = new Uint8Array(count);
    for (let at = 0; at < count;) {
      if (!(await this.fill())) throw new Error("the answer ended early");
      const part = this.take(count - at);
      bytes.set(part, at);
      at += part.length;
    }
    return bytes;
  }

  /** Closes the connection, if the answer has not ended. */
  drop(): void {
    this.attempt.abort();
  }

  private take(most: number): Uint8Array {
    const part = this.unread.subarray(0, most);
    this.unread = this.unread.subarray(part.length);
    return part;
  }

  /** False at the end. */
  private async fill(): Promise<boolean> {
    while (this.unread.length === 0) {
      if (!this.reader) return false;
      const timer = setTimeout(() => this.attempt.abort(new Error("the node fell silent")), SILENCE_MS + this.waitMs);
      const part = await unlessAborted(this.reader.read(), this.signal).finally(() => clearTimeout(timer));
      if (!part.value) return false;
      this.unread = part.value;
    }
    return true;
  }
}
