//! Requests of one symbol, while that stands for two markets.

use super::*;
use harbourline_types::{Listing, MarketId, MarketState, MarketTerms, Pair};

const DELISTED: FailureKind = FailureKind::Refused(Reason::MarketDelisted);
const STOP_ASKS: &str = "35=q|11=stop|530=1|55=A0/A1|54=2";

/// Its tick is 0.5.
fn successor() -> MarketId {
    let pair = Pair { base: BASE, quote: QUOTE, lot: 10, tick: 5 };
    MarketTerms { pair, cancel_delay_ms: 0, series: 0 }.id().unwrap()
}

fn stop_in_successor() -> Action {
    Action::CancelAll { market: Some(successor()) }
}

/// The price of an order in the successor, in its ticks.
fn moved_price(sent: &Sent) -> Option<Ticks> {
    sent.2.limits().find(|it| it.market == successor()).map(|it| it.price)
}

impl Rig {
    fn hear_of_successor(&mut self) -> &mut Rig {
        for (market, state) in
            [(MarketId(0), MarketState::Delisted), (successor(), MarketState::Open)]
        {
            let listing = Listing { market, base: state, quote: state, since: 1 };
            self.trading.genesis.learn_listing(BASE, listing);
        }
        self
    }

    fn fund(&mut self) -> &mut Rig {
        self.trading.funds.free.extend([(BASE, 1 << 60), (QUOTE, 1 << 60)]);
        self
    }
}

#[test]
fn a_mass_cancel_after_a_start_ends_the_queued_orders_of_the_successor() {
    let mut rig = Rig::new();
    rig.hear_of_successor().ask(&order("a", 2, "1", 60)).restart();
    let [stop] = rig.ask(STOP_ASKS).wait(0).wait(1).expect(&["150=4|11=a"]).sign(BASE);
    let [again] = rig.hear_of_successor().fail(&stop, DELISTED).sign(BASE);
    assert_eq!(again.2, stop_in_successor());
    let [] = rig.answer(&again, 0).expect(&["35=r|533=1"]).sign(BASE);
}

#[test]
fn orders_that_cross_keep_their_turns_while_they_move_one_by_one() {
    let mut rig = Rig::new();
    let [sale] = rig.fund().ask(&order("a", 2, "1", 60)).ask(&order("b", 1, "1", 60)).sign(BASE);
    let [sale] = rig.hear_of_successor().fail(&sale, DELISTED).sign(BASE);
    let [] = rig.sign(QUOTE);
    let [purchase] = rig.receipt(&sale, 10).sign(QUOTE);
    assert_eq!([&sale, &purchase].map(moved_price), [Some(120); 2]);
}

#[test]
fn a_first_order_moves_before_whatever_still_waits_for_it_also_across_a_restart() {
    let stop_bids = "35=q|11=stop|530=1|55=A0/A1|54=1";
    for next in [stop_bids, STOP_ASKS, &cancel("c", "a"), &replace("b", "a", "1", 61)] {
        let mut rig = Rig::new();
        let [first] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
        rig.ask(next).sign_any(QUOTE, false);
        rig.restart().hear_of_successor().fail(&first, DELISTED).expect(&[]);
        assert_eq!(moved_price(&rig.sign_any(BASE, false)[0]), Some(120), "{next}");
    }
}

#[test]
fn a_first_order_that_a_cancel_has_overtaken_is_cancelled_also_across_a_restart() {
    for next in [STOP_ASKS, "35=q|11=stop|530=7", &cancel("c", "a")] {
        let mut rig = Rig::new();
        let [first] = rig.ask(&order("a", 2, "1", 60)).sign(BASE);
        let [_] = rig.ask(next).wait(0).wait(1).sign(BASE);
        rig.wire.unsent.clear();
        let [] = rig.restart().hear_of_successor().fail(&first, DELISTED).sign(BASE);
        rig.expect(&["150=4|39=4"]);
    }
}

#[test]
fn a_replacement_that_shared_its_orders_request_moves_with_it() {
    for refused in [[0, 1], [1, 0]] {
        let mut rig = Rig::new();
        rig.fund().ask(&order("a", 2, "1", 60)).ask(&replace("b", "a", "1", 61));
        let sent = rig.sign::<2>(BASE);
        let [] = rig.hear_of_successor().sign(BASE);
        refused.iter().for_each(|it| _ = rig.fail(&sent[*it], DELISTED));
        let [first, change] = rig.expect(&[]).sign(BASE);
        assert_eq!([&first, &change].map(moved_price), [Some(120), Some(122)]);
        assert!(matches!(&change.2, Action::Place(it) if it.replaces == Some(first.1)));
        assert_eq!(rig.trading.funds.promised.len(), 2);
    }
}

#[test]
fn no_later_order_passes_a_mass_cancel_that_is_signed_again() {
    for outcome in [DELISTED, FailureKind::Lost] {
        let mut rig = Rig::new();
        let stop = rig.ask(STOP_ASKS).admit(BASE);
        let [] = rig.hear_of_successor().ask(&order("a", 2, "1", 60)).sign(BASE);
        let [again] = rig.fail(&stop, outcome).expect(&[]).sign(BASE);
        assert_eq!(again.2, stop_in_successor());
        let [_] = rig.answer(&again, 0).sign(BASE);
    }
}

#[test]
fn a_mass_cancel_with_no_answer_follows_an_unconfirmed_word_once() {
    let mut rig = Rig::new();
    let [_] = rig.ask(STOP_ASKS).wait(0).wait(1).sign_for(BASE, true);
    for expected in [vec![stop_in_successor()], vec![]] {
        let word = News::Rumoured("A0/A1".into(), Some(successor()));
        rig.trading.take(&mut rig.wire, word).unwrap();
        assert_eq!(Vec::from_iter(rig.sign_any(BASE, true).into_iter().map(|it| it.2)), expected);
    }
}

#[test]
fn a_mass_cancel_whose_symbol_cannot_be_looked_up_goes_by_the_sessions_orders() {
    let (mut rig, state) = (Rig::new(), MarketState::Open);
    let pair = Pair { base: QUOTE, quote: BASE, lot: 10, tick: 1 };
    let market = MarketTerms { pair, cancel_delay_ms: 0, series: 0 }.id().unwrap();
    rig.trading
        .genesis
        .learn_listing(BASE, Listing { market, base: state, quote: state, since: 1 });
    rig.ask(&order("a", 1, "1", 60).replace("A0/A1", "A1/A0")).admit(BASE);
    let [stop] = rig.restart().ask("35=q|11=stop|530=1|55=A1/A0").sign(BASE);
    assert_eq!(stop.2, Action::CancelAll { market: Some(market) });
}
