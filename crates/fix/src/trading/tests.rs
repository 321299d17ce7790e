//! Requests, and the ledger's word on them in each order that it can come in.

use super::*;
use crate::calls::Failure;
use crate::message::time_text;
use crate::orders::Execution;
use crate::session::tests::{assert_sent, connected, frame_of};
use harbourline_types::{
    self as types, Action, CloseCause, Closed, Completed, Escrowed, Limit, Lots, Reason, Record,
    RecordRef, Seen, Side, Stamp, Ticks, fixture,
};
use std::future::ready;

mod copies;
mod status;
mod successors;
mod taking_back;

/// Sells in A0/A1 pay this group, and buys the next.
const BASE: GroupId = GroupId(0);
const QUOTE: GroupId = GroupId(1);

struct Rig {
    trading: Trading,
    wire: Wire,
    sequence: u64,
    /// The records so far, as one private commit. Nobody is shown its salts.
    history: Vec<Option<Record>>,
}

/// A signed action, with its step.
#[derive(Debug)]
struct Sent(u64, ActionId, Action);

/// A lot is 0.1, and a tick 0.1.
fn order(name: &str, side: u8, size: &str, price: u32) -> String {
    format!("35=D|{}", terms(name, side, size, price))
}

fn terms(name: &str, side: u8, size: &str, price: u32) -> String {
    format!("11={name}|55=A0/A1|54={side}|38={size}|40=2|44={price}")
}

fn replace(name: &str, old: &str, size: &str, price: u32) -> String {
    format!("35=G|41={old}|{}", terms(name, 2, size, price))
}

fn cancel(name: &str, old: &str) -> String {
    format!("35=F|41={old}|11={name}|55=A0/A1|54=2")
}

fn with_header(text: &str, header: &str) -> String {
    text.replacen('|', &format!("|{header}|"), 1)
}

impl Rig {
    fn new() -> Rig {
        let (genesis, key) = (fixture::small_network(3, 1, 1).0, fixture::trader_key(0));
        let state = State::new(*genesis.id(), key.public());
        let mut wire = connected(state, "35=A|34=1|98=0|108=30").wire;
        wire.unsent.clear();
        let trader = (Role::Trader, wire.state.account, Some(key));
        let trading = Trading::new((genesis, Config::default()), trader, mpsc::channel(1).0);
        Rig { trading, wire, sequence: 0, history: Vec::new() }
    }

    /// A rig with the sell order `a`, for 1 at 60, resting.
    fn resting() -> (Rig, Sent) {
        let mut rig = Rig::new();
        rig.ask(&order("a", 2, "1", 60));
        let [sent] = rig.sign(BASE);
        rig.receipt(&sent, 10).expect(&["150=0|11=a"]);
        (rig, sent)
    }

    /// A read that the request needs shows no change that the session lacks.
    fn ask(&mut self, text: &str) -> &mut Rig {
        for group in self.only_ask(text).trading.questions.start_reads() {
            self.trading.take(&mut self.wire, News::Head(group, Ok(0))).unwrap();
        }
        for name in self.trading.start_widenings() {
            self.trading.take(&mut self.wire, News::Assets(name)).unwrap();
        }
        self
    }

    fn only_ask(&mut self, text: &str) -> &mut Rig {
        let has_time = text.contains("|60=") || text.starts_with("35=H");
        let time =
            if has_time { String::new() } else { format!("|60={}", time_text(wall_clock())) };
        let frame = frame_of(&with_header(&format!("{text}{time}"), "34=2"));
        assert_eq!(frame.flaw, None, "{text}");
        self.trading.request(&mut self.wire, &frame.message).unwrap();
        self
    }

    #[track_caller]
    fn expect(&mut self, reports: &[&str]) -> &mut Rig {
        assert_sent(&mut self.wire, reports);
        self
    }

    /// The actions that it would send the group now.
    #[track_caller]
    fn sign<const N: usize>(&mut self, group: GroupId) -> [Sent; N] {
        self.sign_for(group, false)
    }

    #[track_caller]
    fn sign_for<const N: usize>(&mut self, group: GroupId, is_for_cancels: bool) -> [Sent; N] {
        self.sign_any(group, is_for_cancels).try_into().unwrap()
    }

    fn sign_any(&mut self, group: GroupId, is_for_cancels: bool) -> Vec<Sent> {
        self.sequence += 1;
        let stamp = Stamp { time: self.sequence, session: 7, sequence: self.sequence };
        self.trading.sign(&mut self.wire, group, (stamp, Seen::default()), is_for_cancels);
        let mut sent = Vec::new();
        for Call { request, steps, .. } in self.trading.unsent.drain(..) {
            let actions = request.request.identified().zip(steps);
            sent.extend(actions.map(|((id, action), step)| Sent(step, id, action.clone())));
        }
        sent
    }

    /// Signs one action, which its group then admits.
    #[track_caller]
    fn admit(&mut self, group: GroupId) -> Sent {
        let [sent] = self.sign(group);
        note_admitted(&mut self.wire, sent.1);
        sent
    }

    fn answer(&mut self, sent: &Sent, closed: u32) -> &mut Rig {
        let outcome = Ok(Effect::Acknowledged { closed });
        self.trading.take_outcome(&mut self.wire, (sent.0, sent.1), outcome);
        self
    }

    fn fail(&mut self, sent: &Sent, kind: FailureKind) -> &mut Rig {
        let outcome = Err(Failure { kind, text: "it failed".into() });
        self.trading.take_outcome(&mut self.wire, (sent.0, sent.1), outcome);
        self
    }

    fn record(&mut self, record: Record) -> &mut Rig {
        self.history.push(None);
        let at = RecordRef { group: BASE, height: 1, index: self.history.len() as u32 };
        self.trading.take_record(&mut self.wire, &record, (at, 0));
        self.history.push(Some(record));
        self
    }

    /// Has the group forget an action, and serves what is then looked for in history.
    fn forget(&mut self, sent: &Sent) -> &mut Rig {
        self.trading.take(&mut self.wire, News::Forgotten(sent.0, sent.1, 0)).unwrap();
        for ((step, id), streaks) in std::mem::take(&mut self.trading.untraced) {
            let read =
                |at: RecordRef| ready(self.history.get(at.index as usize).cloned().flatten());
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let trace = runtime.block_on(crate::trace::trace(id, &streaks, read));
            self.trading.take(&mut self.wire, News::Traced(step, id, trace)).unwrap();
        }
        self
    }

    /// Has a cancel-all close `count` orders that the session never had.
    fn stop_others(&mut self, id: ActionId, count: u32, is_answered: bool) -> &mut Rig {
        let owner = self.wire.state.account;
        self.record(Record::Stopped { owner, market: None, by: Some(id), under_way: vec![] });
        for _ in 0..count {
            let order = ActionId::new(BASE, 1, &owner, self.history.len() as u64);
            let cause = CloseCause::CancelAll;
            self.record(Record::Closed(Closed {
                order,
                owner,
                cause,
                filled: 0,
                released: 0,
                claims: None,
            }));
        }
        if is_answered {
            self.record(Record::Acknowledged { id, owner, closed: count });
        }
        self
    }

