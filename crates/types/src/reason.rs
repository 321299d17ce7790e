//! Why something was refused.

use serde::{Deserialize, Serialize};

/// A refusal's reason. Its snake-case name is the stable error code.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[error("the signature does not verify")]
    BadSignature,
    #[error("the message is malformed or past a size limit")]
    Malformed,
    #[error("there is no such market")]
    UnknownMarket,
    #[error("the action was sent to a group that does not hold its asset")]
    WrongGroup,
    #[error("a price, size or amount is zero")]
    ZeroAmount,
    #[error("the cost overflows")]
    Overflow,
    #[error("the free balance is too small")]
    InsufficientFunds,
    #[error(
        "the signing key has no grant to do this for the owner, its grant has expired, or it may have signed this before it was last revoked"
    )]
    NotAuthorised,
    #[error("the fee is above the limit")]
    FeeTooHigh,
    #[error("the admit-by time passed, and the action was never admitted")]
    TooLate,
    #[error("the order or grant had already expired")]
    Expired,
    #[error("a cancel for this order came first")]
    CancelledFirst,
    #[error("the order to replace is no longer open")]
    NothingToReplace,
    #[error("the post-only order would have taken")]
    WouldTake,
    #[error("the offer is filled, cancelled, expired or unknown")]
    OfferGone,
    #[error("too little is offered within the limit")]
    NotEnoughOffered,
    #[error("other fills held the size, or older orders went first, for too long")]
    Contended,
    #[error("the other group is out of reach")]
    GroupUnreachable,
    #[error("the fill was not certified in time, and was aborted")]
    FillAborted,
    #[error("too many open orders or trading keys")]
    TooManyOpen,
    #[error("too many recent claims reserved offers and then failed")]
    AbortBudget,
    #[error("the peer is overloaded")]
    Overloaded,
    #[error("the rate limit is exceeded")]
    RateLimited,
    #[error("the peer is catching up")]
    CatchingUp,
    #[error("the order would have traded with its owner's own")]
    SelfTrade,
    #[error(
        "a later request, or one that the signer had not heard of, has changed this setting or order"
    )]
    Superseded,
    #[error("filling all of it would take more offers than one fill may")]
    TooManyOffers,
    #[error("the free balance is too small, unless a fill that is still in doubt adds to it")]
    InDoubt,
    #[error(
        "the order was signed before its signer had heard of a cancel-all or a fired dead man's switch; it is safe to sign it again"
    )]
    Stopped,
    #[error("the order to replace has already filled the whole of the new size")]
    AlreadyFilled,
    #[error(
        "nobody can sign for the account to be paid, or it is a reserve that is closed or would pay itself"
    )]
    UnusableAccount,
    /// A peer says this of its own group. A record says it of the group that keeps a bid's book (D24).
    #[error("a group is short of disk space, and takes no new orders or transfers")]
    DiskFull,
    #[error("the group's free room is used up, and the free balance does not cover the bond")]
    BondNeeded,
    #[error(
        "the request has an old form, cites a commit without its mark, or renews the switch with no date: upgrade the program that made it"
    )]
    Unstamped,
    #[error("the named offer is on the same side, or in another market")]
    WrongOffer,
    #[error(
        "an earlier try under this client id may have run, and the ledger does not hold its answer, or this key has no grant to learn it; see the account's history"
    )]
    RetryTooOld,
    /// Only peers say this and the next.
    #[error("that is private to the account's owner, the keys that it has granted, and auditors")]
    Private,
    #[error("the pass is forged, out of date, or for another broker or question")]
    BadPass,
    #[error("the key may trade: revoke it first, and then let it view")]
    KeyMayTrade,
    #[error("the key's grant does not let it name offers, which could pass better ones")]
    OffersNotGranted,
    #[error("the key's grant does not name this fee's payee, or allows a smaller fee")]
    FeeNotGranted,
    #[error("the transfer would take its key past the daily limit of its grant")]
    OverDailyLimit,
    #[error(
        "the issuer has had too many withdrawals as small as this today: withdraw more, or try tomorrow"
    )]
    TooSmall,
    #[error(
        "the request cites no height of its group, or one that is too old: read the group, and sign again with that height"
    )]
    StaleCitation,
    #[error(
        "another try under this client id was refused, and the signer had not heard of that; none has run, so sign it again if it is still wanted"
    )]
    RefusedMeanwhile,
    #[error("the market is halted, and takes only cancels")]
    MarketHalted,
    #[error("the market is delisted; if it has a successor, look its name up again")]
    MarketDelisted,
    #[error("the order to reduce is in another market")]
    WrongMarket,
    #[error(
        "the client id or memo has a character that cannot be seen, such as a file's line ending or byte order mark, or the id has a space at either end, or only looks like ASCII"
    )]
    HiddenCharacter,
    #[error(
        "the key is revoked in this asset, or may not trade there, so any orders that it placed stay"
    )]
    GrantEnded,
    #[error("no such order is open under that client id, and none that is on its way can run")]
    UnknownClientId,
}
