export type { Condition, Metadata, Operation } from "./batch.js";
export { type Bytes, type Value, toText } from "./bytes.js";
export { Client, type Head, type PutOptions, type ReadOptions, type WriteOptions } from "./client.js";
export * from "./errors.js";
export type { Saved } from "./saved.js";
export type { Attributes, Deleted, Entry, Folder, PageOptions, Scan, ScanOptions } from "./scan.js";
export type { Settings } from "./transport.js";
