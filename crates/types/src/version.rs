//! Everything that depends on a version. The wire, the disk and the ledger's rules each have a
//! number, and none of them is part of the network's id.

use serde::{Deserialize, Serialize};

/// The format that this build runs. The feature makes a stand-in for the next release, to test upgrades.
const FORMAT: u8 = if cfg!(feature = "next-format") { 6 } else { 5 };

/// The version of the messages, which peers and clients must share.
pub const WIRE: u16 = FORMAT as u16;
/// The layout of a data directory. An older one is left to the program of the format before (V5).
pub const DISK: u16 = FORMAT as u16;

/// This build's release and versions, as `--version` shows them. Earlier programs read the last.
pub fn summary() -> String {
    format!("{} (wire {WIRE}, disk {DISK}, rules {})", env!("CARGO_PKG_VERSION"), Rules::NEWEST)
}

/// The version of the rules by which a group orders its inputs and applies them (V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rules(pub u8);

impl Rules {
    /// Every group starts under these. They are kept only to replay stored logs.
    pub const FIRST: Rules = Rules(1);
    /// The rules that this build states in its blocks.
    pub const NEWEST: Rules = Rules(FORMAT);
    /// The last that a group takes up on the word of one block (V1).
    pub const LAST_BY_ONE_BLOCK: Rules = Rules(3);

    pub fn has(self, rule: Rule) -> bool {
        self >= rule.since()
    }
}