    fn receipt(&mut self, sent: &Sent, lots: Lots) -> &mut Rig {
        let Action::Place(order) = &sent.2 else { panic!("{sent:?}") };
        let (offer, owner) = (Some(Limit { lots, ..order.limit }), self.wire.state.account);
        let receipt = Escrowed { id: sent.1, owner, amount: 0, offer, claiming: false };
        self.record(Record::Escrowed(receipt)).answer(sent, 0)
    }

    fn close(&mut self, sent: &Sent, cause: CloseCause) -> &mut Rig {
        let owner = self.wire.state.account;
        self.record(Record::Closed(Closed {
            order: sent.1,
            owner,
            cause,
            filled: 0,
            released: 0,
            claims: None,
        }))
    }

    fn fill(&mut self, sent: &Sent, lots: Lots, price: Ticks) -> &mut Rig {
        let fill = Execution::Fill { id: "t".into(), price, lots, is_taker: false, time: 0 };
        self.trading.take_execution(&mut self.wire, sent.1, fill);
        self
    }

    fn wait(&mut self, seconds: u64) -> &mut Rig {
        self.trading.tick_at(&mut self.wire, wall_clock() + seconds * 1000);
        self
    }

    /// Has the ledger take a replacement of `old`, which nothing holds.
    fn replace(&mut self, old: &Sent, names: (&str, &str), lots: Lots) -> Sent {
        let [new] = self.ask(&replace(names.0, names.1, "1", 61)).sign(BASE);
        let replaced = format!("150=5|11={}|41={}|37={}", names.0, names.1, self.order_id(names.1));
        self.close(old, CloseCause::Replaced).receipt(&new, lots).expect(&[&replaced]);
        new
    }

    fn order_id(&self, name: &str) -> String {
        self.wire.state.named(name).unwrap().order_id()
    }
}

#[test]
fn no_request_runs_twice_under_any_name_that_it_has_had() {
    let (mut rig, first) = Rig::resting();
    rig.fill(&first, 4, 600).expect(&["150=F"]);
    let second = rig.replace(&first, ("b", "a"), 6);
    rig.replace(&second, ("c", "b"), 6);
    let state = format!("39=1|14=0.4|151=0.6|37={}", first.1);
    rig.ask(&with_header(&order("a", 2, "1", 60), "97=Y"));
    rig.expect(&[&format!("150=I|11=c|41=a|{state}")]);
    rig.ask(&with_header(&replace("b", "a", "1", 61), "97=Y")).expect(&["150=I|11=c|41=b"]);
    for name in ["a", "c"] {
        rig.ask(&order(name, 1, "5", 1)).expect(&[&format!("150=8|103=6|11={name}|{state}")]);
    }
    rig.ask(&cancel("b", "c")).expect(&["35=9|102=6|39=1"]);
    rig.ask(&order("bad", 2, "0.01", 60)).expect(&["150=8"]);
    rig.ask(&with_header(&order("bad", 2, "1", 60), "97=Y")).expect(&["150=I|39=8"]);

    let all = "35=q|11=all|530=1|55=A0/A1|54=2";
    let [sent] = rig.ask(all).sign(BASE);
    rig.answer(&sent, 1).expect(&["35=r|531=1|533=1|54=2"]);
    rig.ask(&with_header(all, "97=Y")).expect(&["35=r|531=1|533=1"]);
    rig.ask(all).expect(&["35=r|531=0|532=0"]);
    assert!(rig.wire.state.steps.is_empty() && rig.wire.state.calls.is_empty());
}

#[test]
fn a_resend_from_before_what_is_remembered_does_not_run() {
    let (mut rig, mut part) = Rig::resting();
    let made_at = time_text(wall_clock() - 1);
    for n in 0..60 {
        let old = if n == 0 { "a".into() } else { format!("r{}", n - 1) };
        part = rig.replace(&part, (&format!("r{n}"), &old), 10);
    }
    assert!(rig.wire.state.use_of("a").is_none());
    let again = with_header(&order("a", 2, "1", 60), "97=Y");
    rig.ask(&format!("{again}|60={made_at}")).expect(&["150=8|103=8"]);
    rig.fill(&part, 10, 610).expect(&["150=F|11=r59|39=2"]);
}

#[test]
fn a_group_gets_its_next_request_only_once_it_has_admitted_the_last() {
    let mut rig = Rig::new();
    rig.ask(&order("a", 2, "1", 60)).ask("35=q|11=all|530=7").ask(&order("b", 2, "1", 60));
    let ([a], []) = (rig.sign(BASE), rig.sign(BASE));
    let [all] = rig.fail(&a, FailureKind::Lost).expect(&["150=8|11=a"]).sign(BASE);
    assert!(matches!((&a.2, &all.2), (Action::Place(_), Action::CancelAll { .. })));
    let [] = rig.sign(BASE);
    let [again] = rig.fail(&all, FailureKind::Lost).sign(BASE);
    assert!(again.2 == all.2 && again.1 != all.1);
    note_admitted(&mut rig.wire, again.1);
    let ([], [of_bids]) = (rig.sign(BASE), rig.sign(QUOTE));
    let [b] = rig.answer(&of_bids, 0).sign(BASE);
    let [] = rig.receipt(&b, 10).fail(&again, FailureKind::Lost).sign(BASE);
}

#[test]
fn an_order_that_waits_in_the_ledger_is_not_overtaken() {
    let mut rig = Rig::new();
    let [a, b] = rig.ask(&order("a", 2, "1", 60)).ask(&order("b", 2, "1", 60)).sign(BASE);
    let [] = rig.ask(&order("c", 2, "1", 60)).receipt(&a, 10).sign(BASE);
    let [_] = rig.receipt(&b, 10).sign(BASE);
}

#[test]
fn an_order_that_waits_is_not_overtaken_once_its_request_is_known_to_be_admitted() {
    for is_by_fate in [false, true] {
        let (mut rig, live) = Rig::resting();
        rig.ask(&order("b", 2, "1", 60)).ask(&order("x", 2, "1", 60)).ask(&cancel("c", "a"));
        let ([b, x], [c]) = (rig.sign(BASE), rig.sign(BASE));
        rig.close(&live, CloseCause::Cancel(c.1)).answer(&c, 0);
        match is_by_fate {
            true => rig.trading.take(&mut rig.wire, News::Admitted(b.1)).unwrap(),
            false => _ = rig.receipt(&x, 10),
        }
        assert!(rig.wire.state.calls.values().all(|call| call.is_admitted));
        let [] = rig.ask(&order("d", 2, "1", 60)).sign(BASE);
        if is_by_fate {
            let [] = rig.receipt(&x, 10).sign(BASE);
        }
        let [_] = rig.receipt(&b, 10).sign(BASE);
    }
}

fn replaces(sent: &Sent) -> bool {
    matches!(&sent.2, Action::Place(order) if order.replaces.is_some())
}

#[test]
fn orders_and_replacements_share_a_request_in_their_order() {
    let (mut rig, _) = Rig::resting();
    rig.trading.funds.free.insert(BASE, 1 << 60);
    rig.ask(&(order("x", 2, "1", 50) + "|59=3")).ask(&replace("b", "a", "1", 61));
    let sent = rig.ask(&order("y", 2, "1", 62)).sign::<3>(BASE);
    assert_eq!(sent.each_ref().map(replaces), [false, true, false]);
}

