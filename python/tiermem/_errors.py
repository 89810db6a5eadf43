"""The exceptions. Each class states what the caller may assume."""


class TiermemError(Exception):
    """The base class. An instance of exactly this class reports a defect or a damaged node."""


class ConflictError(TiermemError):
    """A condition of the commit failed. The commit had no effect."""


class TierFullError(TiermemError):
    """A tier has no space. The call had no effect; retry after space has been freed."""


class LimitExceededError(TiermemError):
    """A size or count exceeds the limit that the message names. The call had no effect."""


class InvalidArgumentError(TiermemError, ValueError):
    """An argument has the right type but an invalid value. The call had no effect."""


class PermissionDeniedError(TiermemError):
    """The token is missing, revoked or has another role. The call had no effect."""


class QuotaExceededError(TiermemError):
    """The commit would exceed the tenant's quota of stored bytes. It had no effect."""


class RateLimitedError(TiermemError):
    """The tenant exceeded its request rate for the whole timeout. The call had no effect."""


class NotFoundError(TiermemError):
    """The group to move, or the object to open or download, does not exist."""


class UnavailableError(TiermemError):
    """The cluster did not serve the call within the timeout. It certainly had no effect."""


class OutcomeUnknownError(TiermemError):
    """The call may have been applied.

    Repeat a commit with `request_id=error.request_id` to apply it at most once. `request_id` is
    `None` after a move, which can simply be repeated.
    """

    def __init__(self, message: str, request_id: str | None = None) -> None:
        super().__init__(message)
        self.request_id = request_id


_CLASSES_BY_KIND: dict[str, type[TiermemError]] = {
    "ERROR_KIND_CONFLICT": ConflictError,
    "ERROR_KIND_TIER_FULL": TierFullError,
    "ERROR_KIND_LIMIT_EXCEEDED": LimitExceededError,
    "ERROR_KIND_INVALID_ARGUMENT": InvalidArgumentError,
    "ERROR_KIND_PERMISSION_DENIED": PermissionDeniedError,
    "ERROR_KIND_QUOTA_EXCEEDED": QuotaExceededError,
    "ERROR_KIND_RATE_LIMITED": RateLimitedError,
    "ERROR_KIND_NOT_FOUND": NotFoundError,
    "ERROR_KIND_UNAVAILABLE": UnavailableError,
}


def create_error(kind: str, message: str, request_id: str | None) -> TiermemError:
    """Create the exception for an error of the Rust client. The native module calls this."""
    if kind == "ERROR_KIND_OUTCOME_UNKNOWN":
        return OutcomeUnknownError(message, request_id)
    return _CLASSES_BY_KIND.get(kind, TiermemError)(message)
