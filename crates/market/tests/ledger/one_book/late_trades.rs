//! What a proof of an order's limit makes of a trade that is dated after its expiry (D14).

use super::client::Client;
use super::doctored::sign_anew;
use crate::script::*;
use harbourline_types::*;
use harbourline_verify::proof::{Kind, Question};

#[test]
fn a_buyers_claim_does_not_excuse_a_trade_after_its_expiry() {
    let mut s = Script::new(2, 2);
    s.rest(0, sell(100, 1));
    let expires_at = Some(s.now + 60_000);
    let order = s.order(1, Order { expires_at, ..Order::new(buy(100, 1), Ioc) });
    s.finish();
    let question = Question { kind: Kind::Limit, order, claimant: None };
    assert!(Client::of(&s).saved(question, |_| true).holds);
    sign_anew(&mut s, QUOTE, |_, record| {
        if let Record::Filled(filled) = record {
            filled.terms.trades.iter_mut().for_each(|trade| trade.time = expires_at);
        }
    });
    assert!(!Client::of(&s).saved(question, |_| true).holds);
}