#[test]
fn a_new_order_waits_for_a_replacement_at_its_own_price() {
    let (mut rig, a) = Rig::resting();
    rig.trading.funds.free.insert(BASE, 1 << 60);
    let [b] = rig.ask(&replace("b", "a", "1", 61)).ask(&order("y", 2, "1", 61)).sign(BASE);
    let [] = rig.sign(BASE);
    let [y] = rig.close(&a, CloseCause::Replaced).receipt(&b, 10).sign(BASE);
    assert!(replaces(&b) && !replaces(&y));
}

#[test]
fn an_order_that_waits_can_be_cancelled() {
    let mut rig = Rig::new();
    let [a] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
    rig.trading.take(&mut rig.wire, News::Admitted(a.1)).unwrap();
    let [sent] = rig.ask(&cancel("c", "a")).sign(BASE);
    assert_eq!(sent.2, Action::Cancel { order: a.1 });
}

#[test]
fn a_cancel_that_its_market_delays_is_not_overtaken() {
    let (mut rig, live) = Rig::resting();
    let mut file = types::GenesisFile::clone(&rig.trading.genesis);
    file.cancel_delays.insert("A0/A1".into(), 50);
    rig.trading.genesis = Genesis::new(file).unwrap().into();
    let [b] = rig.ask(&order("b", 2, "1", 60)).ask(&cancel("c", "a")).sign(BASE);
    let [c] = rig.sign(BASE);
    let [] = rig.ask(&order("d", 2, "1", 60)).receipt(&b, 10).sign(BASE);
    let [_] = rig.close(&live, CloseCause::Cancel(c.1)).answer(&c, 0).sign(BASE);
}

#[test]
fn an_order_waits_for_another_group_only_if_that_could_change_what_it_does() {
    let sell = order("x", 2, "1", 70);
    for (earlier, later, free, waits) in [
        (&*sell, order("y", 1, "1", 69), 1 << 40, false),
        (&sell, order("y", 1, "1", 70), 1 << 40, true),
        (&sell, order("y", 1, "1", 69), 1, true),
        (&(sell.clone() + "|18=6"), order("y", 1, "1", 69), 1, false),
        (&replace("x", "a", "1", 70), order("y", 1, "1", 65), 1 << 40, true),
        (&replace("x", "a", "1", 70), order("y", 1, "1", 59), 1 << 40, false),
        (&cancel("x", "a"), order("y", 1, "1", 60) + "|18=6", 1 << 40, true),
        (&cancel("x", "a"), order("y", 1, "1", 59) + "|18=6", 1 << 40, false),
        ("35=q|11=x|530=1|55=A0/A1|54=2", order("y", 1, "1", 60) + "|18=6", 1 << 40, true),
    ] {
        let (mut rig, _) = Rig::resting();
        rig.trading.funds.free.extend([(BASE, 1 << 40), (QUOTE, free)]);
        let [first] = rig.ask(earlier).ask(&later).sign(BASE);
        if waits {
            let [] = rig.sign(QUOTE);
            rig.answer(&first, 0);
        }
        let [_] = rig.sign(QUOTE);
    }
}

#[test]
fn a_post_only_order_waits_for_a_taker_that_may_cancel_an_own_offer_in_its_way() {
    // The session's own offer is at 60.
    for (taker, price, waits) in [
        (order("x", 1, "1", 61), 60, true),
        (order("x", 1, "1", 61), 59, false),
        (order("x", 1, "1", 50) + "|59=3", 50, true),
        (order("x", 1, "1", 50) + "|59=3", 49, false),
    ] {
        let (mut rig, _) = Rig::resting();
        rig.ask(&taker).ask(&(order("y", 1, "1", price) + "|18=6"));
        if waits {
            let [x] = rig.sign(QUOTE);
            let [_] = rig.receipt(&x, 10).sign(QUOTE);
        } else {
            let [_, _] = rig.sign(QUOTE);
        }
    }
}

#[test]
fn an_order_waits_for_a_cancel_that_may_clear_an_own_offer_from_its_way() {
    // The session's own offer is at 60.
    let mass_cancel = "35=q|11=x|530=1|55=A0/A1|54=2".to_owned();
    for (earlier, price, waits) in
        [(mass_cancel, 59, true), (cancel("x", "a"), 60, true), (cancel("x", "a"), 59, false)]
    {
        let (mut rig, _) = Rig::resting();
        rig.ask(&earlier).ask(&order("y", 1, "1", price));
        assert_eq!(rig.sign_any(QUOTE, false).is_empty(), waits, "{earlier} before {price}");
    }
}

#[test]
fn a_term_is_honoured_or_named() {
    let mut rig = Rig::new();
    let unsupported = "168=20270101-00:00:00 15=EUR 210=1 388=0 389=1 64=20270101 63=0 12=1 13=3 \
        99=1 110=1 111=1 152=1 211=1 432=20270101 100=X 77=O 453=0";
    for field in unsupported.split(' ') {
        let text =
            format!("58=tag {}: this field is not supported", field.split('=').next().unwrap());
        rig.ask(&format!("{}|{field}", order("a", 2, "1", 60)));
        rig.expect(&[&format!("150=8|39=8|103=11|{text}")]);
    }
    rig.ask(&with_header(&order("a", 2, "1", 60), "128=elsewhere")).expect(&["150=8|103=11"]);
    rig.ask(&(order("a", 2, "1", 60) + "|1=another")).expect(&["150=8|103=15"]);
    rig.ask(&order("a", 2, "0", 60)).expect(&["150=8|39=8|103=13|58=tag 38: it must be above 0"]);
    rig.ask("35=H|11=a|55=A0/A1|54=2|790=s").expect(&["150=I|39=8|103=5|790=s"]);
    rig.ask("35=q|11=all|530=7|55=A0/A1").expect(&["35=r|531=0|532=0"]);
    rig.ask("35=q|11=all|530=1|55=none").expect(&["35=r|531=0|532=1"]);

    let own = format!("1={}|59=6|126=20990101-00:00:00.000|18=6", rig.wire.state.account);
    let [sent] = rig.ask(&format!("{}|{own}", order("a", 2, "1", 60))).sign(BASE);
    rig.receipt(&sent, 10).expect(&[&format!("150=0|{own}")]);
    rig.ask("35=H|11=a|55=A0/A1|54=2|790=s").expect(&[&format!("150=I|790=s|{own}")]);
    rig.ask(&(replace("b", "a", "1", 61) + "|210=1")).expect(&["35=9|434=2|39=0"]);
    rig.ask(&cancel("c", "a").replace("54=2", "54=1"))
        .expect(&["35=9|58=tag 54: it is not the order's"]);
    rig.ask(&(cancel("c", "a") + "|37=other")).expect(&["35=9|434=1"]);
    let [] = rig.sign(BASE);
}

#[test]
fn an_old_order_is_rejected_but_an_old_cancel_runs() {
    let ((mut rig, _), old) = (Rig::resting(), time_text(wall_clock() - 35_000));
    for header in [format!("52={old}"), format!("43=Y|122={old}")] {
        rig.ask(&with_header(&order("b", 2, "1", 60), &header)).expect(&["150=8|103=8"]);
        rig.ask(&with_header(&replace("b", "a", "1", 61), &header)).expect(&["35=9|434=2"]);
    }
    let [_] = rig.ask(&with_header(&cancel("c", "a"), &format!("52={old}"))).sign(BASE);
}

