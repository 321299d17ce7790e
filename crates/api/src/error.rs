//! Errors, with their stable codes.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use harbourline_client::{Delay, SubmitError, Unserved, chain::ChainError};
use harbourline_types::{DecimalError, Reason, UnknownName};
use serde::Serialize;
use serde_json::json;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Malformed,
    BadSignature,
    BadAmount,
    UnknownAsset,
    UnknownMarket,
    WrongGroup,
    NotFound,
    MethodNotAllowed,
    TooLarge,
    TooSlow,
    RateLimited,
    TooManySubscriptions,
    ResumeTooOld,
    Overloaded,
    DiskFull,
    CatchingUp,
    Unavailable,
    HistoryAway,
    Timeout,
    GroupUnreachable,
    InDoubt,
    Conflict,
    StaleLocks,
    Forgotten,
    RetryTooOld,
    Upgrade,
    Private,
    BadPass,
}

/// Why a call failed.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    message: String,
}

impl Code {
    pub fn because(self, message: impl ToString) -> Error {
        Error { code: self, message: message.to_string() }
    }

    /// As [`Unserved::ends_history`].
    pub fn ends_history(self) -> bool {
        matches!(self, Code::NotFound | Code::HistoryAway)
    }

    fn status(self) -> StatusCode {
        use Code::*;
        match self {
            Malformed | BadSignature | BadAmount | WrongGroup | ResumeTooOld | Upgrade => {
                StatusCode::BAD_REQUEST
            }
            NotFound | UnknownAsset | UnknownMarket | Forgotten => StatusCode::NOT_FOUND,
            Private | BadPass => StatusCode::FORBIDDEN,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            TooSlow => StatusCode::REQUEST_TIMEOUT,
            Conflict | StaleLocks | RetryTooOld => StatusCode::CONFLICT,
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            RateLimited | TooManySubscriptions => StatusCode::TOO_MANY_REQUESTS,
            Overloaded | DiskFull | CatchingUp | Unavailable | HistoryAway => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Timeout | GroupUnreachable | InDoubt => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

impl Error {
    /// A group signed something that the protocol does not allow.
    pub fn senseless() -> Error {
        Code::Unavailable.because("the group's certified answer does not fit the question")
    }

    pub fn body(&self) -> String {
        let mut body = json!({ "error": self });
        if self.code == Code::NotFound {
            // A broker of format 6 says that also of a request that it cannot decode (V7).
            body["format"] = harbourline_types::Rules::NEWEST.0.into();
        }
        body.to_string()
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let json = [(header::CONTENT_TYPE, "application/json")];
        (self.code.status(), json, self.body()).into_response()
    }
}

impl From<DecimalError> for Error {
    fn from(error: DecimalError) -> Error {
        match error {
            DecimalError::Unknown(name) => name.into(),
            _ => Code::BadAmount.because(error),
        }
    }
}

impl From<UnknownName> for Error {
    fn from(error: UnknownName) -> Error {
        if error.what == "asset" { Code::UnknownAsset } else { Code::UnknownMarket }.because(error)
    }
}

impl From<SubmitError> for Error {
    fn from(error: SubmitError) -> Error {
        let code = match error {
            SubmitError::UnknownMarket => Code::UnknownMarket,
            SubmitError::UnknownGroup => Code::UnknownAsset,
            SubmitError::BadSignature => Code::BadSignature,
            SubmitError::TooManyPending => Code::Overloaded,
            SubmitError::Malformed => Code::Malformed,
            SubmitError::StaleLocks => Code::StaleLocks,
            SubmitError::HeldBack | SubmitError::TakenBack => Code::Unavailable,
            // Either of the two may be the one that runs, so this is no `conflict`.
            SubmitError::Duplicate => {
                return Code::Unavailable.because(format!("{error}; post this request again"));
            }
        };
        code.because(error)
    }
}

impl From<harbourline_client::Error> for Error {
    fn from(error: harbourline_client::Error) -> Error {
        use harbourline_client::Error::*;
        match error {
            Invalid(error) => error.into(),
            Unserved(error) => error.into(),
            Unknown(name) => name.into(),
            Nonsense => Error::senseless(),
            Timeout => Code::Timeout.because("the group did not answer in time"),
            Unconfirmed => Code::Unavailable.because(
                "members unconfirmed: this broker reaches no more than half of the groups",
            ),
            HalfShown(_) => Code::Unavailable.because(error),
            Unresolved(_) | Unplaced(_) => Code::Timeout.because(error),
            Delayed { delay: Delay::NoBroker | Delay::Unconfirmed, .. } => {
                Code::Unavailable.because(error)
            }
            Delayed { delay: Delay::Pruned, .. } => Code::NotFound.because(error),
            Delayed { delay: Delay::Private, .. } => Code::Private.because(error),
            Delayed { delay: Delay::InDoubt, .. } => Code::InDoubt.because(error),
            Delayed { .. } | GroupUnreachable { .. } => Code::GroupUnreachable.because(error),
            MayHaveRun(_) => Code::RetryTooOld.because(error),
            Forgotten(_) => Code::Forgotten.because(error),
            Overloaded { reason: Reason::DiskFull, .. } => Code::DiskFull.because(error),
            NotSent(Reason::GroupUnreachable) => Code::GroupUnreachable.because(error),
            Overloaded { .. } | NotSent(_) => Code::Overloaded.because(error),
            TooFarBehind => Code::ResumeTooOld.because(format!("{error}; subscribe afresh")),
            Conflict(_) => Code::Conflict.because(error),
            _ => Code::Unavailable.because(error),
        }
    }
}

impl From<ChainError> for Error {
    fn from(error: ChainError) -> Error {
        harbourline_client::Error::from(error).into()
    }
}

impl From<Unserved> for Error {
    fn from(error: Unserved) -> Error {
        let reason = match error {
            Unserved::Rejected(reason) => reason,
            Unserved::CalledPrivate => Reason::Private,
            Unserved::Away => return Code::HistoryAway.because(error),
            Unserved::NoSuchHistory => {
                return Code::NotFound
                    .because("no member gave that record; it may not exist, or be past retention");
            }
        };
        let code = match reason {
            Reason::Overloaded => Code::Overloaded,
            Reason::DiskFull => Code::DiskFull,
            Reason::GroupUnreachable => Code::GroupUnreachable,
            Reason::RateLimited => Code::RateLimited,
            Reason::CatchingUp => Code::CatchingUp,
            Reason::Private => Code::Private,
            Reason::BadPass => Code::BadPass,
            Reason::Malformed => Code::Malformed,
            Reason::WrongGroup => Code::WrongGroup,
            Reason::UnknownMarket => Code::UnknownMarket,
            _ => Code::Unavailable,
        };
        code.because(reason)
    }
}
