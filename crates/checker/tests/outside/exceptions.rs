//! Early expiries, and what a sender that is alone may do, each just inside and just outside its rule (D14, D18).

use crate::books::is_caught;
use crate::story::{Story, end, place, placing};
use harbourline_checker::entries::{Ending, Entries, Move, Placing, Replies, Ruling, Serial, Word};
use harbourline_checker::wire::{Side::*, *};

const OWNER: Key = Bytes([1; 32]);

/// Signs a gtc of 2 lots.
fn sign(story: &mut Story, side: Side, expires_at: Option<u64>) -> (Id, Limit) {
    let limit = Limit { market: 0, side, price: 100, lots: 2 };
    let order = Order { limit, tif: Tif::Gtc, expires_at, replaces: None, fee: None };
    (story.sign((1, 1), side, None, Action::Place(order)), limit)
}

fn escrow(story: &mut Story, (id, limit): (Id, Limit)) {
    let (amount, offer) = (story.cost(limit), Some(limit));
    story.answer(
        limit.side,
        id,
        vec![Record::Escrowed { id, owner: OWNER, amount, offer, claiming: false }],
    );
}

#[test]
fn only_an_ask_is_refused_ahead_of_its_expiry_and_by_a_round_trip_at_most() {
    let refused = |side, life| {
        let mut story = Story::new(0);
        let expiry = story.now() + life;
        let (id, _) = sign(&mut story, side, Some(expiry));
        story.answer(side, id, vec![Record::Refused { id, owner: OWNER, reason: Reason::Expired }]);
        story.verdict("reasons are true")
    };
    assert_eq!([refused(Sell, 2000), refused(Buy, 0)], [""; 2]);
    is_caught(refused(Sell, 2001), "without cause");
    is_caught(refused(Buy, 1), "without cause");
}

#[test]
fn an_ask_closes_ahead_of_its_expiry_only_once_its_senders_clock_is_there() {
    let closed = |behind: u64, is_told_first: bool| {
        let mut story = Story::new(0);
        let expiry = story.now() + 500;
        let ask @ (order, _) = sign(&mut story, Sell, Some(expiry));
        escrow(&mut story, ask);
        story.after(10);
        is_told_first.then(|| story.make(Move::Time(expiry - behind)));
        let close =
            Record::Closed { order, owner: OWNER, cause: Cause::Expired, filled: 0, released: 2 };
        story.answer(Sell, order, vec![close]);
        story.after(10);
        story.make(Move::Time(expiry + 1));
        story.verdict("no receipt lost")
    };
    assert_eq!(closed(0, true), "");
    is_caught(closed(1, true), "closed by Expired");
    is_caught(closed(0, false), "closed by Expired");
}

#[test]
fn a_bid_comes_again_only_if_it_was_saved_and_once_for_each_refusal_as_contended() {
    let entered = |is_saved: bool, reason, again: &[u64]| {
        let mut story = Story::new(0);
        let bid @ (id, _) = sign(&mut story, Buy, None);
        let (party, serial) = (Party { order: id, owner: OWNER }, Serial { session: 1, place: 2 });
        let send = |story: &mut Story, lots| {
            let entry = place(Placing { party, serial, ..placing(10, Buy, lots, 100, Tif::Gtc) });
            let entries = vec![entry.clone()];
            story.say(Buy, Message::Entries(Entries { first: 1, entries, heard: None }));
            story.enter(Buy, entry);
        };
        send(&mut story, 2);
        is_saved.then(|| escrow(&mut story, bid));
        let replies = vec![Word::Ruled(id, Ruling::Ended(Ending::Refused(reason)))];
        story.say(Sell, Message::Replies(Replies { replies, question: None, time: story.now() }));
        story.after(10);
        again.iter().for_each(|lots| send(&mut story, *lots));
        story.verdict("entered as signed")
    };
    assert_eq!(entered(true, Reason::Contended, &[2]), "");
    is_caught(entered(true, Reason::Contended, &[2, 2]), "nobody signed");
    is_caught(entered(true, Reason::Contended, &[3]), "nobody signed");
    is_caught(entered(true, Reason::WouldTake, &[2]), "nobody signed");
    is_caught(entered(false, Reason::Contended, &[2]), "nobody signed");
}

#[test]
fn a_senders_word_that_it_is_alone_ends_the_delay_only_of_its_own_earlier_ends() {
    let ending = |side, question, is_earlier: bool| {
        let mut story = Story::new(50);
        let early = is_earlier.then(|| story.enter(side, end(10)));
        story.make(Move::Heard(question));
        let ticket = early.unwrap_or_else(|| story.enter(side, end(10)));
        story.make(Move::Released(ticket));
        story.verdict("ends wait their turn")
    };
    assert_eq!(ending(Buy, 0, true), "");
    for verdict in [ending(Buy, 0, false), ending(Buy, 1, true), ending(Sell, 0, true)] {
        is_caught(verdict, "after only 0 ms");
    }
}
