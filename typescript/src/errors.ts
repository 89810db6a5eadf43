/** The errors. Each class states what the caller may assume. */

/** The base class. An instance of exactly this class reports a defect or damaged data. */
export class TiermemError extends Error {
  override name = "TiermemError";
}

/** A condition of the commit failed. The commit had no effect. */
export class ConflictError extends TiermemError {
  override name = "ConflictError";
}

/** A tier has no space. The call had no effect; retry after space has been freed. */
export class TierFullError extends TiermemError {
  override name = "TierFullError";
}

/** A size or count exceeds the limit that the message names. The call had no effect. */
export class LimitExceededError extends TiermemError {
  override name = "LimitExceededError";
}

/** An argument has the right type but an invalid value. The call had no effect. */
export class InvalidArgumentError extends TiermemError {
  override name = "InvalidArgumentError";
}

/** The token is missing, revoked or has another role. The call had no effect. */
export class PermissionDeniedError extends TiermemError {
  override name = "PermissionDeniedError";
}

/** The commit would exceed the tenant's quota of stored bytes. It had no effect. */
export class QuotaExceededError extends TiermemError {
  override name = "QuotaExceededError";
}

/** The tenant exceeded its request rate for the whole timeout. The call had no effect. */
export class RateLimitedError extends TiermemError {
  override name = "RateLimitedError";
}

/** The group of a placement call, or the object to open, does not exist. */
export class NotFoundError extends TiermemError {
  override name = "NotFoundError";
}

/** The cluster did not serve the call within the timeout. It certainly had no effect. */
export class UnavailableError extends TiermemError {
  override name = "UnavailableError";
}

/** The call may have been applied. Repeat a commit with `requestId` to apply it at most once. */
export class OutcomeUnknownError extends TiermemError {
  override name = "OutcomeUnknownError";
  /** Absent after a move, which can simply be repeated. */
  readonly requestId: string | undefined;

  constructor(message: string, requestId?: string) {
    super(message);
    this.requestId = requestId;
  }
}
