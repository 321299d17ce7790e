//! What a caller gives the core, and what it gets back.

use crate::signer::{Key, Signer};
use crate::{Answer, Fill, GoneProof, Proven, Reply};
use bytes::Bytes;
use harbourline_types::{
    Account, Action, ActionId, ClientId, Extra, GroupId, Member, Millis, PeerId, PublicKey, Reason,
    SecretKey, Tag, Topic,
};
use std::sync::Arc;

/// The default of [`Config::valid_for_ms`].
pub const VALID_FOR_MS: Millis = 15_000;

/// A client's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The brokers to stay connected to. The first is used until it fails. With none, it uses any.
    pub brokers: Vec<PeerId>,
    /// Whether to turn to other brokers of the network when these are too few or fail. Their firms
    /// then see the account and its orders.
    pub roam: bool,
    /// How long after signing an action may still be admitted.
    pub valid_for_ms: Millis,
    /// The most actions and reads that may await an answer. More are refused at once.
    pub max_pending: usize,
    /// A broker to dial with this key and address, whatever the network publishes.
    pub local: Option<(PeerId, Member)>,
    /// Addresses of peers to learn handovers from, for when the known addresses are out of date.
    pub seeds: Vec<String>,
    /// Where handovers are kept from one run to the next. If unset, that is under
    /// `~/.local/state/harbourline`, or for a test network nowhere.
    pub roster_file: Option<std::path::PathBuf>,
    /// If set, these are the only brokers, and the settings above that name peers do nothing. With
    /// no `roster_file`, its platform keeps the handovers.
    pub by_url: Option<crate::ByUrl>,
}

impl Config {
    /// Whether a client may turn to brokers other than those that it was given.
    pub fn roams(&self) -> bool {
        (self.roam || self.brokers.is_empty()) && self.by_url.is_none()
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            brokers: Vec::new(),
            roam: false,
            valid_for_ms: VALID_FOR_MS,
            max_pending: 2_000_000,
            local: None,
            seeds: Vec::new(),
            roster_file: None,
            by_url: None,
        }
    }
}

/// An account and the key that signs for it. Clones share the key.
#[derive(Clone, Debug)]
pub struct Trader {
    pub(crate) owner: Account,
    pub(crate) signer: Option<PublicKey>,
    pub(crate) key: Key,
}

impl Trader {
    /// The owner of `key`'s account.
    pub fn new(key: SecretKey) -> Trader {
        Trader { owner: key.public(), signer: None, key: Key::Here(key.into()) }
    }

    /// A trading key that `owner` has granted.
    pub fn delegated(key: SecretKey, owner: Account) -> Trader {
        let signer = Some(key.public()).filter(|signer| *signer != owner);
        Trader { owner, signer, key: Key::Here(key.into()) }
    }

    /// The same for a key that lies elsewhere, such as in a vault. `owner` may be `key` itself.
    pub fn with_signer(signer: Arc<dyn Signer>, key: PublicKey, owner: Account) -> Trader {
        Trader { owner, signer: (key != owner).then_some(key), key: Key::Elsewhere(signer) }
    }

    /// The key that signs.
    pub fn public_key(&self) -> PublicKey {
        self.signer.unwrap_or(self.owner)
    }

    pub fn account(&self) -> Account {
        self.owner
    }
}