#[test]
fn a_fill_that_races_a_replacement_is_reported_first_on_the_old_terms() {
    let (mut rig, old) = Rig::resting();
    let [new] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
    rig.receipt(&new, 6).expect(&["150=E|39=E|11=b|41=a|44=60.0"]);
    rig.fill(&new, 6, 610).expect(&[]);
    rig.fill(&old, 4, 600).expect(&["150=F|39=E|11=a|44=60.0|31=60.0|14=0.4"]);
    rig.close(&old, CloseCause::Replaced).expect(&[
        "150=5|39=1|11=b|41=a|44=61.0|151=0.6",
        "150=F|39=2|11=b|31=61.0|14=1.0|151=0.0",
    ]);
}

#[test]
fn size_that_an_aborted_fill_takes_from_a_replacement_is_restated_and_not_lost_twice() {
    let (mut rig, old) = Rig::resting();
    let [new] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
    rig.receipt(&new, 6).close(&old, CloseCause::Replaced);
    rig.expect(&["150=E", "150=5|38=1.0", "150=D|378=5|38=0.6|151=0.6|14=0.0"]);
    let [Sent(.., Action::Place(next))] = rig.ask(&replace("c", "b", "1", 62)).sign(BASE) else {
        panic!("no replacement")
    };
    assert_eq!(next.limit.lots, 14);
}

#[test]
fn an_order_outlives_its_last_fill_while_its_replacement_waits_for_that() {
    let (mut rig, old) = Rig::resting();
    let [new] = rig.ask(&replace("b", "a", "1.5", 61)).sign(BASE);
    let (owner, cause) = (rig.wire.state.account, CloseCause::Replaced);
    rig.record(Record::Closing { order: old.1, owner, cause, released: 0 });
    rig.fill(&old, 10, 600).close(&old, cause).expect(&["150=E", "150=F|39=E|11=a|14=1.0"]);
    rig.receipt(&new, 5).expect(&["150=5|39=1|11=b|151=0.5"]);
}

#[test]
fn a_last_fill_that_leaves_nothing_for_a_waiting_replacement_says_filled() {
    let (mut rig, old) = Rig::resting();
    let [_] = rig.ask(&replace("b", "a", "1.0", 61)).sign(BASE);
    let (owner, cause) = (rig.wire.state.account, CloseCause::Replaced);
    rig.record(Record::Closing { order: old.1, owner, cause, released: 0 });
    rig.fill(&old, 10, 600).close(&old, cause).expect(&["150=E", "150=F|39=2|11=a|14=1.0"]);
}

#[test]
fn an_order_that_claims_first_is_new_only_once_it_rests() {
    for (resting, reports) in [(10, &["150=0|11=a|39=0"][..]), (0, &[])] {
        let mut rig = Rig::new();
        let [Sent(_, id, action)] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
        let (owner, receipt) =
            (rig.wire.state.account, RecordRef { group: BASE, height: 1, index: 0 });
        let offer = action.limits().next().copied();
        rig.record(Record::Escrowed(Escrowed { id, owner, amount: 1, offer, claiming: true }))
            .expect(&[]);
        let done =
            Completed { id, owner, receipt, fills: Vec::new(), filled: 0, resting, reason: None };
        rig.record(Record::Completed(done)).expect(reports);
    }
}

#[test]
fn a_post_only_order_that_its_book_turns_away_is_rejected_whichever_news_comes_first() {
    for is_history_first in [true, false] {
        let mut rig = Rig::new();
        let [sent] = rig.ask(&format!("{}|18=6", order("a", 2, "1", 60))).sign(BASE);
        let (id, owner, offer) = (sent.1, rig.wire.state.account, sent.2.limits().next().copied());
        rig.record(Record::Escrowed(Escrowed { id, owner, amount: 1, offer, claiming: true }));
        if is_history_first {
            rig.close(&sent, CloseCause::WouldTake);
        }
        rig.fail(&sent, FailureKind::Refused(Reason::WouldTake));
        rig.close(&sent, CloseCause::WouldTake).expect(&["150=8|11=a|39=8"]);
    }
}

#[test]
fn a_replacement_that_is_not_placed_ends_its_order() {
    let (mut rig, old) = Rig::resting();
    let [Sent(_, id, _)] = rig.ask(&replace("b", "a", "0.3", 61)).sign(BASE);
    rig.fill(&old, 4, 600).close(&old, CloseCause::Replaced).expect(&["150=F|14=0.4"]);
    let (owner, receipt) = (rig.wire.state.account, RecordRef { group: BASE, height: 1, index: 0 });
    rig.record(Record::Escrowed(Escrowed { id, owner, amount: 0, offer: None, claiming: true }));
    let reason = Some(Reason::AlreadyFilled);
    let done = Completed { id, owner, receipt, fills: Vec::new(), filled: 0, resting: 0, reason };
    rig.record(Record::Completed(done)).expect(&["150=5|39=2|11=b|41=a|38=0.4|14=0.4|151=0.0"]);
}

#[test]
fn an_order_that_ends_under_a_replacement_ends_for_its_own_reason() {
    let mut rig = Rig::new();
    let [fok, new] =
        rig.ask(&(order("a", 2, "1", 60) + "|59=4")).ask(&replace("b", "a", "1", 61)).sign(BASE);
    let released = Record::Released { order: fok.1, owner: rig.wire.state.account, amount: 0 };
    rig.receipt(&fok, 10);
    rig.record(released).fail(&new, FailureKind::Refused(Reason::NothingToReplace));
    rig.expect(&["150=0", "150=4|11=a|58=the rest did not fill", "35=9|11=b|102=0|39=4"]);

    let (mut rig, old) = Rig::resting();
    let [_] = rig.ask(&replace("b", "a", "1", 61)).ask(&cancel("c", "b")).sign(BASE);
    rig.close(&old, CloseCause::Expired).expect(&[
        "150=C|11=a",
        "35=9|11=b|39=C",
        "35=9|11=c|39=C",
    ]);
}

#[test]
fn a_cancel_behind_a_replacement_ends_whichever_order_is_left() {
    for is_refused in [false, true] {
        let (mut rig, old) = Rig::resting();
        let [new] = rig.ask(&replace("b", "a", "1", 61)).ask(&cancel("c", "b")).sign(BASE);
        match is_refused {
            true => rig.fail(&new, FailureKind::Refused(Reason::WouldTake)).expect(&["35=9|11=b"]),
            false => rig.close(&old, CloseCause::Replaced).receipt(&new, 10).expect(&["150=5"]),
        };
        let ([sent], left) = (rig.sign(BASE), if is_refused { &old } else { &new });
        assert_eq!(sent.2, Action::Cancel { order: left.1 });
        rig.close(left, CloseCause::Cancel(sent.1)).expect(&["150=4|11=c"]);
    }
}

