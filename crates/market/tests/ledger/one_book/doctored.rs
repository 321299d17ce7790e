//! The audit finds a keeper or a sender that has strayed from the book's rules (D23). Each test has a
//! group sign a true history anew, with one change.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_audit::{Report, Scope};
use harbourline_types::book::{Ending, Entry, Move, Reply, Ruling};
use harbourline_types::*;

fn script(delay: Millis) -> Script {
    Script::on(with_delay((2, 3), delay), Conditions::CALM, 1)
}

/// `edit` gets each record with its commit's time.
pub fn sign_anew(s: &mut Script, group: GroupId, mut edit: impl FnMut(&mut Millis, &mut Record)) {
    let (genesis, mut previous, mut last) = (s.genesis.clone(), Digest::ZERO, 0);
    for commit in &mut s.groups[group.index()].history {
        let mut records = Vec::from_iter(commit.clone().into_whole().decoded().map(|it| it.1));
        let Header { height, time, .. } = commit.header.header;
        last = last.max(time);
        records.iter_mut().for_each(|record| edit(&mut last, record));
        *commit = fixture::certify(&genesis, (group, height, last), previous, &records).stored;
        previous = commit.header.header.digest(genesis.id());
    }
}

fn edit_moves(s: &mut Script, mut edit: impl FnMut(&mut Vec<Move>)) {
    sign_anew(s, BASE, |_, record| {
        if let Record::Ran(ran) = record {
            edit(&mut ran.moves);
        }
    });
}

fn edit_messages(s: &mut Script, group: GroupId, mut edit: impl FnMut(&mut Message)) {
    sign_anew(s, group, |_, record| {
        if let Record::Sent(envelope) = record {
            edit(&mut envelope.message);
        }
    });
}

fn edit_replies(s: &mut Script, edit: impl Fn(&mut Vec<Reply>)) {
    edit_messages(s, BASE, |message| {
        if let Message::Replies(said) = message {
            edit(&mut said.replies);
        }
    });
}

fn edit_entered(s: &mut Script, edit: impl Fn(&mut Entry)) {
    edit_moves(s, |moves| {
        for next in moves {
            if let Move::Entered(_, entry) = next {
                edit(entry);
            }
        }
    });
}

/// Changes the entries in both groups' histories alike.
fn edit_entries(s: &mut Script, edit: impl Fn(&mut Entry)) {
    edit_entered(s, &edit);
    edit_messages(s, QUOTE, |message| {
        if let Message::Entries(sent) = message {
            sent.entries.iter_mut().for_each(&edit);
        }
    });
}

#[track_caller]
fn assert_found(report: Report, words: &str) {
    assert!(format!("{:?}", report.violations).contains(words), "{}", report.verdict());
}

fn only(group: GroupId) -> Scope {
    Scope { distrusted: vec![if group == BASE { QUOTE } else { BASE }], live: false }
}

/// Two like offers of one owner.
fn two_offers(s: &mut Script, limit: Limit) -> [ActionId; 2] {
    [(); 2].map(|()| s.rest(0, limit))
}

fn find<T>(s: &Script, group: GroupId, pick: impl FnMut(&Record) -> Option<T>) -> T {
    s.records(group).find_map(pick).unwrap()
}

/// Has each of two offers be placed where the other was, so that whoever took the first took the second.
pub fn swap(s: &mut Script, offers: [ActionId; 2]) {
    let other = |id: ActionId| offers.iter().position(|offer| *offer == id).map(|at| 1 - at);
    let requests = offers.map(|id| {
        find(s, id.group, |record| record.request().filter(|it| it.request.id_at(0) == id).cloned())
    });
    sign_anew(s, offers[0].group, |_, record| match record {
        Record::Admitted(signed) => {
            other(signed.request.id_at(0)).inspect(|at| *signed = requests[*at].clone());
        }
        Record::Escrowed(Escrowed { id, .. }) | Record::Completed(Completed { id, .. }) => {
            other(*id).inspect(|at| *id = offers[*at]);
        }
        _ => {}
    });
    edit_entries(s, |entry| {
        if let Entry::Place { order, .. } = entry
            && let Some(at) = other(order.party.order)
        {
            (order.party.order, order.serial) =
                (offers[at], Serial::of(requests[at].request.stamp));
        }
    });
    edit_replies(s, |replies| {
        for reply in replies {
            if let Reply::Ruled(id, Ruling::Rests) = reply {
                other(*id).inspect(|at| *id = offers[*at]);
            }
        }
    });
}

