//! What changed from one set of rules to the next, as far as an audit of old history must know (V1).

use harbourline_types::Rules;

/// A change to what a group makes of its inputs.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    /// A cancel-all or a fired switch ends every order that was signed before it.
    Stops,
    /// A refusal changes nothing, and an answer tells all that its action did.
    WholeAnswers,
    /// No funds go to an account that nobody can sign for.
    UsableAccounts,
    /// Members' countersignatures may answer a taker.
    Countersigning,
    /// Once a group's free room is used up, what lasts takes a deposit.
    PaidRoom,
    /// Stops are ordered by the heights that requests cite, and spare their own sessions' later orders (O8).
    CitedHeights,
    /// An order keeps its client id for a day, and a transfer for good (O9).
    LastingIds,
    /// A delayed cancel that is resent is not admitted again.
    OneAdmission,
    /// A switch that is due counts as fired, however many are (O8).
    PromptSwitches,
    /// An order whose cancel came first is refused on admission, and not when its turn comes (O5).
    EarlyBars,
    /// History need not keep the renewals and firings of a switch that guards no funds (K9).
    PassingSwitches,
    /// Only an owner's own delayed actions wait, and they have room of their own (J7).
    OwnDelays,
    /// Times from another group are judged by what was last heard of its clock (M2, C5).
    HeardClocks,
    /// In a crowded group, an order's client id bars only orders with no fresh date after its first minute (O9).
    AbridgedIds,
    /// A transfer's client id is the paying account's, whichever key signs (O9).
    PayersIds,
    /// A revocation and a daily limit hold across a new grant, and that limit across midnight (O5, O7).
    LastingRevocations,
    /// A match pairs offers in order of escrow, and history has what dates them (M2).
    PairingByEscrow,
    /// An order can be taken back just before a claim of its own (O3, O17).
    ReducedClaims,
    /// A granted key's order ends at an own offer that the key could not cancel (O6).
    SignedClaims,
    /// A dated setting of the switch counts from its date, and one of 4.5 s is on time (O8).
    DatedSwitches,
    /// A switch that one market holds up past its time stops the others (O8).
    LapsesByMarket,
    /// A market's keeper picks every trade from one book (D4).
    OneBook,
    /// A book runs its entries from one line, and a self-trade ends the newer order (D8, D10).
    OneLine,
    /// A switch that has fired stops no market again (O8).
    SingleFirings,
    /// Client ids that look alike are one (O9).
    IdsByLook,
    /// Orders have client ids of their own (O9).
    OrdersApart,
    /// A citation has a mark of its header (O8).
    CitedMarks,
    /// Only a setting with a date puts off a switch, and it may have a client id (O8).
    DatedRenewals,
    /// The founders' switch for all assets fires in a group that has joined since (L9).
    FoundersSwitches,
    /// The sale that empties an account pays only the fee that is left (O2).
    LastSales,
}

pub(super) trait Has {
    fn has(self, rule: Rule) -> bool;
}

impl Has for Rules {
    fn has(self, rule: Rule) -> bool {
        use Rule::*;
        let since = match rule {
            Stops | WholeAnswers | UsableAccounts | Countersigning | PaidRoom => 2,
            CitedHeights | LastingIds | OneAdmission => 3,
            PromptSwitches | EarlyBars | PassingSwitches | OwnDelays | HeardClocks => 4,
            AbridgedIds | PayersIds => 5,
            SignedClaims | DatedSwitches | LastingRevocations | ReducedClaims | LapsesByMarket
            | PairingByEscrow => 6,
            OneBook => 7,
            OneLine | LastSales => 8,
            SingleFirings | IdsByLook | OrdersApart | CitedMarks | DatedRenewals
            | FoundersSwitches => 7,
        };
        self >= Rules(since)
    }
}