#[test]
fn while_a_group_is_out_a_cancel_is_pending_and_an_order_is_rejected() {
    let (mut rig, live) = Rig::resting();
    let [lost] = rig.ask(&cancel("c", "a")).sign(BASE);
    rig.ask(&order("b", 2, "1", 60)).wait(0).expect(&[]);
    rig.wait(2).expect(&["150=6|39=6|11=c|41=a|151=1.0", "150=A|39=A|11=b"]);
    rig.wait(16).expect(&["150=8|39=8|11=b|103=8"]);
    let [again] = rig.fail(&lost, FailureKind::Lost).expect(&[]).sign(BASE);
    rig.fill(&live, 1, 600).expect(&["150=F|39=6|11=a"]);
    rig.close(&live, CloseCause::Cancel(again.1)).expect(&["150=4|39=4|11=c|41=a"]);
}

#[test]
fn a_cancel_that_was_signed_before_an_upgrade_is_signed_again() {
    for asked in [cancel("c", "a"), "35=q|11=all|530=7".into()] {
        let (mut rig, _) = Rig::resting();
        let [old] = rig.ask(&asked).sign(BASE);
        note_admitted(&mut rig.wire, old.1);
        let [again] = rig.fail(&old, FailureKind::Refused(Reason::Unstamped)).sign(BASE);
        assert!(again.2 == old.2 && again.1 != old.1);
    }
}

#[test]
fn a_mass_cancel_is_rejected_only_if_it_closed_nothing() {
    for (closed, report) in [(1, "35=r|531=1|533=1|532="), (0, "35=r|531=0|533=0|532=0")] {
        let (mut rig, _) = Rig::resting();
        rig.ask("35=q|11=all|530=1|55=A0/A1");
        let ([base], [quote]) = (rig.sign(BASE), rig.sign(QUOTE));
        rig.fail(&base, FailureKind::Refused(Reason::NotAuthorised));
        rig.answer(&quote, closed).expect(&["35=9|11=all|41=a|102=4|39=0", report]);
    }
}

#[test]
fn a_disconnect_cancels_an_order_that_is_being_replaced() {
    let (mut rig, old) = Rig::resting();
    let [new] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
    rig.trading.cancel_open_orders(&mut rig.wire);
    let [sent] = rig.close(&old, CloseCause::Replaced).receipt(&new, 10).sign(BASE);
    assert_eq!(sent.2, Action::Cancel { order: new.1 });
}

#[test]
fn an_order_that_is_short_waits_for_what_an_ioc_or_a_mass_cancel_gives_back() {
    for earlier in [order("x", 2, "1", 60) + "|59=3", "35=q|11=x|530=1|55=A0/A1|54=2".into()] {
        let mut rig = Rig::new();
        // The ioc can be paid for, and then nothing more.
        let cost = rig.trading.genesis.markets[0].pair().cost(Side::Sell, 600, 10).unwrap();
        rig.trading.funds.free.insert(BASE, if earlier.starts_with("35=D") { cost } else { 1 });
        let first = rig.ask(&earlier).ask(&order("y", 2, "1", 60)).admit(BASE);
        if matches!(first.2, Action::Place(_)) {
            let (id, owner) = (first.1, rig.wire.state.account);
            rig.record(Record::Escrowed(Escrowed {
                id,
                owner,
                amount: 0,
                offer: None,
                claiming: true,
            }));
            rig.trading.funds.free.insert(BASE, 0);
        }
        let [] = rig.sign(BASE);
        let [_] = rig.answer(&first, 0).sign(BASE);
    }
}

#[test]
fn only_an_order_that_needs_more_funds_waits_for_what_a_replacement_may_save() {
    let bid = |name, price| format!("35=G|41={name}|{}", terms(&format!("{name}2"), 1, "1", price));
    for (next, waits) in
        [(order("c", 1, "1", 40), true), (bid("b", 40), true), (bid("b", 9), false)]
    {
        let mut rig = Rig::new();
        let [a, b] = rig.ask(&order("a", 1, "1", 10)).ask(&order("b", 1, "1", 10)).sign(QUOTE);
        rig.receipt(&a, 10).receipt(&b, 10);
        let [new] = rig.ask(&bid("a", 90)).sign(QUOTE);
        let Action::Place(placed) = &new.2 else { panic!("{new:?}") };
        let (id, owner, offer) = (new.1, rig.wire.state.account, Some(placed.limit));
        let receipt = Escrowed { id, owner, amount: 0, offer, claiming: true };
        rig.close(&a, CloseCause::Replaced).record(Record::Escrowed(receipt));
        rig.trading.funds.promised.clear();
        rig.trading.funds.free.insert(QUOTE, 0);
        rig.ask(&next);
        if waits {
            let [] = rig.sign(QUOTE);
            rig.answer(&new, 0);
        }
        let [_] = rig.sign(QUOTE);
    }
}

#[test]
fn a_replacement_of_the_same_cost_is_never_short_and_keeps_no_taker_back() {
    let (mut rig, _) = Rig::resting();
    let ioc = |name| order(name, 2, "0.1", 50) + "|59=3";
    let lot = rig.trading.genesis.markets[0].pair().cost(Side::Sell, 1, 1).unwrap();
    rig.trading.funds.promised.clear();
    rig.trading.funds.free.insert(BASE, 2 * lot);
    let [_, b, _] = rig.ask(&ioc("x")).ask(&replace("b", "a", "1", 61)).ask(&ioc("y")).sign(BASE);
    assert!(replaces(&b));
}

#[test]
fn a_bid_waits_for_a_sale_that_a_cancel_will_fund() {
    let (mut rig, _) = Rig::resting();
    rig.trading.funds.free.extend([(BASE, 0), (QUOTE, 0)]);
    rig.ask(&cancel("c", "a")).ask(&(order("x", 2, "1", 50) + "|59=3"));
    let [] = rig.ask(&order("y", 1, "1", 40)).sign(QUOTE);
}

#[test]
fn a_replacement_has_only_the_escrow_of_what_has_not_filled() {
    let mut rig = Rig::new();
    let [bid] = rig.ask(&order("a", 1, "1", 10)).sign(QUOTE);
    rig.receipt(&bid, 10).fill(&bid, 9, 100);
    rig.trading.funds.promised.clear();
    rig.trading.funds.free.insert(QUOTE, 0);
    rig.ask(&(order("x", 2, "1", 50) + "|59=3"));
    let [] = rig.ask(&format!("35=G|41=a|{}", terms("b", 1, "1.6", 6))).sign(QUOTE);
}

#[test]
fn bids_that_are_all_short_share_a_request_once_one_has_been_refused() {
    let mut rig = Rig::new();
    rig.trading.funds.free.insert(QUOTE, 0);
    rig.ask(&order("a", 1, "1", 60)).ask(&order("b", 1, "1", 59)).ask(&order("c", 1, "1", 58));
    let [a] = rig.sign(QUOTE);
    let [_, _] = rig.fail(&a, FailureKind::Refused(Reason::InsufficientFunds)).sign(QUOTE);
}