#[test]
fn one_pick_is_swapped_for_a_later_offer_at_its_price() {
    for (offer, taker) in [(sell(100, 1), buy(100, 1)), (buy(100, 1), sell(100, 1))] {
        for (is_sweep, words) in [(false, "should have"), (true, "ahead of")] {
            let mut s = script(FENCED);
            let offers = two_offers(&mut s, offer);
            _ = if is_sweep { s.sweep(1, &[(taker, &[])]) } else { s.place(1, taker, Ioc) };
            s.finish();
            swap(&mut s, offers);
            assert_found(s.audit(), words);
            assert_found(s.audit_within(&only(BASE)), words);
            swap(&mut s, offers);
            assert_eq!(s.audit().verdict(), "ok");
        }
    }
}

#[test]
fn an_audit_of_one_group_says_what_it_could_not_check() {
    let mut s = script(FENCED);
    s.rest(0, buy(100, 1));
    s.place(1, sell(100, 1), Ioc);
    s.finish();
    assert_eq!(s.audit().unchecked, [""; 0]);
    for (group, words) in [(BASE, "needs A1's history"), (QUOTE, "priority of the bids in A0/A1")] {
        let report = s.audit_within(&only(group));
        assert_eq!(report.verdict(), "ok");
        assert!(matches!(&report.unchecked[..], [what] if what.contains(words)), "{report:?}");
    }
}

#[test]
fn so_does_one_of_a_pruned_history() {
    for (group, words) in [(QUOTE, "needs A1's history"), (BASE, "needs A0's history")] {
        let mut s = self_trade();
        s.groups[group.index()].history.drain(..2);
        let report = s.audit();
        assert!(matches!(&report.unchecked[..], [what] if what.contains(words)), "{report:?}");
        assert!(
            report.violations.iter().all(|it| it.to_string().contains("has this commit")),
            "{}",
            report.verdict()
        );
    }
}

fn self_trade() -> Script {
    let mut s = script(FENCED);
    s.rest(0, sell(100, 1));
    s.rest(1, sell(101, 1));
    s.place(0, buy(101, 1), Ioc);
    s.run_for(100);
    s.rest(1, sell(102, 1));
    s.finish();
    s
}

/// A bid rests and is cancelled, between two others.
fn bids() -> Script {
    let mut s = script(FENCED);
    let [_, cancelled, _] = [90, 91, 92].map(|price| s.rest(0, buy(price, 1)));
    s.cancel(0, cancelled);
    s.finish();
    s
}

#[test]
fn a_bid_that_rests_is_told_that_it_has_ended() {
    let mut s = bids();
    edit_replies(&mut s, |replies| {
        if let Some(Reply::Ruled(_, ruling @ Ruling::Rests)) = replies.first_mut() {
            *ruling = Ruling::Ended(Ending::Ran);
        }
    });
    assert_found(s.audit(), "and not Rests");
}

#[test]
fn a_bid_is_told_nothing() {
    let mut s = bids();
    edit_replies(&mut s, |replies| replies.retain(|reply| !matches!(reply, Reply::Ruled(..))));
    assert_found(s.audit(), "is not told its ruling");
}

fn lower_the_price(entry: &mut Entry) {
    if let Entry::Place { order, .. } = entry {
        order.limit.price -= 1;
    }
}

#[test]
fn a_keeper_runs_another_entry_than_was_sent() {
    let mut s = bids();
    edit_entered(&mut s, lower_the_price);
    assert_found(s.audit(), "ran otherwise than sent");
}

#[test]
fn either_group_enters_another_order_than_was_signed() {
    for limit in [buy(100, 1), sell(100, 1)] {
        let mut s = script(FENCED);
        s.rest(0, limit);
        s.finish();
        edit_entries(&mut s, lower_the_price);
        assert_found(s.audit(), "entered otherwise than as signed");
    }
}

