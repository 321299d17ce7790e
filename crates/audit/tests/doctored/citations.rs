//! No order outlives a stop, and no try a refusal, that it does not cite (O8, O9).

use crate::story::*;
use crate::{rejects, rejects_addition};
use harbourline_audit::Promise::*;
use harbourline_types::{fixture::trader_key, *};

/// Trader 0's request to group 0 in a session of its own, with its action's id.
fn citing(height: Height, number: u32, action: Action, name: Option<u64>) -> (ActionId, Record) {
    let story = Story::trade();
    let admit_by = party(0, 0, 0).order.admit_by + 1_000_000;
    let mut request = Request::new(trader(0), GroupId(0), admit_by, Vec::new());
    request.stamp = Some(Stamp { session: number, ..Stamp::default() });
    request.seen = Seen::from_iter([(GroupId(0), height)]);
    request.push(number.into(), action, name.map(|name| Extra::ClientId(name.into())));
    let id = request.id_at(0);
    (id, Record::Admitted(request.sign(story.network.genesis.id(), &trader_key(0)).into()))
}

#[test]
fn a_try_that_does_not_cite_the_refusal_of_another() {
    let (owner, to, amount) = (trader(0), trader(1), 5);
    let [(refused, retry), (id, held)] =
        [1, 2].map(|number| citing(4, number, Action::Transfer { to, amount }, Some(7)));
    let refusal = Record::Refused { id: refused, owner, reason: Reason::InsufficientFunds };
    let paid = Record::Transferred { id, from: owner, to, amount, memo: None };
    rejects_addition(vec![Record::Rules(Rules::NEWEST), retry, refusal, held, paid], AtMostOnce);
}

#[test]
fn an_order_that_does_not_cite_a_stop_however_old() {
    let (mut story, owner, offer) = (Story::trade(), trader(0), limit(0, Side::Sell, 9, 5));
    let (stop, admitted) = citing(4, 1, Action::CancelAll { market: None }, None);
    story.groups[0].push(vec![
        Record::Rules(Rules::NEWEST),
        admitted,
        Record::Stopped { owner, market: None, by: Some(stop), under_way: Vec::new() },
        Record::Acknowledged { id: stop, owner, closed: 0 },
    ]);
    let (id, admitted) = citing(4, 2, place(offer, TimeInForce::Gtc, None), None);
    let receipt = Escrowed { id, owner, amount: 50, offer: Some(offer), claiming: false };
    story.groups[0].push(vec![admitted, Record::Escrowed(receipt)]);
    story.pause = (6, 600_000);
    rejects(&story, CancelIsFinal, at(0, 6, 1));
}