/// The choices of one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// The broker to try first, while it is well.
    pub broker: Option<PeerId>,
    /// Comes back in the call's events.
    pub tag: u64,
    /// The asset of an action that names neither a market nor an order.
    pub group: Option<GroupId>,
    /// The trader's own name for the action. While an action with this name is open, and for a day
    /// after an order or for good after a transfer, another is not run, and its answer points to the
    /// first. So a program that restarts can send it again safely.
    pub client_id: Option<ClientId>,
    /// The group time of the first try under `client_id`, if every try gives it. One that is too
    /// late to be recognised is then refused, and an order's id never needs a bond (O9).
    pub first_tried: Option<Millis>,
    /// Gives a replacement all of its size, whatever the old order has filled.
    pub full_size: bool,
    /// Says that a replacement's size was read from the old order. It is then refused as superseded
    /// if it would undo a reduction.
    pub kept_size: bool,
    /// For a replacement alone: the old order's client id, which then means the new one in cancels,
    /// reductions and reads.
    pub inherits: Option<ClientId>,
    /// For a cancel or reduction by client id alone: the order that first took that id must be this action.
    pub same_as: Option<harbourline_types::Fingerprint>,
    /// For a bar alone: the client id of its order, whose date is then `first_tried`. The bar is refused
    /// as [`Reason::RetryTooOld`] if another try may have run.
    pub try_under: Option<ClientId>,
    /// For a transfer alone. It is in the payer's history and the payee's.
    pub memo: Option<harbourline_types::Memo>,
    /// With `admit_by`, gives the same action the same id each time. Random if unset. Seals and the
    /// tape show ids, so a number that can be guessed lets anyone confirm a guess at the action.
    pub number: Option<u64>,
    /// Picks a random number so that [`crate::may_be_repeat`] tells the truth. The async client sets it.
    pub marks_id: bool,
    /// From [`crate::Core::sequence`], for an action that was called for before it is submitted.
    /// The caller has then read its groups meanwhile, so it is signed with no wait for a height.
    pub sequence: Option<u64>,
    /// In the group's time. [`Config::valid_for_ms`] from now if unset.
    pub admit_by: Option<Millis>,
    /// The tag of a read's or a match's id, chosen by someone who wants proof that the answer is
    /// fresh. Random if unset.
    pub nonce: Option<Tag>,
    /// Has a claim on offers that are gone refused by its own group, with a record in that group's
    /// history, and not at once by [`Outcome::OfferGone`].
    pub always_order: bool,
    /// Marks a gtc or post-only order as a maker's quote. It travels plain and so costs less, and its
    /// receipt answers it if it seems to cross nothing (D9). If it does cross, a member can read it and
    /// buy first. Any other order that can take is sealed here.
    pub quote: bool,
    /// Has a switch that this arms also cover any asset that joins before it fires (L9).
    pub all_assets: bool,
    /// Seals any action, and hides the signing key too, which costs each member one more check.
    pub seal: bool,
    /// Tells brokers that a seal which was made elsewhere holds only cancels and their like, so
    /// that it does not wait behind orders.
    pub only_cancels: bool,
}

impl Options {
    /// All that the request must say of these choices for `action`.
    pub fn extras_for(&self, action: &Action) -> impl Iterator<Item = Extra> + use<> {
        let is_arming = matches!(action, Action::CancelAllAfter { after_ms: Some(_) });
        self.extras()
            .chain((self.quote && action.may_rest()).then_some(Extra::Quote))
            .chain((self.all_assets && is_arming).then_some(Extra::AllAssets))
    }

    /// The part of that which an action's id covers.
    pub fn extras(&self) -> impl Iterator<Item = Extra> + use<> {
        self.client_id
            .map(Extra::ClientId)
            .into_iter()
            .chain(self.full_size.then_some(Extra::FullSize))
            .chain(self.first_tried.map(Extra::FirstTried))
            .chain(self.memo.map(Extra::Memo))
            .chain(self.kept_size.then_some(Extra::KeptSize))
            .chain(self.inherits.map(Extra::Inherits))
            .chain(self.same_as.map(Extra::SameAs))
            .chain(self.try_under.map(Extra::TryUnder))
    }

    /// The default choices for an action on one asset.
    pub fn in_group(group: GroupId) -> Options {
        Options { group: Some(group), ..Options::default() }
    }
}

/// Why a call was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("there is no such market")]
    UnknownMarket,
    #[error("it names no asset of this network")]
    UnknownGroup,
    #[error(
        "the request is empty, is past a size limit, has one action twice, or pays an account that nobody can sign for"
    )]
    Malformed,
    #[error("the signature does not verify")]
    BadSignature,
    #[error("an action with this id already awaits its answer")]
    Duplicate,
    #[error("too many calls await an answer")]
    TooManyPending,
    #[error("a handover has ended the locks of this seal; read the new ones and seal again")]
    StaleLocks,
    #[error("its group did not tell its time, so this was not sent")]
    HeldBack,
    #[error("a call that came later has taken back its client id, so this was not sent")]
    TakenBack,
}

/// Names a read, a fetch or a seal that is passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// What the core asks of its driver.
#[derive(Debug)]
pub enum Output {
    /// Dial `member`. Report a failure, now or later, by [`crate::Core::handle_closed`].
    Connect {
        peer: PeerId,
        member: Member,
    },
    Send {
        peer: PeerId,
        frame: Bytes,
    },
    /// Drop the connection, and report nothing more from it.
    Close(PeerId),
    Event(Event),
}