#[test]
fn either_group_enters_a_later_order_first() {
    for limit in [buy(100, 1), sell(100, 1)] {
        let mut s = script(FENCED);
        s.flood(0, Order::new(limit, Gtc), 2);
        s.finish();
        edit_moves(&mut s, |moves| moves.rotate_left(2));
        edit_messages(&mut s, QUOTE, |message| {
            if let Message::Entries(sent) = message {
                sent.entries.reverse();
            }
        });
        assert_found(s.audit(), "is entered ahead of");
    }
}

#[test]
fn a_keeper_leaves_out_an_entry() {
    let mut s = bids();
    let left_out = find(&s, QUOTE, Record::subject);
    edit_moves(&mut s, |moves| {
        if matches!(moves[0], Move::Entered(ticket, _) if ticket.number == 1) {
            moves.clear();
        }
    });
    edit_replies(&mut s, |all| {
        all.retain(|it| !matches!(it, Reply::Ruled(id, _) if *id == left_out))
    });
    assert_found(s.audit(), "entry 1 of group 1 never ran");
}

#[test]
fn an_end_is_entered_that_nobody_asked_for() {
    let mut s = bids();
    let first = find(&s, QUOTE, Record::subject);
    edit_entries(&mut s, |entry| {
        if let Entry::End { order, .. } = entry {
            *order = first;
        }
    });
    assert_found(s.audit(), "taken from its book without cause");
}

#[test]
fn a_sender_closes_a_bid_as_if_by_a_ruling() {
    let mut s = bids();
    sign_anew(&mut s, QUOTE, |_, record| {
        if let Record::Closed(closed) = record {
            closed.cause = CloseCause::SelfTrade;
        }
    });
    assert_found(s.audit(), "its book has not ended it");
}

/// An ask is cancelled just as an order for half of it is sent.
fn cancel_in_a_race(delay: Millis) -> Script {
    let mut s = script(delay);
    let ask = s.rest(0, sell(100, 2));
    s.cancel(0, ask);
    let taker = s.place(1, buy(100, 1), Ioc);
    s.finish();
    assert_eq!(s.outcome(taker), Ok(1));
    s
}

#[test]
fn an_end_takes_effect_with_no_answer_to_its_question() {
    let mut s = cancel_in_a_race(FENCED);
    edit_moves(&mut s, |moves| moves.retain(|next| !matches!(next, Move::Heard(_))));
    assert_found(s.audit(), "comes before its fence");
}

#[test]
fn an_answer_is_put_ahead_of_an_order_that_came_before_it() {
    let mut s = cancel_in_a_race(200);
    edit_moves(&mut s, |moves| {
        if matches!(moves[0], Move::Entered(ticket, _) if ticket.side == Side::Buy) {
            moves.insert(0, Move::Heard(1));
        }
    });
    assert_found(s.audit(), "a fence passed before entry 1");
}

#[test]
fn an_end_takes_effect_within_its_delay() {
    let mut s = cancel_in_a_race(200);
    sign_anew(&mut s, BASE, |time, record| {
        if matches!(record, Record::Ran(ran) if matches!(ran.moves[0], Move::Entered(_, Entry::End { .. })))
        {
            *time += 1;
        } else if let Record::Sent(Envelope { message: Message::Replies(said), .. }) = record {
            said.time = *time;
        }
    });
    assert_found(s.audit(), "comes before its delay is over");
}

#[test]
fn an_ask_is_closed_while_its_end_still_waits() {
    let mut s = cancel_in_a_race(200);
    edit_moves(&mut s, |moves| {
        if matches!(moves[..], [Move::Released(_)]) {
            moves.clear();
        }
    });
    assert_found(s.audit(), "its book has not ended it");
}

#[test]
fn an_order_is_kept_waiting_for_nothing() {
    let mut s = bids();
    edit_moves(&mut s, |moves| {
        if let Some(at) = moves.iter().position(|next| matches!(next, Move::Released(_))) {
            let Move::Released(ticket) = moves[at] else { unreachable!() };
            moves.insert(at, Move::Waits { ticket, holds: true });
        }
    });
    assert_found(s.audit(), "waits for nothing");
}

