"""One call's share of a request that several calls have in common."""

from dataclasses import field

from .wire import SignedRequest, struct

# No request begins so.
MARK = b"\xffshare"


@struct
class Share(SignedRequest):
    """The whole request is sent, and the outcomes from `first` to `last` are the call's."""

    first: int = field(compare=False)
    last: int = field(compare=False)

    @property
    def whole(self) -> SignedRequest:
        return SignedRequest(self.request, self.signature)
