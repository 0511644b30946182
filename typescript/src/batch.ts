import { type Bytes, type Value, join, toBytes } from "./bytes.js";
import { editsBetween } from "./edits.js";
import { type Saved, storedIn } from "./saved.js";
import type { Attributes } from "./scan.js";

export interface Condition {
  /** Only if the key still has this version. */
  ifVersion?: string;
  /** Only if it has no value. */
  ifAbsent?: boolean;
}

export interface Metadata {
  contentType?: string;
  attributes?: Attributes;
}

/** A copy's or a move's condition is about `to`, and `fromVersion` about its source. */
export type Operation =
  | ({ put: string; value: Value } & Condition & Metadata)
  | { save: string; base: Saved; value: Value }
  | ({ delete: string } & Condition)
  | ({ check: string } & Condition)
  | ({ copy: string; to: string; fromVersion?: string } & Condition)
  | ({ move: string; to: string; fromVersion?: string } & Condition);

export function encodeBatch(operations: Operation[]): Bytes {
  return join(operations.flatMap(encode));
}

function encode(operation: Operation): Value[] {
  if ("save" in operation) {
    const { save, base, value } = operation;
    return withBytes({ edit: save, if_match: base.version }, editsBetween(storedIn(base), toBytes(value)));
  }
  // A field that the node doesn't know gets a refusal, so a misspelt condition is not dropped.
  const { ifVersion, ifAbsent, fromVersion, value, contentType, attributes, ...names } = operation as Condition &
    Metadata & { fromVersion?: string; value?: Value };
  // A node would take it for no condition.
  if (ifVersion === null || fromVersion === null) throw new TypeError("a version must be a string");
  const line = { ...names, if_match: ifVersion, if_none_match: ifAbsent ? "*" : undefined, from_match: fromVersion };
  if (!("put" in operation)) return [`${JSON.stringify(line)}\n`];
  return withBytes(
    { ...line, attributes: { ...attributes, ...(contentType && { "content-type": contentType }) } },
    value!,
  );
}

function withBytes(line: object, value: Value): Value[] {
  const bytes = toBytes(value);
  return [`${JSON.stringify({ ...line, size: bytes.length })}\n`, bytes, "\n"];
}