#[test]
fn the_end_of_a_fill_is_kept_from_its_book() {
    let mut s = script(FENCED);
    s.rest(0, sell(100, 2));
    s.rest(1, buy(100, 1));
    s.rest(1, buy(90, 1));
    s.finish();
    edit_moves(&mut s, |moves| moves.retain(|next| !matches!(next, Move::FillEnded(_))));
    assert_found(s.audit(), "do not come back");
}

#[test]
fn an_offer_is_picked_after_its_expiry() {
    for (offer, taker) in [(sell(100, 1), buy(100, 1)), (buy(100, 1), sell(100, 1))] {
        let mut s = script(FENCED);
        let expiry = s.now + 100;
        s.order(0, Order { expires_at: Some(expiry), ..Order::new(offer, Gtc) });
        s.run_for(40);
        s.place(1, taker, Ioc);
        s.finish();
        let is_bound = |next: &Move| matches!(next, Move::Bound { .. });
        sign_anew(&mut s, BASE, |time, record| {
            if matches!(record, Record::Ran(ran) if ran.moves.iter().any(is_bound)) {
                *time = expiry;
            }
        });
        // A sale's date moves with its commit.
        edit_entered(&mut s, |entry| {
            if let Entry::Place { order, .. } = entry
                && (order.limit.side, order.tif) == (Side::Sell, Ioc)
            {
                order.date = expiry;
            }
        });
        assert_found(s.audit(), "fewer than 1 picks");
    }
}

/// The sender refuses a fill that is dated too far ahead (F2), and then says that the bid was gone.
#[test]
fn a_sender_keeps_an_open_bid_from_its_pick() {
    for is_reduced in [false, true] {
        let (mut s, ahead) = (script(FENCED), 700_000);
        s.groups[BASE.index()].ahead = ahead;
        let order = s.rest(0, buy(100, 2));
        is_reduced.then(|| s.act(0, QUOTE, Action::Reduce { order, market: MarketId(0), lots: 1 }));
        s.run_for(40);
        let request = s.request(1, BASE, vec![Action::Place(Order::new(sell(100, 1), Ioc))]);
        let taker = s.submit(1, &Request { admit_by: request.admit_by + ahead, ..request });
        s.finish();
        assert_eq!(s.outcome(taker), Err(Reason::GroupUnreachable));
        edit_messages(&mut s, QUOTE, |message| {
            if let Message::Fill(_, Step::Refused(reason)) = message {
                *reason = Reason::NotEnoughOffered;
            }
        });
        assert_found(s.audit(), "is open, but kept from");
    }
}

#[test]
fn an_order_or_an_edit_is_given_another_date() {
    let cases = [(sell(100, 1), -1), (sell(100, 1), 1), (buy(100, 1), -1)];
    for ((limit, by), is_edit) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut s = script(0);
        let old = s.rest(0, limit);
        s.order(0, Order { replaces: Some(old), ..Order::new(Limit { price: 101, ..limit }, Gtc) });
        s.finish();
        edit_entries(&mut s, |entry| match entry {
            Entry::Place { order, .. } if !is_edit => order.date = order.date.strict_add_signed(by),
            Entry::Replace(it) if is_edit => it.order.date = it.order.date.strict_add_signed(by),
            _ => {}
        });
        assert_found(s.audit(), "is misdated");
    }
}

#[test]
fn a_stop_spares_more_in_its_book_than_was_signed() {
    for limit in [buy(100, 1), sell(100, 1)] {
        let mut s = script(0);
        let offer = s.rest(0, limit);
        s.act(0, offer.group, Action::CancelAll { market: None });
        s.finish();
        let stamp = find(&s, offer.group, |record| Some(record.request()?.request.stamp));
        edit_entries(&mut s, |entry| {
            if let Entry::Stop(stop) = entry {
                stop.scope = harbourline_types::book::Scope::AllButFrom(Serial::of(stamp));
            }
        });
        assert_found(s.audit(), "stopped without cause");
    }
}

