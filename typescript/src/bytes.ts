export type Bytes = Uint8Array<ArrayBuffer>;

/** Text is stored as UTF-8. */
export type Value = string | Uint8Array;

/** Always a copy, since a caller may change its array while an attempt is under way. */
export function toBytes(value: Value): Bytes {
  if (typeof value === "string") return new TextEncoder().encode(value);
  // The constructor would make an empty array of a Blob, or of `undefined`.
  if (!(value instanceof Uint8Array)) throw new TypeError("a value must be a string or a Uint8Array");
  return new Uint8Array(value);
}

/** Keeps a byte order mark, and throws a `TypeError` for what is not UTF-8. So the text gives the same bytes again. */
export function toText(bytes: Uint8Array): string {
  return new TextDecoder("utf-8", { ignoreBOM: true, fatal: true }).decode(bytes);
}

export function join(parts: Value[]): Bytes {
  const arrays = parts.map((part) => (typeof part === "string" ? toBytes(part) : part));
  const whole = new Uint8Array(arrays.reduce((sum, array) => sum + array.length, 0));
  arrays.reduce((at, array) => (whole.set(array, at), at + array.length), 0);
  return whole;
}

/** `fetch` takes each character of a header for one byte, and a node takes those for UTF-8. */
export function toHeader(text: string): string {
  return Array.from(toBytes(text), (byte) => String.fromCharCode(byte)).join("");
}

export function fromHeader(line: string): string {
  return new TextDecoder().decode(Uint8Array.from(line, (character) => character.charCodeAt(0)));
}
