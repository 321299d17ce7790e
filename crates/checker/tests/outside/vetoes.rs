//! Edits that place nothing, and stops that skip their wait, with and without a cause.

use crate::books::is_caught;
use crate::story::{Story, placing};
use harbourline_checker::entries::{Entries, Entry, Move, Placing, Scope, Serial};
use harbourline_checker::log::{Change, Decision, Event};
use harbourline_checker::wire::{Side::*, *};

const OWNER: Key = Bytes([1; 32]);
const AGENT: Key = Bytes([7; 32]);
/// The owner, and the session that signs the edit.
const MAKER: (u8, u32) = (1, 1);
/// An id that no founding market has.
const LISTED: u64 = 1 << 48;

/// Happens after the edit was signed, and 100 ms before it is left unplaced.
type Meanwhile = fn(&mut Story, Side, Id);

fn run(story: &mut Story, session: u32, side: Side, action: Action) {
    let id = story.sign((1, session), side, None, action);
    story.answer(side, id, vec![Record::Acknowledged { id, owner: OWNER, closed: 0 }]);
}

fn arm(story: &mut Story, side: Side, after_ms: u64) {
    run(story, 2, side, Action::CancelAllAfter { after_ms: Some(after_ms) });
}

fn arm_session(story: &mut Story, side: Side, session: u32) {
    let at = story.now() + 100;
    run(story, session, side, Action::CancelSessionAt { at });
}

fn decide(story: &mut Story, change: Change, in_ms: u64) {
    let from_us = (story.now() + in_ms) * 1000;
    let decision = Decision { market: LISTED, group: 0, change, from_us, to_us: u64::MAX };
    story.events.push(Event::Decided(decision));
}

/// Each reason, with something that happens and whether that is a cause of a veto.
const CASES: [(Reason, Meanwhile, bool); 14] = [
    (Reason::Stopped, |story, side, _| arm(story, side, 100), true),
    (Reason::Stopped, |story, side, _| arm(story, side, 101), false),
    (Reason::Stopped, |story, side, _| arm(story, side.opposite(), 100), false),
    (Reason::Stopped, |story, side, _| [100, 900].map(|ms| arm(story, side, ms))[0], false),
    (Reason::Stopped, |story, side, _| arm_session(story, side, 1), true),
    (Reason::Stopped, |story, side, _| arm_session(story, side, 2), false),
    (
        Reason::NotAuthorised,
        |story, side, _| run(story, 2, side, Action::RevokeKey { key: AGENT }),
        true,
    ),
    (
        Reason::NotAuthorised,
        |story, side, _| run(story, 2, side, Action::RevokeKey { key: OWNER }),
        false,
    ),
    (Reason::NotAuthorised, |story, side, _| arm(story, side, 100), false),
    (Reason::MarketHalted, |story, _, _| decide(story, Change::Halt, 0), true),
    (Reason::MarketHalted, |story, _, _| decide(story, Change::Halt, 20_000), false),
    (Reason::MarketHalted, |story, _, _| decide(story, Change::Delist, 0), false),
    (Reason::MarketDelisted, |story, _, _| decide(story, Change::Delist, 0), true),
    (Reason::MarketDelisted, |story, _, _| decide(story, Change::Halt, 0), false),
];

/// The agent signs an offer and an edit of it. Gives their ids.
fn edited(side: Side, before: impl Fn(&mut Story)) -> (Story, [Id; 2]) {
    let mut story = Story::new(50);
    before(&mut story);
    let mut sign = |replaces| {
        let limit = Limit { market: LISTED, side, price: 100, lots: 1 };
        let order = Order { limit, tif: Tif::Gtc, expires_at: None, replaces, fee: None };
        story.sign(MAKER, side, Some(AGENT), Action::Place(order))
    };
    let old = sign(None);
    let id = sign(Some(old));
    (story, [old, id])
}

