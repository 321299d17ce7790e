//! Why a call has no result, and whether its action may have run.

use crate::shapes::word;
use harbourline_client::{Delay, Error, SavedError, SubmitError, Unserved};
use harbourline_types::{ActionId, DecimalError, Reason, UnknownName};

pub type Result<T, E = Failure> = std::result::Result<T, E>;

words! {
    /// `docs/retries.md` says after which of these it is safe to sign an action anew.
    pub enum Code {
        BadRequest, NotSent, NotOpen, Refused, NeverRan, Forgotten, ClientIdUsed,
        Unresolved, Unreachable, InDoubt, RetryTooOld, Pruned, Duplicate, Conflict,
        Private, Unavailable, Incompatible, NotKept, HistoryAway, NotFound, MarketReplaced,
        Forged, CannotTell, Closed,
    }
}

shown! {
    pub struct Failure {
        pub code: Code,
        pub message: String,
        /// False only if this try is known not to have run.
        pub might_run: bool,
        /// The action's id, for `resolve`. After `client_id_used` and `duplicate`, the first one's.
        pub id: Option<String>,
        /// Why it was refused, such as `insufficient_funds`.
        pub reason: Option<Box<str>>,
        /// The group's signed refusal.
        pub certificate: Option<Box<str>>,
        /// For a stream of trades or orders, the `after` from which another misses and repeats nothing.
        pub resume: Option<Box<str>>,
        /// After `duplicate`, how many lots the first try is known to have filled.
        pub filled_lots: Option<u64>,
    }
}

impl Code {
    pub fn because(self, message: impl ToString) -> Failure {
        let (message, might_run) = (message.to_string(), false);
        let (id, reason, certificate, resume, filled_lots) = Default::default();
        Failure { code: self, message, might_run, id, reason, certificate, resume, filled_lots }
    }

    /// Whether it says what became of an action, and so stands even if one has been signed.
    pub fn tells_outcome(self) -> bool {
        use Code::*;
        matches!(
            self,
            NotSent | NotOpen | Refused | NeverRan | Forgotten | ClientIdUsed | BadRequest
        )
    }
}

impl Failure {
    /// The `reason` of `private` if some of the brokers have not said so.
    pub const UNCONFIRMED: &str = "unconfirmed";

    /// Whether that is certain.
    pub fn lacks_grant(&self) -> bool {
        let reason = self.reason.as_deref();
        self.code == Code::Private && reason != Some(Failure::UNCONFIRMED)
            || reason == Some(&word(Reason::NotAuthorised))
    }

    pub fn resumed_at(self, cursor: impl ToString) -> Failure {
        Failure { resume: Some(cursor.to_string().into()), ..self }
    }

    /// It as the reason why `id`, which was signed earlier, has no outcome. Its advice no longer holds.
    pub fn leaving_open(&self, id: ActionId, what: &str) -> Failure {
        let cause = self.message.split("; ").next().unwrap_or_default();
        let message = format!("{id} {what}may have run, or may yet: {cause}");
        Failure { code: Code::Unresolved, message, ..self.clone() }.about(id, true)
    }

    pub fn about(self, id: ActionId, might_run: bool) -> Failure {
        Failure { id: Some(id.to_string()), might_run, ..self }
    }
}

pub fn bad(message: impl ToString) -> Failure {
    Code::BadRequest.because(message)
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        let plain = |code: Code| code.because(&error);
        let done = |code, id: &ActionId| plain(code).about(*id, false);
        let open = |code, id: &ActionId| plain(code).about(*id, true);
        let refused =
            |id, reason| Failure { reason: Some(word(reason).into()), ..done(Code::Refused, id) };
        match &error {
            Error::Refused { reason, answer } => refused(&answer.id, *reason),
            Error::OfferGone { id, .. } => refused(id, Reason::OfferGone),
            Error::NeverRan { id, .. } => done(Code::NeverRan, id),
            Error::Forgotten(id) => done(Code::Forgotten, id),
            Error::ClientIdUsed { first, .. } => done(Code::ClientIdUsed, first),
            Error::RanAs { first, .. } => {
                Failure { reason: Some("ran_as".into()), ..done(Code::NotOpen, first) }
            }
            Error::MayHaveRun(answer) => open(Code::RetryTooOld, &answer.id),
            Error::MayBeTwoOrders { id, .. } | Error::MayBeRetry(id) => open(Code::CannotTell, id),
            Error::Conflict(id) | Error::TookBackTwo(id, _) => open(Code::Conflict, id),
            Error::Unresolved(id) | Error::Overloaded { id, .. } => open(Code::Unresolved, id),
            Error::Delayed { id, delay: Delay::MayBeRepeat } => open(Code::RetryTooOld, id),
            Error::Delayed { id, delay: Delay::Pruned } => open(Code::Pruned, id),
            Error::Delayed { id, delay: Delay::Private } => open(Code::Private, id),
            Error::Delayed { id, delay: Delay::InDoubt } => open(Code::InDoubt, id),
            Error::Delayed { id, .. } => open(Code::Unreachable, id),
            Error::Invalid(SubmitError::Malformed)
            | Error::Unknown(_)
            | Error::TwoOrders { .. } => plain(Code::BadRequest),
            Error::Invalid(_)
            | Error::NotSent(_)
            | Error::GroupUnreachable { .. }
            | Error::Unplaced(_) => plain(Code::NotSent),
            Error::NotOpen(_) => plain(Code::NotOpen),
            Error::Unserved(Unserved::Rejected(Reason::BadSignature)) => {
                Code::Private.because("the signer gave no valid signature for this read")
            }
            Error::Unserved(Unserved::CalledPrivate) => {
                Failure { reason: Some(Failure::UNCONFIRMED.into()), ..plain(Code::Private) }
            }
            Error::Unserved(why) if why.is_final() => plain(Code::Private),
            Error::Unserved(Unserved::NoSuchHistory) | Error::TooFarBehind => plain(Code::NotKept),
            Error::Unserved(Unserved::Away) => plain(Code::HistoryAway),
            Error::PastTheEnd { .. } => plain(Code::BadRequest),
            Error::Incompatible(_) => plain(Code::Incompatible),
            Error::Unproven(why) => Code::CannotTell.because(format!("{error}: {why}")),
            Error::Closed => plain(Code::Closed),
            Error::Timeout => {
                Code::Unavailable.because("no broker brought a certified answer in time")
            }
            Error::Unconfirmed => Code::Unavailable
                .because("too few groups answer to confirm who the members are; try again later"),
            _ => plain(Code::Unavailable),
        }
    }
}

impl From<SavedError> for Failure {
    fn from(error: SavedError) -> Failure {
        let code =
            if let SavedError::NoCharter(_) = error { Code::CannotTell } else { Code::Forged };
        let cause = std::error::Error::source(&error).map(|cause| format!(": {cause}"));
        code.because(format!("{error}{}", cause.unwrap_or_default()))
    }
}

impl From<SubmitError> for Failure {
    fn from(error: SubmitError) -> Failure {
        Error::from(error).into()
    }
}

impl From<DecimalError> for Failure {
    fn from(error: DecimalError) -> Failure {
        bad(error)
    }
}

impl From<UnknownName> for Failure {
    fn from(error: UnknownName) -> Failure {
        bad(error)
    }
}