/// Something that the core has verified, or given up on.
#[derive(Clone, Debug)]
pub enum Event {
    /// The end of an action's wait. Each action has exactly one.
    Outcome { id: ActionId, tag: u64, outcome: Outcome },
    /// Two brokers have said that they are overloaded, of this action or of one just before. That
    /// is only their word, so its outcome still follows: an answer, or [`Outcome::NeverRan`] once a
    /// cancel has barred it or its admit-by time has passed. The client itself bars an order that it
    /// signed. If that had come to rest after all, it stays. A request with nothing but orders is sent
    /// again only if one of them may be a repeat under its client id; any other always is.
    Overloaded { id: ActionId, tag: u64, reason: Reason },
    /// The end of a wait for room. A `refusal` is the word of two brokers.
    Room { ticket: Ticket, refusal: Option<Reason> },
    /// A seal that was passed on has its place, and held `request`. Its actions' outcomes follow.
    Opened { ticket: Ticket, request: Arc<harbourline_types::SignedRequest> },
    /// As `Overloaded`, of a seal that has not been opened.
    SealOverloaded { ticket: Ticket, reason: Reason },
    /// An order that had its receipt has proved to be the taker of a cross (M2). This is only what a
    /// broker passes on unasked, for a few seconds. [`crate::Client::late_fills`] misses none.
    LateFill { id: ActionId, tag: u64, fill: Fill },
    /// The end of a read, a match or a fetch. The error is the word of several brokers.
    Reply { ticket: Ticket, tag: u64, result: Result<Reply, Unserved> },
    /// Records for a subscription. They may repeat, leave gaps or come late.
    Feed { topic: Topic, records: Arc<Proven> },
}

/// How an action ended.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// Its group answered, maybe with a refusal. A repeat gets the first answer.
    Answered(Box<Answer>),
    /// Its group certifies that it has not run, and now never can. `hint` is the reason that a broker
    /// gave for not passing it on. It `is_only_try` if the group has also said that no action has its client id.
    NeverRan { proof: Arc<Proven>, hint: Option<Reason>, is_only_try: bool },
    /// This try has not run, and now never can, but an earlier one under its client id may have. The
    /// answer's record is its group's refusal to bar it, as [`Reason::RetryTooOld`].
    MayHaveRun(Box<Answer>),
    /// It is too old for the ledger to know, and the owner's complete history has no answer to it.
    /// So it placed, filled and moved nothing. A cancel-all, a switch or a change of keys leaves no
    /// answer there, and is safe to send again.
    Forgotten,
    /// The certified answer does not fit what was signed, so the group has more than one faulty member.
    Conflict,
    /// It names offers that are gone, and their group certifies that it had none of them (M5). So
    /// it has filled nothing and never will. Its own group may never hear of it.
    OfferGone(GoneProof),
    /// It was never signed, since brokers had no room for it. They say that its group is `Overloaded`
    /// or `GroupUnreachable`. Or else, as `BadSignature`, its [`Signer`] failed. That shows nothing of an earlier try under the same id or client id.
    NotSent(Reason),
}

/// Why an action has no outcome yet. In no case is it safe to sign anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    /// No broker is connected and ready.
    NoBroker,
    /// Brokers answer, but have brought nothing new from its group for seconds.
    GroupUnreachable,
    /// Too few groups answer to confirm who the members are, so no answer can be believed (T3).
    Unconfirmed,
    /// Certified: it was admitted, and its group cannot learn how its fill ended (P1).
    InDoubt,
    /// Certified: it has run. Part of the proof is with a group that is out of reach.
    Unproven,
    /// Certified: it has been answered, or is too old for the ledger to know. Brokers say that history
    /// no longer keeps the part that would have its answer.
    Pruned,
    /// Only the owner's history has its answer. Brokers say that the key which asks may not read that.
    Private,
    /// Certified: this try has not run, and never can. Its group has not said whether an earlier one
    /// under its client id did.
    MayBeRepeat,
}

/// Why brokers did not serve a read, a match or a fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    #[error("the brokers turned it down: {0}{hint}", hint = away_hint(*.0))]
    Rejected(Reason),
    #[error("the brokers cannot get that part of history; it may be pruned, or not yet made")]
    NoSuchHistory,
    /// Three members lack it, and the fourth is down or cannot read it. Ask again later.
    #[error(
        "only a member that is away may keep that part of history; try again once it is back or replaced"
    )]
    Away,
    /// Only a client that has its brokers by URL says this. Those that answered may all be liars.
    #[error(
        "some brokers call it private, and the others have not answered; try again once they do"
    )]
    CalledPrivate,
}

/// Brokers also say "busy" when they cannot tell whether some history is kept.
fn away_hint(reason: Reason) -> &'static str {
    if reason == Reason::Overloaded { ", or a member that is needed is away" } else { "" }
}

impl Unserved {
    /// Whether a walk back through history can get no further, for good or for now.
    pub fn ends_history(self) -> bool {
        matches!(self, Unserved::NoSuchHistory | Unserved::Away)
    }

    /// Whether asking again, as the same reader, is of no use.
    pub fn is_final(self) -> bool {
        matches!(
            self,
            Unserved::Rejected(Reason::Private | Reason::BadPass) | Unserved::CalledPrivate
        )
    }
}