#[test]
fn a_stop_does_not_list_a_fill_that_is_under_way() {
    for limit in [buy(100, 1), sell(100, 1)] {
        let mut s = script(0);
        let offer = s.rest(0, limit);
        s.place(1, Limit { side: limit.side.opposite(), ..limit }, Ioc);
        while !s.records(offer.group).any(|it| matches!(it, Record::Claimed(_))) {
            s.run_for(1);
        }
        s.act(0, offer.group, Action::CancelAll { market: None });
        s.finish();
        sign_anew(&mut s, offer.group, |_, record| {
            if let Record::Stopped { under_way, .. } = record {
                under_way.iter_mut().for_each(|fill| fill.sequence += 1);
            }
        });
        assert_found(s.audit(), "did not list");
    }
}

#[test]
fn a_stop_is_kept_from_its_book() {
    let mut s = script(200);
    s.rest(0, buy(100, 2));
    s.act(0, QUOTE, Action::CancelAll { market: None });
    s.run_for(50);
    s.place(1, sell(100, 1), Ioc);
    s.finish();
    edit_entries(&mut s, |entry| {
        if let Entry::Stop(stop) = entry {
            *entry = Entry::Revoked { market: stop.market, owner: stop.owner, key: KeyMark::OWNER };
        }
    });
    assert_found(s.audit(), "its owner's stop is not entered");
}

#[test]
fn an_upgrade_ends_an_offer_that_no_order_has_passed() {
    use harbourline_market::rows::Row;
    for limit in [sell(100, 1), buy(100, 1)] {
        let mut s = script(FENCED);
        let offer = s.rest(0, limit);
        s.run_for(40);
        crate::upgrades::upgrade_all(&mut s);
        s.groups[offer.group.index()]
            .import(|row| if row == Row::LastFill(0) { Row::Passed(offer) } else { row });
        s.rest(1, limit);
        s.run_for(3_000);
        assert_found(s.audit(), "no order has passed it");
    }
}

/// An edit would take the only ask, and waits for its delay. So does what `follows` it.
fn behind_an_edit(follows: impl Fn(&mut Script, ActionId)) -> Script {
    let mut s = script(200);
    let (ask, old) = (s.rest(0, sell(100, 1)), s.rest(1, buy(90, 1)));
    s.order(1, Order { replaces: Some(old), ..Order::new(buy(100, 1), Gtc) });
    s.run_for(5);
    follows(&mut s, ask);
    s.finish();
    s
}

/// Has the last of the entries that one commit released go first.
fn release_the_last_first(s: &mut Script) {
    edit_moves(s, |moves| {
        let released = moves.iter().enumerate().filter(|it| matches!(it.1, Move::Released(_)));
        if let [first, .., last] = Vec::from_iter(released.map(|it| it.0))[..] {
            moves.swap(first, last);
        }
    });
}

#[test]
fn an_order_takes_what_an_earlier_edit_waits_for() {
    let mut s = behind_an_edit(|s, _| _ = s.place(2, buy(100, 1), Ioc));
    release_the_last_first(&mut s);
    assert_found(s.audit(), "takes what the earlier");
}

#[test]
fn a_cancel_ends_what_an_earlier_edit_waits_for() {
    let mut s = behind_an_edit(|s, ask| _ = s.cancel(0, ask));
    release_the_last_first(&mut s);
    assert_found(s.audit(), "passes an earlier entry that needs its offer");
}

#[test]
fn an_edit_is_denied_its_turn_or_barred_from_taking() {
    let mut s = behind_an_edit(|_, _| ());
    edit_moves(&mut s, |moves| {
        for next in moves {
            if let Move::Waits { holds, .. } = next {
                *holds = false;
            }
        }
    });
    assert_found(s.audit(), "is denied its turn");
    let mut s = behind_an_edit(|_, _| ());
    edit_moves(&mut s, |moves| {
        if let [Move::Waits { .. }, Move::Released(ticket), ..] = moves[..] {
            moves.insert(0, Move::Barred(ticket));
        }
    });
    assert_found(s.audit(), "is barred for nothing");
}
