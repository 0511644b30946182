// Finds the edits between two values, as the body of a PATCH.

import { type Bytes, join } from "./bytes.js";

/** A shorter run that both values share is not worth an edit's line, and may be missed. */
const BLOCK = 32;
const MULTIPLIER = 0x01000193;
/** What a block's first byte has been multiplied by. */
const FIRST_WEIGHT = Array.from({ length: BLOCK - 1 }).reduce<number>((it) => Math.imul(it, MULTIPLIER), 1);
/** In place of a block's place, if it has several. */
const REPEATED = -1;

/** Bytes that both values have, and where they begin in each. */
interface Run {
  old: number;
  next: number;
  length: number;
}

/** They are few and short if the change is, and never much longer than `next`. Text that has moved is sent again. */
export function editsBetween(old: Uint8Array, next: Uint8Array): Bytes {
  const head = sharedAfter(old, 0, next, 0);
  const tail = sharedBefore(old, old.length, next, next.length, Math.min(old.length, next.length) - head);
  const [oldEnd, nextEnd] = [old.length - tail, next.length - tail];
  const runs = sharedRuns(old.subarray(0, oldEnd), next.subarray(0, nextEnd), head);
  return join(
    runs.flatMap((run, at) => {
      const [oldFrom, nextFrom] = [run.old + run.length, run.next + run.length];
      const following = runs[at + 1] ?? { old: oldEnd, next: nextEnd };
      const line = `${oldFrom} ${following.old - oldFrom} ${following.next - nextFrom}\n`;
      return [line, next.subarray(nextFrom, following.next)];
    }),
  );
}

/** They ascend in both values. The first is the `head` bytes with which both begin. */
function sharedRuns(old: Uint8Array, next: Uint8Array, head: number): Run[] {
  const places = new Map<number, number>();
  for (let at = head; at + BLOCK <= old.length; at += BLOCK) {
    const hash = hashOf(old, at);
    places.set(hash, places.has(hash) ? REPEATED : at);
  }
  const runs: Run[] = [{ old: 0, next: 0, length: head }];
  for (let at = head, hash = hashOf(next, at); at + BLOCK <= next.length;) {
    const place = places.get(hash) ?? REPEATED;
    const length = place === REPEATED ? 0 : sharedAfter(old, place, next, at);
    if (length < BLOCK) {
      hash = (Math.imul(hash - Math.imul(next[at]!, FIRST_WEIGHT), MULTIPLIER) + (next[at + BLOCK] ?? 0)) | 0;
      at++;
      continue;
    }
    // A repeated phrase may have been matched far ahead, so a longer run displaces those that are in its way.
    while (runs.length > 1 && runs.at(-1)!.old > place && runs.at(-1)!.length < length) runs.pop();
    const last = runs.at(-1)!;
    const room = Math.min(place - last.old, at - last.next) - last.length;
    // With less than no room, the run begins later.
    const back = room < 0 ? room : sharedBefore(old, place, next, at, room);
    if (length + back >= BLOCK) runs.push({ old: place - back, next: at - back, length: length + back });
    hash = hashOf(next, (at += length));
  }
  return runs;
}

function hashOf(bytes: Uint8Array, at: number): number {
  return bytes.subarray(at, at + BLOCK).reduce((hash, byte) => (Math.imul(hash, MULTIPLIER) + byte) | 0, 0);
}

function sharedAfter(old: Uint8Array, oldAt: number, next: Uint8Array, nextAt: number): number {
  const most = Math.min(old.length - oldAt, next.length - nextAt);
  let run = 0;
  while (run < most && old[oldAt + run] === next[nextAt + run]) run++;
  return run;
}

function sharedBefore(old: Uint8Array, oldAt: number, next: Uint8Array, nextAt: number, most: number): number {
  let run = 0;
  while (run < most && old[oldAt - run - 1] === next[nextAt - run - 1]) run++;
  return run;
}