/// `sent` is what the sender says just before the veto.
fn vetoed(
    side: Side,
    (reason, cause): (Reason, Meanwhile),
    sent: impl Fn(Id) -> Option<Entry>,
) -> String {
    let (mut story, [old, id]) = edited(side, |_| {});
    let order =
        Placing { party: Party { order: id, owner: OWNER }, ..placing(11, side, 1, 100, Tif::Gtc) };
    let ticket =
        story.enter(side, Entry::Replace { old, order, counts_picks: true, most_picked: 1 });
    cause(&mut story, side, id);
    story.after(100);
    if let Some(entry) = sent(id) {
        let entries = Entries { first: 1, entries: vec![entry.clone()], heard: None };
        story.say(Buy, Message::Entries(entries));
        story.enter(Buy, entry);
    }
    story.make(Move::Vetoed(ticket, reason));
    story.make(Move::Released(ticket));
    story.verdict("vetoes have causes")
}

#[test]
fn a_veto_with_no_cause_is_caught() {
    for (case, (reason, cause, is_true)) in CASES.into_iter().enumerate() {
        let told = |order| Some(Entry::Veto { market: 0, order, reason });
        let is_of_market = matches!(reason, Reason::MarketHalted | Reason::MarketDelisted);
        let verdicts = [
            vetoed(Sell, (reason, cause), |_| None),
            vetoed(Buy, (reason, cause), told),
            vetoed(Buy, (reason, cause), |_| None),
        ];
        let expected = [is_true, is_true, is_true && is_of_market];
        assert_eq!(verdicts.map(|it| it.is_empty()), expected, "case {case}");
    }
}

#[test]
fn a_bid_is_vetoed_only_for_a_switchs_stop_that_covers_it() {
    let behind = |scope| {
        let stop = |_| Some(Entry::Stop { market: 0, owner: OWNER, scope });
        vetoed(Buy, (Reason::Stopped, |_, _, _| {}), stop)
    };
    let through = |place| Scope::Switch { through: Some(Serial { session: 1, place }), due: 0 };
    assert_eq!(behind(through(11)), "");
    is_caught(behind(through(10)), "for nothing");
    is_caught(behind(Scope::AllButFrom(Serial { session: 2, place: 1 })), "for nothing");
}

fn unplaced(reason: Reason, before: impl Fn(&mut Story), cause: Meanwhile) -> String {
    let (mut story, [old, id]) = edited(Sell, before);
    cause(&mut story, Sell, id);
    story.after(100);
    let (owner, receipt) = (OWNER, Ref { group: id.group, height: 0, index: 0 });
    let (cause, reason) = (Cause::Replaced, Some(Some(reason)));
    let records = vec![
        Record::Closed { order: old, owner, cause, filled: 0, released: 1 },
        Record::Escrowed { id, owner, amount: 0, offer: None, claiming: true },
        Record::Completed { id, owner, receipt, fills: Vec::new(), filled: 0, resting: 0, reason },
    ];
    story.answer(Sell, id, records);
    story.verdict("answers tell all")
}

#[test]
fn an_edit_that_places_nothing_needs_the_cause_that_it_is_told() {
    const ALL: Action = Action::CancelAll { market: None };
    let others: [(Reason, Meanwhile, bool); 4] = [
        (Reason::Stopped, |story, side, _| run(story, 2, side, ALL), true),
        (
            Reason::Stopped,
            |story, side, _| run(story, 2, side, Action::CancelAll { market: Some(0) }),
            false,
        ),
        (
            Reason::CancelledFirst,
            |story, side, order| run(story, 2, side, Action::Cancel { order }),
            true,
        ),
        (Reason::CancelledFirst, |story, side, _| run(story, 2, side, ALL), false),
    ];
    for (case, (reason, cause, is_true)) in CASES.into_iter().chain(others).enumerate() {
        let verdict = unplaced(reason, |_| {}, cause);
        assert_eq!(verdict.is_empty(), is_true, "case {case}: {verdict}");
    }
    let long_ago = |story: &mut Story| {
        run(story, 2, Sell, ALL);
        arm(story, Sell, 100);
        [101, 1].into_iter().for_each(|ms| story.after(ms));
    };
    is_caught(unplaced(Reason::Stopped, long_ago, |_, _, _| {}), "has no cause");
}