impl Default for Rules {
    fn default() -> Rules {
        Rules::FIRST
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// A change to what a group makes of its inputs. Code asks for one by name, never for a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// C7 and M5 hold without an [`crate::Input::Revise`].
    Revised,
    /// A handover forgets the clock of the member that left, and no input is dated by stale clocks (G5).
    FreshClocks,
    /// A cancel-all or a fired switch ends every order that was signed before it.
    Stops,
    /// An offer whose time has passed is in no book or best price.
    PromptExpiry,
    /// A refusal changes nothing, and an answer tells all that its action did.
    WholeAnswers,
    /// No funds go to an account that nobody can sign for.
    UsableAccounts,
    /// Actions and reads wait for the undecided fills that would change their answers.
    OwnFills,
    /// Members' countersignatures may answer a taker.
    Countersigning,
    /// Approvals can be withdrawn, and a handover must leave a working quorum.
    SafeHandovers,
    /// Changes of keys, and cancels that found nothing, are in their owner's history.
    FullStatements,
    /// A commit does a bounded amount of work.
    CommitBudget,
    /// A commit names its round's blocks, so that members can sign its header with their votes.
    NamedRounds,
    /// A sweep's legs in one market make way for each other.
    FittedLegs,
    /// Once a group's free room is used up, what lasts takes a deposit.
    PaidRoom,
    /// The memory of actions ages only while the group commits.
    LastingFates,
    /// Requests can be sealed, streams run before requests, and blocks go by lot (J).
    Sealing,
    /// A sweep's pledges go by way of its home, where rivals meet. Only harm is charged (F8, C6, C8).
    Stars,
    /// New fills have every group for their panel, and appeals travel in bundles (P1, P6).
    FullPanel,
    /// Stops are ordered by the heights that requests cite, and spare their own sessions' later orders (O8).
    CitedHeights,
    /// An order keeps its client id for a day, and a transfer for good (O9).
    LastingIds,
    /// A delayed cancel that is resent is not admitted again (V2).
    OneAdmission,
    /// Witnesses carry one handover, and are judged by the pins (P7).
    PinnedWitnesses,
    /// A group applies all that it acknowledges, and two full streams drain (R2, F6).
    DrainingStreams,
    /// A fill with too many trades in all is refused as such, whichever groups grant them.
    WideRefusal,
    /// A handover waits until half of the other groups have pinned the last (T5).
    HeardHandovers,
    /// Two partners that have appealed end their fill by the higher proposal, with no panel (F9).
    PartnersAgree,
    /// A decision by the panel on a fill of two groups encloses the partner's pledges (P3).
    EnclosedPledges,
    /// A switch that is due counts as fired, however many are (O8).
    PromptSwitches,
    /// An order whose cancel came first is refused on admission, and not when its turn comes (O5).
    EarlyBars,
    /// A client id outlasts a first try that is dated in the future (O9).
    PastTries,
    /// No switch or order is refused for what other accounts' switches did (O8).
    SharedHaste,
    /// History need not keep the renewals and firings of a switch that guards no funds (K9).
    PassingSwitches,
    /// An action that is short of funds waits for its owner's sweeps and takes (S1).
    StakedSweeps,
    /// An order that is granted trades cancels its owner's offers only if it settles (O6).
    OwnOffersAside,
    /// Resting offers that cross claim before a new order of either group (M3).
    OlderFirst,
    /// A match that has cancelled offers is followed by the next at once (M2).
    SteadyMatching,
    /// A cancel-all counts the orders under way when it starts, in whichever phase (O8).
    CountedStops,
    /// Sweeps that lose to an older one leave it time to win (C5, C7, C8).
    RivalsYield,
    /// A claim's wait for its rivals is added to its fill's time (C10).
    TimeToWait,
    /// Only an owner's own delayed actions wait, and they have room of their own (J7).
    OwnDelays,
    /// A claim that would cancel its owner's offer waits out the market's delay (J7).
    DelayedSelfTrades,
    /// A post-only order is not refused while such a claim of its owner may be clearing its way (S3).
    AwaitedSelfTrades,
    /// A stop visits only its market's offers, and holds up only that book (O11).
    MarketPurges,
    /// Dead offers leave the books faster while a claim waits behind them (O11).
    UrgentWithdrawals,
    /// Times from another group are judged by what was last heard of its clock (M2, C5).
    HeardClocks,
    /// An order waits for the funds of its client id's bond, as for its own (S1).
    AwaitedBonds,
    /// A fee adds no account to a group whose free room for accounts is used up (O13).
    KnownFeePayees,
    /// A fill that a switch has ended goes to the panel before its other groups would take it there (O8).
    PromptAppeals,
    /// A fill whose grant is unheard may pay anyone, however young it is here (S1).
    UnheardGrants,
    /// A try is refused if a later one under its client id has been (O9).
    OrderedTries,
    /// A request that cites a height must cite its owner's stops and revocations, however old (O8).
    OldStops,
    /// Of three or more participants, one that has promised a rival's ballot lets it finish (P4).
    PatientRivals,
    /// A revocation takes no bond, and is never refused for want of one (O13).
    FreeRevocations,
    /// A fok or sweep is too large only by the offers that it needs, not by those that others hold (C4).
    NeededOffers,
    /// Where accounts are private, each party has a share of a record that names strangers to it (A8),
    /// and every record has a salt (A9).
    Shares,
}

impl Rule {
    fn since(self) -> Rules {
        match self {
            Rule::PinnedWitnesses | Rule::DrainingStreams => Rules(4),
            Rule::WideRefusal
            | Rule::HeardHandovers
            | Rule::PartnersAgree
            | Rule::EnclosedPledges => Rules(4),
            Rule::PromptSwitches
            | Rule::EarlyBars
            | Rule::PastTries
            | Rule::SharedHaste
            | Rule::PassingSwitches
            | Rule::StakedSweeps
            | Rule::OwnOffersAside
            | Rule::OlderFirst
            | Rule::SteadyMatching
            | Rule::CountedStops
            | Rule::RivalsYield
            | Rule::TimeToWait
            | Rule::OwnDelays
            | Rule::DelayedSelfTrades
            | Rule::AwaitedSelfTrades
            | Rule::MarketPurges
            | Rule::UrgentWithdrawals
            | Rule::HeardClocks
            | Rule::AwaitedBonds
            | Rule::KnownFeePayees
            | Rule::PromptAppeals
            | Rule::UnheardGrants
            | Rule::OrderedTries
            | Rule::OldStops
            | Rule::PatientRivals
            | Rule::FreeRevocations
            | Rule::NeededOffers
            | Rule::Shares => Rules(4),
            Rule::CitedHeights | Rule::LastingIds | Rule::OneAdmission => Rules(3),
            Rule::Revised
            | Rule::FreshClocks
            | Rule::Stops
            | Rule::PromptExpiry
            | Rule::WholeAnswers
            | Rule::UsableAccounts
            | Rule::OwnFills
            | Rule::Countersigning
            | Rule::SafeHandovers
            | Rule::FullStatements
            | Rule::CommitBudget
            | Rule::NamedRounds
            | Rule::FittedLegs
            | Rule::PaidRoom
            | Rule::LastingFates
            | Rule::Sealing
            | Rule::Stars
            | Rule::FullPanel => Rules(2),
        }
    }
}
