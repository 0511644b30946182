/** It goes by two clocks: the steady one may stand still while the machine sleeps, and the other can be set back. */
export function stopwatch(): () => number {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

/** The cluster's time, by which writes are dated. So ours may be wrong. */
export class Clock {
  private reading?: { unixMs: number; age: () => number };

  get isSet(): boolean {
    return this.reading !== undefined;
  }

  now(): number {
    return this.reading ? this.reading.unixMs + this.reading.age() : Date.now();
  }

  /** For a node's answer. Its `Date` may be a proxy's, so that counts only for want of better. */
  note(headers: Headers): void {
    const told = headers.get("oncekv-now");
    if (this.isSet && !told) return;
    this.reading = { unixMs: Date.parse(told ?? headers.get("date") ?? "") || Date.now(), age: stopwatch() };
  }
}