/// A sale's answer comes before the history that shows its proceeds.
#[test]
fn a_bid_that_only_looks_short_is_overtaken_by_nothing_that_it_may_fund() {
    for (side, group) in [(2, BASE), (1, QUOTE)] {
        let (mut rig, ioc) =
            (Rig::new(), |name, side, price| order(name, side, "1", price) + "|59=3");
        let cost = rig.trading.genesis.markets[0].pair().cost(Side::Sell, 600, 10).unwrap();
        rig.trading.funds.free.extend([(BASE, cost), (QUOTE, 0)]);
        let [refused] = rig.ask(&ioc("early", 1, 50)).sign(QUOTE);
        rig.fail(&refused, FailureKind::Refused(Reason::InsufficientFunds));
        let [a] =
            rig.ask(&ioc("a", 2, 60)).ask(&ioc("b", 1, 50)).ask(&ioc("c", side, 70)).sign(BASE);
        rig.receipt(&a, 10).trading.funds.free.insert(BASE, 0);
        let ([], [b]) = (rig.sign(BASE), rig.sign(QUOTE));
        let [_] = rig.receipt(&b, 10).sign(group);
    }
}

#[test]
fn a_cancel_has_a_request_of_its_own_and_passes_the_orders_of_others() {
    let (mut rig, live) = Rig::resting();
    let [_unanswered] = rig.ask(&order("b", 2, "1", 60)).sign(BASE);
    let [sent] = rig.ask(&order("c", 2, "1", 60)).ask(&cancel("d", "a")).sign(BASE);
    assert_eq!(sent.2, Action::Cancel { order: live.1 });
}

#[test]
fn a_mass_cancel_waits_a_second_for_earlier_orders_and_then_ends_them() {
    let mut rig = Rig::new();
    let [_unanswered] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
    rig.ask(&order("b", 2, "1", 60)).ask("35=q|11=all|530=1|55=A0/A1|54=2");
    let [] = rig.ask(&order("later", 2, "1", 60)).wait(0).sign(BASE);
    let [all] = rig.wait(2).expect(&["150=4|11=b", "150=A|11=a", "150=A|11=later"]).sign(BASE);
    rig.answer(&all, 1).expect(&["35=r|533=2"]);
}

#[test]
fn a_cancel_waits_no_more_than_a_second_for_a_replacement() {
    for is_signed in [false, true] {
        let (mut rig, old) = Rig::resting();
        let first = if is_signed { replace("b", "a", "1", 61) } else { order("x", 2, "1", 60) };
        let [unanswered] = rig.ask(&first).sign(BASE);
        if !is_signed {
            rig.ask(&replace("b", "a", "1", 61));
        }
        let [] = rig.ask(&cancel("c", "b")).wait(0).sign(BASE);
        rig.wait(2).wire.unsent.clear();
        let sent =
            if is_signed { Vec::from(rig.sign::<2>(BASE)) } else { rig.sign::<1>(BASE).into() };
        let orders = is_signed.then_some(unanswered.1).into_iter().chain([old.1]);
        assert!(
            orders.map(|order| Action::Cancel { order }).eq(sent.iter().map(|it| it.2.clone()))
        );
        rig.close(&old, CloseCause::Cancel(sent[0].1));
        assert_eq!(rig.wire.state.named("c").unwrap().status(), '4');
    }
}

#[test]
fn a_forgotten_order_is_judged_by_history_and_a_forgotten_cancel_goes_again() {
    for has_run in [false, true] {
        let (mut rig, live) = Rig::resting();
        let [b] = rig.ask(&order("b", 2, "1", 60)).ask(&cancel("c", "a")).sign(BASE);
        let [c] = rig.sign(BASE);
        for (sent, last_change) in [(&b, 5), (&c, 0)] {
            rig.trading.take(&mut rig.wire, News::Forgotten(sent.0, sent.1, last_change)).unwrap();
        }
        let [again] = rig.expect(&[]).sign(BASE);
        assert_eq!(again.2, Action::Cancel { order: live.1 });
        if has_run {
            let (id, owner) = (b.1, rig.wire.state.account);
            rig.record(Record::Escrowed(Escrowed {
                id,
                owner,
                amount: 0,
                offer: None,
                claiming: true,
            }));
        }
        rig.wire.change(Change::Cursor(BASE, 5));
        rig.trading.settle_forgotten(&mut rig.wire);
        rig.expect(&[if has_run { "150=0|11=b" } else { "150=8|11=b" }]);
        assert_eq!(rig.wire.state.steps.len(), 1);
    }
}

#[test]
fn a_request_fits_a_short_admit_window() {
    let mut rig = Rig::new();
    let mut file = types::GenesisFile::clone(&rig.trading.genesis);
    file.timings.admit_window_ms = 6000;
    rig.trading.genesis = Genesis::new(file).unwrap().into();
    let [sent] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
    assert_eq!(sent.1.admit_by, rig.sequence + 3000);
}

#[test]
fn a_request_is_sealed_if_it_can_take() {
    let limit = order("b", 2, "1", 60);
    for (text, is_sealed) in [
        (limit.clone(), true),
        (limit.clone() + "|59=3", true),
        (replace("b", "a", "1", 61), true),
        (limit + "|18=6", false),
        (cancel("c", "a"), false),
    ] {
        let (mut rig, _) = Rig::resting();
        let [_] = rig.ask(&text).sign(BASE);
        let call = rig.wire.state.calls.values().next().unwrap();
        assert_eq!(crate::calls::options_for(&call.request.request).seal, is_sealed, "{text}");
    }
}

#[test]
fn a_forgotten_mass_cancel_runs_again_only_if_history_does_not_show_it() {
    for has_run in [false, true] {
        let (mut rig, live) = Rig::resting();
        let [all] = rig.ask("35=q|11=all|530=1|55=A0/A1|54=2").sign(BASE);
        if has_run {
            rig.close(&live, CloseCause::CancelAll).expect(&["150=4"]);
        }
        rig.forget(&all);
        match has_run {
            true => _ = rig.expect(&["35=r|533=1"]).sign::<0>(BASE),
            false => _ = rig.expect(&[]).sign::<1>(BASE),
        }
    }
}

#[test]
fn a_close_counts_for_the_mass_cancel_of_its_own_market() {
    let (mut rig, live) = Rig::resting();
    let [other] = rig.ask("35=q|11=other|530=1|55=A0/A2|54=2").sign(BASE);
    let [own] = rig.ask("35=q|11=own|530=1|55=A0/A1|54=2").sign(BASE);
    rig.close(&live, CloseCause::CancelAll).expect(&["150=4"]);
    assert!(!rig.wire.state.swept.contains_key(&other.0));
    rig.forget(&own);
    rig.expect(&["35=r|11=own|533=1"]).sign::<0>(BASE);
}

/// Mass cancels for two symbols of one asset, both signed.
fn two_mass_cancels() -> (Rig, Sent, Sent) {
    let mut rig = Rig::new();
    let [first] = rig.ask("35=q|11=first|530=1|55=A0/A2|54=2").sign(BASE);
    let [second] = rig.ask("35=q|11=second|530=1|55=A0/A1|54=2").sign(BASE);
    (rig, first, second)
}

#[test]
fn mass_cancels_that_closed_only_other_programs_orders_run_once_and_get_their_own_counts() {
    for is_answered in [true, false] {
        let (mut rig, first, second) = two_mass_cancels();
        rig.stop_others(first.1, 2, is_answered).stop_others(second.1, 3, is_answered);
        rig.forget(&first).expect(&["35=r|11=first|533=2"]);
        rig.forget(&second).expect(&["35=r|11=second|533=3"]).sign::<0>(BASE);
    }
}