#[test]
fn an_ioc_edit_that_is_cut_short_escrows_just_the_size_that_its_book_gave_it() {
    let escrowing = |lots| {
        let mut story = Story::new(0);
        story.ask(10, 5, 100);
        story.buy(20, 2, 100, &[(10, 2, 100)]);
        let (old, order) = (crate::story::id(10), placing(11, Sell, 5, 100, Tif::Ioc));
        let Placing { limit, tif, .. } = order;
        let signed = Order { limit, tif, expires_at: None, replaces: Some(old), fee: None };
        let (id, owner) = (story.sign(MAKER, Sell, None, Action::Place(signed)), OWNER);
        let order = Placing { party: Party { order: id, owner }, ..order };
        let ticket =
            story.enter(Sell, Entry::Replace { old, order, counts_picks: true, most_picked: 5 });
        story.make(Move::Released(ticket));
        let amount = story.cost(Limit { lots, ..limit });
        let receipt = Record::Escrowed { id, owner, amount, offer: None, claiming: true };
        story.answer(
            Sell,
            id,
            vec![receipt, Record::Refused { id, owner, reason: Reason::Contended }],
        );
        story.verdict("escrow is exact")
    };
    assert_eq!([5, 3].map(escrowing), [""; 2]);
    [4, 2].into_iter().for_each(|lots| is_caught(escrowing(lots), "and not"));
}

#[test]
fn a_stop_that_carries_a_false_time_or_that_of_too_short_a_switch_is_caught() {
    let stopping = |settings: &[u64], (due_in, through), sent_in| {
        let mut story = Story::new(50);
        settings.iter().for_each(|ms| arm(&mut story, Sell, *ms));
        let scope = Scope::Switch { through, due: story.now() + due_in };
        story.after(sent_in);
        story.enter(Sell, Entry::Stop { market: 0, owner: OWNER, scope });
        story.verdict("stops carry true times")
    };
    assert_eq!(stopping(&[50], (50, None), 50), "");
    for verdict in [
        stopping(&[], (50, None), 50),
        stopping(&[49], (49, None), 50),
        stopping(&[60], (50, None), 60),
        stopping(&[60], (60, None), 59),
        stopping(&[50, 900], (50, None), 50),
        stopping(&[50], (50, Some(Serial { session: 2, place: 1 })), 50),
    ] {
        is_caught(verdict, "of no switch");
    }
}

#[test]
fn a_switchs_offer_closes_within_four_and_a_half_seconds_of_its_groups_running_time() {
    let closing = |stall_ms, running_ms| {
        let mut story = Story::new(0);
        let limit = Limit { market: 0, side: Sell, price: 100, lots: 1 };
        let order = Order { limit, tif: Tif::Gtc, expires_at: None, replaces: None, fee: None };
        let (id, owner) = (story.sign(MAKER, Sell, None, Action::Place(order)), OWNER);
        let receipt =
            Record::Escrowed { id, owner, amount: 1, offer: Some(limit), claiming: false };
        story.answer(Sell, id, vec![receipt]);
        arm_session(&mut story, Sell, 1);
        story.after(100);
        story.after(stall_ms);
        (0..running_ms / 100).for_each(|_| story.after(100));
        let cause = Cause::DeadMansSwitch;
        story.answer(
            Sell,
            id,
            vec![Record::Closed { order: id, owner, cause, filled: 0, released: 1 }],
        );
        story.verdict("a session's switch fires")
    };
    assert_eq!([closing(500, 4_100), closing(3_000, 4_600)], [""; 2]);
    [closing(500, 4_200), closing(3_000, 4_700)]
        .into_iter()
        .for_each(|it| is_caught(it, "was due"));
}
