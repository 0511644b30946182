/** Every way in which a well-formed call can fail. */
export class OncekvError extends Error {
  override name = "OncekvError";
}

/** Not applied. The status and the code are those of the HTTP API. */
export class Refused extends OncekvError {
  override name = "Refused";

  constructor(
    readonly status: number,
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** Not applied. `current` is the key's version, if it has a value. `key` says which key of a batch that is. */
export class ConditionFailed extends OncekvError {
  override name = "ConditionFailed";

  constructor(
    readonly current: string | undefined,
    readonly key: string | undefined,
  ) {
    super(current === undefined ? "the key has no value" : `the key has version ${current}`);
  }
}

/** A read got no answer in time. Try again later. */
export class Unavailable extends OncekvError {
  override name = "Unavailable";
}

/** A write may have been applied, or may yet be. Read the key, or repeat the write with the same `idempotencyKey`. */
export class OutcomeUnknown extends OncekvError {
  override name = "OutcomeUnknown";
}

/** Begin the scan again. For changes, use the same point. */
export class ScanBroken extends OncekvError {
  override name = "ScanBroken";
}

/** The cluster no longer knows what has changed since that point. Scan all keys, and replace your copy. */
export class PointGone extends OncekvError {
  override name = "PointGone";
}