#[test]
fn a_lost_mass_cancel_is_not_taken_to_have_run_for_the_closes_of_another() {
    let (mut rig, first, second) = two_mass_cancels();
    rig.stop_others(second.1, 100, true);
    rig.forget(&second).expect(&["35=r|11=second|533=100"]);
    let [again] = rig.forget(&first).expect(&[]).sign(BASE);
    assert_eq!(again.2, first.2);
}

#[test]
fn a_session_that_is_a_second_behind_its_cancels_places_its_newest_order_next() {
    let (mut rig, _) = Rig::resting();
    let [first] = rig.ask(&cancel("c", "a")).sign(BASE);
    rig.ask(&order("old", 2, "1", 61)).ask(&cancel("c-old", "old")).wait(0);
    rig.ask(&order("stale", 2, "1", 62)).ask(&cancel("c-stale", "stale"));
    rig.ask(&order("new", 2, "1", 63)).expect(&[]).wait(2).wire.unsent.clear();
    let [Sent(.., Action::Place(placed))] = rig.answer(&first, 0).sign(BASE) else { panic!() };
    assert_eq!(placed.limit.price, 630);
    assert_eq!(["old", "stale"].map(|name| rig.wire.state.named(name).unwrap().status()), ['4'; 2]);
}

#[test]
fn an_order_that_is_too_late_blames_its_group_only_if_that_has_stopped_taking_orders() {
    for (is_moving, why) in [
        (true, "has too many of the session's orders before it"),
        (false, "is out of reach or its members are unconfirmed, or an earlier request is held up"),
    ] {
        let mut rig = Rig::new();
        let [_] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
        rig.trading.signed_at.values_mut().for_each(|at| *at += u64::from(is_moving) * 16_000);
        rig.ask(&order("b", 2, "1", 60)).wait(16);
        rig.expect(&[&format!("150=8|11=b|58=it was not sent in time: A0 {why}"), "150=A|11=a"]);
    }
}

/// Each event asks whose turn it is, so that must not cost what weighing each waiting order does.
#[test]
fn a_long_backlog_is_weighed_only_as_far_as_a_request_can_take() {
    let mut rig = Rig::new();
    (0..10_000).for_each(|n| _ = rig.ask(&order(&n.to_string(), 2, "1", 60)));
    let quickest = |rig: &Rig| {
        let once = |_| {
            let began = std::time::Instant::now();
            assert_eq!(rig.trading.ready(&rig.wire.state)[&BASE].len(), types::limits::MAX_ACTIONS);
            began.elapsed()
        };
        (0..30).map(once).min().unwrap()
    };
    let alone = quickest(&rig);
    let with_a_bid_behind = quickest(rig.ask(&order("bid", 1, "1", 10)));
    assert!(2 * alone < with_a_bid_behind, "{alone:?} against {with_a_bid_behind:?}");
}

#[test]
fn a_session_catches_up_once_its_cancelled_orders_wait_for_nothing() {
    let (mut rig, _) = Rig::resting();
    let [first] = rig.ask(&cancel("c", "a")).sign(BASE);
    rig.ask(&order("old", 2, "1", 61)).ask(&cancel("c-old", "old")).wait(0).wait(2);
    rig.answer(&first, 0).wire.unsent.clear();
    let began = wall_clock() + 2_000;
    for n in 1..=4 {
        let name = n.to_string();
        rig.ask(&order(&name, 2, "1", 62)).ask(&cancel(&format!("c{n}"), &name));
        rig.trading.tick_at(&mut rig.wire, began + 400 * n);
    }
    assert_ne!(rig.wire.state.named("4").unwrap().status(), '4', "it was cancelled unsent");
}

#[test]
fn the_name_of_a_rejected_replacement_names_no_order() {
    let (mut rig, first) = Rig::resting();
    let [refused] = rig.ask(&replace("b", "a", "2", 61)).sign(BASE);
    rig.fail(&refused, FailureKind::Refused(Reason::InsufficientFunds)).expect(&["35=9|11=b"]);
    let still_open = format!("41=a|39=0|37={}", first.1);
    rig.ask(&cancel("c", "b")).expect(&[&format!("35=9|11=c|102=99|{still_open}")]);
    rig.ask(&replace("d", "b", "1", 62)).expect(&[&format!("35=9|11=d|102=99|{still_open}")]);
    rig.ask("35=H|11=b|55=A0/A1|54=2").expect(&["150=I|11=b|39=8|37=NONE"]);
    rig.ask(&replace("b", "a", "2", 61)).expect(&[&format!("35=9|11=b|102=6|{still_open}")]);
    rig.ask(&with_header(&replace("b", "a", "2", 61), "97=Y"));
    assert!(rig.wire.state.steps.is_empty(), "a rejected ClOrdID changed the order");
}

#[test]
fn a_rejected_replacement_that_is_resent_gets_the_status_of_its_order() {
    let (mut rig, _) = Rig::resting();
    let [refused] = rig.ask(&replace("b", "a", "2", 61)).sign(BASE);
    rig.fail(&refused, FailureKind::Refused(Reason::InsufficientFunds)).expect(&["35=9|11=b"]);
    rig.ask(&with_header(&replace("b", "a", "2", 61), "97=Y"))
        .expect(&["150=I|11=a|39=0|58=b was rejected"]);
    let too_fine = replace("c", "a", "0.01", 61);
    rig.ask(&too_fine).expect(&["35=9|11=c"]);
    rig.ask(&with_header(&too_fine, "97=Y")).expect(&["150=I|11=a|39=0|58=c was rejected"]);
    assert!(rig.wire.state.steps.is_empty(), "it ran again");
}

#[test]
fn a_cancel_behind_a_change_that_was_turned_down_on_sight_is_told_that_its_order_is_open() {
    let (mut rig, first) = Rig::resting();
    let still_open = format!("41=a|39=0|37={}", first.1);
    rig.ask(&replace("b", "a", "0.01", 61)).expect(&[&format!("35=9|11=b|{still_open}")]);
    for (name, old) in [("x", "b"), ("y", "x")] {
        rig.ask(&cancel(name, old)).expect(&[&format!("35=9|11={name}|102=99|{still_open}")]);
        rig.ask(&with_header(&cancel(name, old), "97=Y")).expect(&["150=I|11=a|39=0"]);
    }
    let [_] = rig.ask(&replace("b", "a", "2", 61)).sign(BASE);
}

#[test]
fn a_cancel_behind_a_replacement_that_is_then_rejected_ends_the_order() {
    let (mut rig, first) = Rig::resting();
    let [refused] = rig.ask(&replace("b", "a", "2", 61)).sign(BASE);
    rig.ask(&cancel("c", "b"));
    rig.fail(&refused, FailureKind::Refused(Reason::InsufficientFunds)).expect(&["35=9|11=b"]);
    let [sent] = rig.sign(BASE);
    assert_eq!(sent.2, Action::Cancel { order: first.1 });
    rig.close(&first, CloseCause::Cancel(sent.1)).expect(&["150=4|11=c|41=a"]);
    rig.ask("35=H|11=a|55=A0/A1|54=2").expect(&["150=I|11=c|41=a|39=4"]);
}

