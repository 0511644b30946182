// Keeps what each version holds apart from the caller's array. Edits from a changed base would store a wrong value.

import type { Bytes } from "./bytes.js";

/** A value with its version, as `get`, `put` and `save` give it. */
export interface Saved {
  readonly version: string;
  readonly value: Bytes;
}

/** By the caller's array. */
const originals = new WeakMap<Bytes, Saved>();

export function saved(version: string, stored: Bytes): Saved {
  const value = stored.slice();
  originals.set(value, { version, value: stored });
  return { version, value };
}

export function storedIn(base: Saved): Bytes {
  const original = originals.get(base.value);
  if (!original || original.version !== base.version) throw new TypeError("a base must come from get, put or save");
  return original.value;
}