#[test]
fn two_replacements_that_move_quotes_past_each_other_go_together() {
    let (mut rig, _) = Rig::resting();
    let [bid] = rig.ask(&order("bid", 1, "1", 59)).sign(QUOTE);
    rig.receipt(&bid, 10).expect(&["150=0|11=bid"]);
    rig.trading.funds.free.extend([(BASE, 1 << 60), (QUOTE, 1 << 60)]);
    rig.ask(&format!("35=G|41=bid|{}", terms("up", 1, "1", 64)));
    let [_] = rig.ask(&replace("away", "a", "1", 65)).sign(QUOTE);
    let [_] = rig.sign(BASE);
}

#[test]
fn a_replacement_waits_for_an_earlier_order_that_crosses_its_old_price() {
    let (mut rig, ask) = Rig::resting();
    let [bid] = rig.ask(&order("bid", 1, "1", 60)).ask(&replace("away", "a", "1", 65)).sign(QUOTE);
    let [] = rig.sign(BASE);
    rig.close(&ask, CloseCause::SelfTrade).receipt(&bid, 10);
    rig.expect(&["150=4|11=a", "35=9|11=away", "150=0|11=bid"]);
}

#[test]
fn an_order_does_not_bring_the_funds_that_an_earlier_one_lacks() {
    for (free, is_signed) in
        [(Some(0), false), (Some(0), true), (None, false), (None, true), (Some(u64::MAX), true)]
    {
        let mut rig = Rig::new();
        rig.trading.funds.free.remove(&QUOTE);
        rig.trading.funds.free.extend(free.map(|free| (QUOTE, free)));
        rig.ask(&order("bid", 1, "1", 50));
        let bid = is_signed.then(|| rig.admit(QUOTE));
        rig.ask(&format!("{}|59=3", order("sale", 2, "1", 60)));
        if free != Some(u64::MAX) {
            let [] = rig.sign(BASE);
            let bid = bid.unwrap_or_else(|| rig.admit(QUOTE));
            rig.fail(&bid, FailureKind::Refused(Reason::InsufficientFunds));
        }
        let [_] = rig.sign(BASE);
    }
}

#[test]
fn an_order_that_waits_for_a_stalled_group_holds_up_only_its_own_market() {
    let bid = |name, market| order(name, 1, "1", 50).replace("A0/A1", market);
    for (free, passes) in [(1 << 40, true), (7_000, false)] {
        let (mut rig, _) = Rig::resting();
        rig.trading.funds.free.extend([(GroupId(2), free)]);
        // The mass cancel in A0/A2 gets no answer, so a post-only bid there must wait.
        let [stop] = rig.ask("35=q|11=x|530=1|55=A0/A2|54=2").sign(BASE);
        rig.trading.signed_at.clear();
        rig.ask(&(bid("held", "A0/A2") + "|18=6")).ask(&bid("behind", "A0/A2"));
        rig.ask(&bid("apart", "A1/A2"));
        let [] = rig.wait(0).sign(GroupId(2));
        rig.wait(2);
        if !passes {
            let [] = rig.sign(GroupId(2));
            continue;
        }
        let apart = rig.admit(GroupId(2));
        assert!(matches!(&apart.2, Action::Place(it) if it.limit.market.0 == 2));
        let [] = rig.answer(&apart, 0).sign(GroupId(2));
        let [held, _] = rig.answer(&stop, 0).sign(GroupId(2));
        assert!(matches!(&held.2, Action::Place(it) if it.tif == types::TimeInForce::PostOnly));
    }
}

/// Each waits for its fence, which takes 2 s while the market's other group is down.
#[test]
fn an_end_holds_up_only_the_orders_of_its_market_and_those_that_may_need_its_funds() {
    let elsewhere = order("b", 2, "1", 60).replace("A0/A1", "A0/A2");
    for end in
        [cancel("c", "a"), replace("c", "a", "0.5", 60), "35=q|11=c|530=1|55=A0/A1|54=2".into()]
    {
        for (later, free, passes) in [
            (&elsewhere, 1 << 40, true),
            (&elsewhere, 0, false),
            (&order("b", 2, "1", 70), 1 << 40, false),
        ] {
            let (mut rig, _) = Rig::resting();
            rig.trading.funds.free.insert(BASE, free);
            let [_unanswered] = rig.ask(&end).sign(BASE);
            let sent = rig.ask(later).sign_any(BASE, false);
            assert_eq!(sent.len(), usize::from(passes), "{end}, {later}, {free}");
        }
    }
}

#[test]
fn while_members_are_unconfirmed_a_cancel_goes_and_an_earlier_order_waits() {
    let (mut rig, resting) = Rig::resting();
    let [] = rig.ask(&order("b", 2, "1", 70)).sign_for(BASE, true);
    let [sent] = rig.ask(&cancel("c", "a")).sign_for(BASE, true);
    assert_eq!(sent.2, Action::Cancel { order: resting.1 });
}

#[tokio::test]
async fn an_order_that_is_turned_away_once_signed_is_rejected_before_its_admit_by_time() {
    use crate::mock::{Manner, Served};
    let (served, mut rig) = (Served::start(Manner::Shed).await, Rig::new());
    let (genesis, (events, mut news)) = (served.client.genesis().clone(), mpsc::channel(16));
    served.brokers().manners.extend(genesis.peers().map(|peer| (peer, Manner::Shed)));
    served.brokers().ledger.answers_cancels = true;
    (rig.trading.genesis, rig.trading.events) = (genesis, events);
    rig.ask(&order("a", 2, "1", 60));
    while !rig.wire.state.steps.is_empty() {
        rig.trading.advance(&rig.wire.state).unwrap();
        rig.trading.dispatch(&rig.wire.state).unwrap();
        let news = tokio::time::timeout(std::time::Duration::from_secs(60), news.recv());
        let Ok(Some(Event::Network(news))) = news.await else { panic!("it has no outcome") };
        rig.trading.take(&mut rig.wire, *news).unwrap();
    }
    rig.expect(&["150=8|11=a"]);
    let ran = Vec::from_iter(served.brokers().ledger.requests.drain(..).flat_map(|it| it.actions));
    assert!(ran[0].1.is_bar(), "{ran:?}");
}

#[test]
fn no_later_order_is_signed_before_a_mass_cancel_that_must_be_signed_again() {
    for is_forgotten in [false, true] {
        let (mut rig, _) = Rig::resting();
        let [first] = rig.ask("35=q|11=all|530=7").sign(BASE);
        let [of_bids] = rig.sign(QUOTE);
        rig.answer(&of_bids, 0).ask(&order("later", 2, "1", 61));
        for wait in [0, 2 * PENDING_AFTER_MS] {
            rig.trading.tick_at(&mut rig.wire, wall_clock() + wait);
            rig.sign::<0>(BASE);
        }
        match is_forgotten {
            true => rig.forget(&first),
            false => rig.fail(&first, FailureKind::Lost),
        };
        let [again] = rig.sign(BASE);
        assert_eq!(again.2, Action::CancelAll { market: None });
        rig.sign::<0>(BASE);
        note_admitted(&mut rig.wire, again.1);
        assert!(matches!(rig.admit(BASE).2, Action::Place(_)));
        rig.forget(&again).sign::<0>(BASE);
    }
}
