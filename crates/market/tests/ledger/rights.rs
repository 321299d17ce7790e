//! O7: a granted key does only what its grant allows.

use crate::client_ids::wait;
use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::TimeInForce::{Gtc, Ioc};
use harbourline_types::*;
use std::sync::Arc;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const MAKER: u64 = 2;
const ISSUER: u64 = 3;

/// The last of four traders issues every asset.
pub fn with_issuer(groups: u16) -> Script {
    let (genesis, opening) = fixture::small_network(groups, 4, FUNDS);
    let mut file = GenesisFile::clone(&genesis);
    file.assets.iter_mut().for_each(|asset| asset.reserve = Some(account(ISSUER)));
    let restoring = Conditions { restores: 0.3, ..Conditions::CALM };
    Script::on((Arc::new(Genesis::new(file).unwrap()), opening), restoring, 1)
}

fn grant(s: &mut Script, group: GroupId, rights: Rights) -> Result<Lots, Reason> {
    let id = s.act(OWNER, group, Action::grant(account(KEY), rights));
    s.outcome(id)
}

fn by_key(s: &mut Script, action: Action) -> Result<Lots, Reason> {
    let request = Request { signer: Some(account(KEY)), ..s.request(OWNER, QUOTE, vec![action]) };
    let id = s.submit(KEY, &request);
    s.outcome(id)
}

fn pay(to: u64, amount: Atoms) -> Action {
    Action::Transfer { to: account(to), amount }
}

fn listed(s: &mut Script) -> Vec<Grant> {
    let Reading::Grants(grants) = s.read(QUOTE, Query::Grants(account(OWNER))) else { panic!() };
    grants
}

#[test]
fn a_key_passes_a_better_offer_only_if_it_may_name_offers() {
    let mut s = with_issuer(2);
    s.rest(MAKER, sell(5, 10));
    let (dear, limit) = (s.rest(MAKER, sell(900, 2)), buy(900, 1));
    let sweep = |offers| Action::Sweep { legs: vec![SweepLeg { limit, offers }], fee: None };
    let named = [Action::Take { limit, offer: dear, fee: None }, sweep(vec![dear])];
    assert_eq!(grant(&mut s, QUOTE, Rights::default()), Ok(0));
    for action in named.clone() {
        assert_eq!(by_key(&mut s, action), Err(Reason::OffersNotGranted));
    }
    let orders = [Gtc, Ioc, TimeInForce::Fok].map(|tif| Action::Place(Order::new(limit, tif)));
    for action in orders.into_iter().chain([sweep(Vec::new())]) {
        assert_eq!(by_key(&mut s, action), Ok(1));
    }
    assert_eq!(grant(&mut s, QUOTE, Rights { name_offers: true, ..Rights::default() }), Ok(0));
    named.into_iter().for_each(|action| assert_eq!(by_key(&mut s, action), Ok(1)));
    s.finish();
    let prices = Vec::from_iter(s.settled(QUOTE).iter().map(|trade| trade.price));
    assert_eq!(prices, [5, 5, 5, 5, 900, 900]);
}

#[test]
fn each_group_that_pays_for_a_sweep_holds_it_to_its_own_grant() {
    let mut s = with_issuer(3);
    let offers = [sell(5, 1), on(1, sell(5, 1))].map(|limit| s.rest(MAKER, limit));
    let limits = [buy(5, 1), on(1, buy(5, 1))];
    let other = s.payer(&limits[1]);
    let legs = [0, 1].map(|leg| SweepLeg { limit: limits[leg], offers: vec![offers[leg]] });
    let sweep = Action::Sweep { legs: legs.into(), fee: None };
    let naming = Rights { name_offers: true, ..Rights::default() };
    assert_eq!([grant(&mut s, QUOTE, naming), grant(&mut s, other, Rights::default())], [Ok(0); 2]);
    assert_eq!(by_key(&mut s, sweep.clone()), Err(Reason::OffersNotGranted));
    assert_eq!(grant(&mut s, other, naming), Ok(0));
    assert_eq!(by_key(&mut s, sweep), Ok(2));
    s.finish();
}

#[test]
fn a_key_pays_only_the_fee_that_its_grant_names() {
    let mut s = with_issuer(2);
    let offer = s.rest(MAKER, sell(1_000, 9));
    let fee = |to, ppm| Some(Fee { to: account(to), ppm });
    let with = |fee, limit| {
        let sweep = Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee };
        let place = Action::Place(Order { fee, ..Order::new(limit, Ioc) });
        [place, sweep, Action::Take { limit, offer, fee }]
    };
    let run = |s: &mut Script, fee| with(fee, buy(1_000, 1)).map(|action| by_key(s, action));
    let naming = Rights { name_offers: true, ..Rights::default() };
    assert_eq!(grant(&mut s, QUOTE, naming), Ok(0));
    assert_eq!(run(&mut s, fee(MAKER, 1)), [Err(Reason::FeeNotGranted); 3]);
    assert_eq!(grant(&mut s, QUOTE, Rights { fee: fee(MAKER, 2_000), ..naming }), Ok(0));
    for other in [fee(MAKER, 2_001), fee(KEY, 1)] {
        assert_eq!(run(&mut s, other), [Err(Reason::FeeNotGranted); 3]);
    }
    for allowed in [fee(MAKER, 2_000), fee(MAKER, 1_000), None] {
        assert_eq!(run(&mut s, allowed), [Ok(1); 3]);
    }
    let greedy = Rights { fee: fee(MAKER, limits::MAX_FEE_PPM + 1), ..naming };
    assert_eq!(grant(&mut s, QUOTE, greedy), Err(Reason::FeeTooHigh));
    s.finish();
}

#[test]
fn a_key_withdraws_or_transfers_within_its_daily_limit() {
    let mut s = with_issuer(2);
    let withdrawing = Rights { trade: false, withdraw: true, ..Rights::default() };
    assert_eq!(grant(&mut s, QUOTE, withdrawing), Ok(0));
    let others = [
        pay(MAKER, 1),
        Action::Place(Order::new(buy(1, 1), Gtc)),
        Action::CancelAll { market: None },
        Action::grant(account(KEY), Rights { daily_limit: 1, ..withdrawing }),
    ];
    for action in others {
        assert_eq!(by_key(&mut s, action), Err(Reason::NotAuthorised));
    }
    assert_eq!(grant(&mut s, QUOTE, Rights { daily_limit: 100, ..withdrawing }), Ok(0));
    let tries = [(ISSUER, 500), (MAKER, 60), (KEY, 41), (KEY, 40), (MAKER, 1)];
    let over = Err(Reason::OverDailyLimit);
    let outcomes = tries.map(|(to, amount)| by_key(&mut s, pay(to, amount)));
    assert_eq!(outcomes, [Ok(0), Ok(0), over, Ok(0), over]);

    let raised = Rights { daily_limit: 110, withdraw: false, ..withdrawing };
    let revocation = s.act(OWNER, QUOTE, Action::RevokeKey { key: account(KEY) });
    assert_eq!(s.outcome(revocation), Ok(0));
    assert_eq!(grant(&mut s, QUOTE, raised), Ok(0));
    assert_eq!(listed(&mut s), [Grant { key: account(KEY), rights: raised, transferred: 100 }]);
    assert_eq!([11, 10].map(|amount| by_key(&mut s, pay(ISSUER, amount))), [over, Ok(0)]);
    wait(&mut s, LIMIT_DAY_MS);
    assert_eq!(listed(&mut s)[0].transferred, 0);
    assert_eq!([111, 110].map(|amount| by_key(&mut s, pay(MAKER, amount))), [over, Ok(0)]);
    s.finish();
    assert_eq!(s.holds(OWNER, QUOTE), (-720, 0));
}

#[test]
fn no_change_of_a_key_restarts_its_day() {
    let (mut s, key) = (with_issuer(2), account(KEY));
    let limited = Rights { daily_limit: 100, ..Rights::default() };
    assert_eq!((grant(&mut s, QUOTE, limited), by_key(&mut s, pay(MAKER, 100))), (Ok(0), Ok(0)));
    let revoke = || Action::RevokeKey { key };
    let narrowing = vec![Action::grant(key, Rights { trade: false, ..limited })];
    for changes in [narrowing, vec![revoke(), Action::GrantViewingKey { key }, revoke()]] {
        for change in changes {
            let id = s.act(OWNER, QUOTE, change);
            assert_eq!(s.outcome(id), Ok(0));
        }
        assert_eq!(grant(&mut s, QUOTE, limited), Ok(0));
        assert_eq!(by_key(&mut s, pay(MAKER, 1)), Err(Reason::OverDailyLimit));
    }
    s.finish();
}

fn by_owner(s: &mut Script, actions: Vec<Action>) {
    let request = s.request(OWNER, QUOTE, actions);
    s.submit(OWNER, &request);
    (0..request.actions.len()).for_each(|at| assert_eq!(s.outcome(request.id_at(at)), Ok(0)));
}

#[test]
fn no_number_of_other_keys_revocations_restarts_its_day() {
    let (mut s, limited) = (with_issuer(2), Rights { daily_limit: 100, ..Rights::default() });
    assert_eq!((grant(&mut s, QUOTE, limited), by_key(&mut s, pay(MAKER, 100))), (Ok(0), Ok(0)));
    by_owner(&mut s, vec![Action::RevokeKey { key: account(KEY) }]);
    grant_and_revoke_others(&mut s, 70);
    assert_eq!(grant(&mut s, QUOTE, limited), Ok(0));
    assert_eq!(by_key(&mut s, pay(MAKER, 1)), Err(Reason::OverDailyLimit));
    s.finish();
}

pub fn upgrade(s: &mut Script) {
    [BASE, QUOTE].into_iter().for_each(|group| s.stage(group, &[0, 1, 2], Some(1)));
    s.run_for(9_000);
    assert!(s.groups.iter().all(|group| group.upgraded_at.is_some()));
}

fn grant_and_revoke_others(s: &mut Script, count: u64) {
    for key in (100..100 + count).map(account) {
        by_owner(s, vec![Action::GrantKey { key }, Action::RevokeKey { key }]);
    }
}

#[test]
fn neither_midnight_nor_an_upgrade_restarts_its_day() {
    let (mut s, limited) = (with_issuer(2), Rights { daily_limit: 100, ..Rights::default() });
    let to_midnight = LIMIT_DAY_MS - s.now % LIMIT_DAY_MS;
    wait(&mut s, to_midnight - 60_000);
    assert_eq!((grant(&mut s, QUOTE, limited), by_key(&mut s, pay(MAKER, 100))), (Ok(0), Ok(0)));
    upgrade(&mut s);
    let over = Err(Reason::OverDailyLimit);
    for (minutes, outcome) in [(2, over), (23 * 60 - 2, over), (2, Ok(0))] {
        wait(&mut s, minutes * 60_000);
        assert_eq!(by_key(&mut s, pay(MAKER, 100)), outcome, "after {minutes} more minutes");
    }
    s.finish();
}

#[test]
fn format_5s_total_for_a_key_that_was_granted_again_counts_once() {
    use harbourline_market::rows::Row;
    let (mut s, key) = (with_issuer(2), account(KEY));
    let granting = Action::grant(key, Rights { daily_limit: 100, ..Rights::default() });
    by_owner(&mut s, vec![granting.clone(), Action::RevokeKey { key }, granting]);
    let day = s.now / LIMIT_DAY_MS;
    s.groups[QUOTE.index()].import(|mut row| {
        match &mut row {
            Row::Rights { transferred, .. } => *transferred = (day, 50),
            Row::Revocation { key: Some(revoked), .. } => revoked.1 = (day, 40),
            _ => {}
        }
        row
    });
    assert_eq!(listed(&mut s)[0].transferred, 50);
}

#[test]
fn a_new_grant_revives_nothing_that_a_revocation_barred() {
    let (key, limited) = (account(KEY), Rights { daily_limit: 900, ..Rights::default() });
    let (quote, arm) = (Order::new(buy(1, 1), Gtc), Action::CancelAllAfter { after_ms: Some(9) });
    for (was_granted, others, is_upgraded) in
        [(true, 0, false), (false, 0, false), (true, 70, false), (true, 0, true)]
    {
        let mut s = with_issuer(2);
        by_owner(&mut s, vec![if was_granted { Action::grant(key, limited) } else { pay(KEY, 1) }]);
        let actions = vec![pay(MAKER, 100), Action::Place(quote.clone()), arm.clone()];
        let held_up = Request { signer: Some(key), ..s.request(OWNER, QUOTE, actions) };
        let uncited = Request { seen: Seen::default(), ..held_up.clone() };
        by_owner(&mut s, vec![Action::RevokeKey { key }]);
        grant_and_revoke_others(&mut s, others);
        by_owner(&mut s, vec![Action::grant(key, limited)]);
        is_upgraded.then(|| upgrade(&mut s));
        s.submit(KEY, &held_up);
        for id in (0..3).map(|at| held_up.id_at(at)).chain([s.submit(KEY, &uncited)]) {
            assert_eq!(s.outcome(id), Err(Reason::NotAuthorised));
        }
        assert_eq!(by_key(&mut s, pay(MAKER, 100)), Ok(0));
        s.finish();
    }
}

#[test]
fn a_new_grant_revives_nothing_that_waited_in_the_ledger_and_bars_no_later_cancel() {
    let (mut s, key) = (Script::delaying((2, 3), 200), account(KEY));
    let granting = Action::grant(key, Rights { daily_limit: 900, ..Rights::default() });
    by_owner(&mut s, vec![granting.clone()]);
    let (other, old) = (s.rest(OWNER, buy(1, 1)), s.rest(OWNER, buy(1, FUNDS - 1)));
    let actions = vec![crate::endings::replacing(old, buy(2, 1), Gtc), pay(MAKER, 100)];
    let [waiting, cancel] = [actions, vec![Action::Cancel { order: other }]]
        .map(|actions| Request { signer: Some(key), ..s.request(OWNER, QUOTE, actions) });
    s.submit(KEY, &waiting);
    s.run_for(30);
    by_owner(&mut s, vec![Action::RevokeKey { key }, granting]);
    let held_up = s.submit(KEY, &cancel);
    assert_eq!(s.outcome(held_up), Err(Reason::NotAuthorised));
    // One that cites nothing may be from before the revocation, whatever its stamp says.
    s.run_for(10);
    let later = s.request(OWNER, QUOTE, vec![Action::Cancel { order: other }]);
    let uncited = s.submit(KEY, &Request { signer: Some(key), seen: Seen::default(), ..later });
    assert_eq!(s.outcome(uncited), Err(Reason::StaleCitation));
    let later = s.request(OWNER, QUOTE, vec![Action::Cancel { order: other }]);
    s.submit(KEY, &Request { signer: Some(key), ..later });
    s.finish();
    assert_eq!(s.outcome(waiting.id_at(1)), Err(Reason::NotAuthorised));
    // The edit was in its book by then, so it ends its old offer, but places nothing (D12).
    assert_eq!((s.closed(other).is_some(), s.holds(OWNER, QUOTE)), (true, (0, 0)));
}

#[test]
fn a_cancel_need_cite_no_revocation_that_is_older_than_the_admit_window() {
    let (mut s, key) = (with_issuer(2), account(KEY));
    let order = s.rest(OWNER, buy(1, 1));
    by_owner(&mut s, vec![Action::GrantKey { key }, Action::RevokeKey { key }]);
    by_owner(&mut s, vec![Action::GrantKey { key }]);
    let window = s.genesis.timings.admit_window_ms;
    wait(&mut s, window);
    let cancel = s.request(OWNER, QUOTE, vec![Action::Cancel { order }]);
    s.submit(KEY, &Request { signer: Some(key), seen: Seen::default(), ..cancel });
    s.finish();
    assert!(s.closed(order).is_some());
}

#[test]
fn a_key_that_has_not_heard_of_its_revocation_and_new_grant_is_told_to_sign_again() {
    let (mut s, key) = (with_issuer(2), account(KEY));
    let granting = Action::grant(key, Rights { daily_limit: 900, ..Rights::default() });
    by_owner(&mut s, vec![granting.clone()]);
    let seen = s.request(OWNER, QUOTE, Vec::new()).seen;
    by_owner(&mut s, vec![Action::RevokeKey { key }, granting]);
    s.run_for(10);
    let (quote, arm) = (Order::new(buy(1, 1), Gtc), Action::CancelAllAfter { after_ms: Some(9) });
    let actions =
        vec![pay(MAKER, 1), pay(MAKER, 2), Action::Place(quote), arm, Action::GrantKey { key }];
    let mut request = Request { signer: Some(key), seen, ..s.request(OWNER, QUOTE, actions) };
    request.extras.insert(0, (0, Extra::ClientId(7.into())));
    s.submit(KEY, &request);
    let told = [0, 1, 2, 3].map(|at| s.outcome(request.id_at(at)));
    assert_eq!(told, [Err(Reason::StaleCitation); 4]);
    assert_eq!(s.outcome(request.id_at(4)), Err(Reason::NotAuthorised), "no citation helps that");
    s.finish();
}

#[test]
fn an_expired_key_reads_no_order_by_reducing_it() {
    let mut s = with_issuer(2);
    let (order, expires_at) = (s.rest(OWNER, buy(1, 7)), Some(s.now + 5_000));
    assert_eq!(grant(&mut s, QUOTE, Rights { expires_at, ..Rights::default() }), Ok(0));
    s.run_for(5_000);
    let probe = Action::Reduce { order, market: MarketId(0), lots: 1_000 };
    assert_eq!(by_key(&mut s, probe), Err(Reason::NotAuthorised));
}

#[test]
fn a_key_places_nothing_once_its_grant_has_expired() {
    let mut s = with_issuer(2);
    let ending = Rights { expires_at: Some(s.now + 5_000), ..Rights::default() };
    let quote = || Action::Place(Order::new(buy(1, 1), Gtc));
    assert_eq!((grant(&mut s, QUOTE, ending), by_key(&mut s, quote())), (Ok(0), Ok(0)));
    s.run_for(5_000);
    assert_eq!(by_key(&mut s, quote()), Err(Reason::NotAuthorised));
    assert_eq!(s.read(QUOTE, Query::Keys(account(OWNER))), Reading::Keys(Vec::new()));
    assert_eq!(listed(&mut s)[0].rights, ending);
    assert_eq!(grant(&mut s, QUOTE, ending), Err(Reason::Expired));
    assert_eq!((grant(&mut s, QUOTE, Rights::default()), by_key(&mut s, quote())), (Ok(0), Ok(0)));
    s.finish();
}

#[test]
fn a_key_that_could_trade_cancels_after_its_expiry_until_it_is_revoked() {
    let mut s = with_issuer(2);
    let ending = Rights { expires_at: Some(s.now + 5_000), ..Rights::default() };
    let [first, second, third] = [1, 2, 3].map(|price| s.rest(OWNER, buy(price, 1)));
    let stop = || Action::CancelAll { market: None };
    assert_eq!(grant(&mut s, QUOTE, ending), Ok(0));
    s.run_for(5_000);
    let replacement = Order { replaces: Some(third), ..Order::new(buy(4, 1), Gtc) };
    let switches = [None, Some(60_000)].map(|after_ms| Action::CancelAllAfter { after_ms });
    for action in switches.into_iter().chain([Action::Place(replacement)]) {
        assert_eq!(by_key(&mut s, action), Err(Reason::NotAuthorised));
    }
    assert!(by_key(&mut s, Action::Cancel { order: first }).is_ok());
    assert!(s.closed(first).is_some() && s.closed(second).is_none());
    assert!(by_key(&mut s, stop()).is_ok());
    assert!(s.closed(second).is_some() && s.closed(third).is_some());

    s.act(OWNER, QUOTE, Action::RevokeKey { key: account(KEY) });
    s.run_for(100);
    assert_eq!(by_key(&mut s, stop()), Err(Reason::NotAuthorised));
    let idle = Rights { trade: false, expires_at: Some(s.now + 5_000), ..ending };
    assert_eq!(grant(&mut s, QUOTE, idle), Ok(0));
    s.run_for(5_000);
    assert_eq!(by_key(&mut s, stop()), Err(Reason::NotAuthorised));
    s.finish();
}

#[test]
fn a_withheld_grant_does_not_widen_the_rights_of_a_later_one() {
    let wide = Action::grant(account(KEY), Rights { daily_limit: 9, ..Rights::default() });
    let key = account(KEY);
    let cases = [(false, 7), (true, 7), (false, 8), (true, 8)].into_iter().flat_map(|case| {
        [Action::GrantKey { key }, Action::GrantViewingKey { key }].map(|narrow| (case, narrow))
    });
    for ((is_repeat, session), narrow) in cases {
        let mut s = with_issuer(2);
        let sign = |s: &mut Script, action, session, sequence| {
            let request = s.request(OWNER, QUOTE, vec![action]);
            Request { stamp: request.stamp.map(|it| Stamp { session, sequence, ..it }), ..request }
        };
        if is_repeat {
            by_owner(&mut s, vec![narrow.clone()]);
        }
        let withheld = sign(&mut s, wide.clone(), 7, 1);
        let narrow = sign(&mut s, narrow, session, 2);
        let outcomes = [narrow, withheld].map(|request| {
            let id = s.submit(OWNER, &request);
            s.outcome(id)
        });
        assert_eq!(outcomes, [Ok(0), Err(Reason::Superseded)]);
        assert_eq!(by_key(&mut s, pay(KEY, 1)), Err(Reason::NotAuthorised));
    }
}

/// Has the key sign an order in the group that pays for it, and does not wait.
fn place_by_key(s: &mut Script, limit: Limit, tif: TimeInForce) -> ActionId {
    let request = s.request(OWNER, s.payer(&limit), vec![Action::Place(Order::new(limit, tif))]);
    s.submit(KEY, &Request { signer: Some(account(KEY)), ..request })
}

fn owners_prices(s: &Script) -> Vec<Ticks> {
    let is_owners = |it: &Trade| [it.claimant.owner, it.offer.owner].contains(&account(OWNER));
    s.settled(QUOTE).into_iter().filter(is_owners).map(|trade| trade.price).collect()
}

#[test]
fn an_order_that_could_not_claim_during_a_cut_is_not_taken_at_its_own_price() {
    for (fair, bad) in [(sell(50, 9), buy(900, 1)), (buy(50, 9), sell(1, 1))] {
        for (cut_ms, is_named) in [(300, false), (1_500, true), (9_000, false), (9_000, true)] {
            let mut s = with_issuer(4);
            let payer = s.payer(&bad);
            assert_eq!(grant(&mut s, payer, Rights::default()), Ok(0));
            s.rest(MAKER, fair);
            s.run_for(200);
            s.apart.extend([(BASE, QUOTE), (QUOTE, BASE)]);
            s.place(ISSUER, Limit { price: fair.price, ..bad }, Ioc);
            s.run_for(cut_ms);
            let (order, hit) = (place_by_key(&mut s, bad, Gtc), Limit { side: fair.side, ..bad });
            s.run_for(3);
            s.apart.clear();
            for _ in 0..100 {
                _ = if is_named { s.take(ISSUER, hit, order) } else { s.place(ISSUER, hit, Ioc) };
                s.run_for(10);
            }
            s.finish();
            assert_eq!(owners_prices(&s), [fair.price], "{bad:?} after {cut_ms} ms");
        }
    }
}

#[test]
fn a_failing_sweep_does_not_hide_the_book_from_a_keys_order() {
    let kinds = [Ioc, Gtc, TimeInForce::Fok, TimeInForce::PostOnly].map(Some).into_iter();
    for (tif, lead) in kinds.chain([None]).flat_map(|it| (0..16).map(move |lead| (it, lead))) {
        let mut s = with_issuer(4);
        let [empty, other] = ["A1/A2", "A1/A3"].map(|name| s.genesis.find_market(name).unwrap().0);
        assert_eq!(grant(&mut s, QUOTE, Rights::default()), Ok(0));
        s.rest(MAKER, sell(50, 9));
        s.rest(MAKER, on(other.0 as u16, buy(1, 1)));
        (lead % 2 == 0).then(|| s.rest(ISSUER, sell(900, 1)));
        s.run_for(200);
        s.sweep(ISSUER, &[(buy(50, 9), &[]), (on(empty.0 as u16, sell(1, 1)), &[])]);
        s.run_for(lead);
        let leg = |limit| SweepLeg { limit, offers: Vec::new() };
        let legs = vec![leg(buy(900, 1)), leg(on(other.0 as u16, sell(1, 1)))];
        let place = |tif| Action::Place(Order::new(buy(900, 1), tif));
        let action = tif.map_or(Action::Sweep { legs, fee: None }, place);
        let request = s.request(OWNER, QUOTE, vec![action]);
        s.submit(KEY, &Request { signer: Some(account(KEY)), ..request });
        s.place(ISSUER, sell(900, 1), Ioc);
        s.finish();
        let prices = owners_prices(&s);
        assert!(!prices.contains(&900), "a {tif:?} passed the tied offer after {lead} ms");
        assert!(prices.contains(&50) || !matches!(tif, Some(Ioc | Gtc)), "{tif:?}, {lead}");
    }
}

fn close(s: &mut Script, owner: u64, rights: Rights) -> Result<Lots, Reason> {
    let id = s.act(owner, QUOTE, Action::grant(account(owner), rights));
    s.outcome(id)
}

#[test]
fn a_leaked_reserve_key_gets_no_withdrawal_once_the_issuer_has_closed_the_reserve() {
    let mut s = with_issuer(2);
    assert_eq!(grant(&mut s, QUOTE, Rights { withdraw: true, ..Rights::default() }), Ok(0));
    let as_issuer = |s: &mut Script, action| {
        let id = s.act(ISSUER, QUOTE, action);
        s.outcome(id)
    };
    assert_eq!(as_issuer(&mut s, Action::RevokeKey { key: account(ISSUER) }), Ok(0));
    assert_eq!(by_key(&mut s, pay(ISSUER, 500)), Ok(0));
    assert_eq!(as_issuer(&mut s, pay(MAKER, FUNDS + 500)), Ok(0));
    assert_eq!(close(&mut s, OWNER, Rights::none()), Err(Reason::Malformed));
    assert_eq!(close(&mut s, ISSUER, Rights::none()), Ok(0));
    assert_eq!(close(&mut s, ISSUER, Rights::default()), Err(Reason::Malformed));
    assert_eq!(as_issuer(&mut s, Action::RevokeKey { key: account(ISSUER) }), Ok(0));
    assert_eq!(by_key(&mut s, pay(ISSUER, 500)), Err(Reason::UnusableAccount));
    let fee = Some(Fee { to: account(ISSUER), ppm: 1 });
    let id = s.act(OWNER, QUOTE, Action::Place(Order { fee, ..Order::new(buy(1, 1), Gtc) }));
    assert_eq!(s.outcome(id), Err(Reason::UnusableAccount));
    upgrade(&mut s);
    assert_eq!(by_key(&mut s, pay(ISSUER, 500)), Err(Reason::UnusableAccount));
    assert_eq!(as_issuer(&mut s, pay(KEY, 500)), Err(Reason::InsufficientFunds));
    s.finish();
}

/// Its statement would show the credit as a withdrawal, for the issuer to pay out.
#[test]
fn a_reserve_takes_no_deposit_from_itself() {
    let mut s = with_issuer(2);
    let [deposit, withdrawal] = [ISSUER, OWNER].map(|by| s.act(by, QUOTE, pay(ISSUER, 500)));
    assert_eq!([s.outcome(deposit), s.outcome(withdrawal)], [Err(Reason::UnusableAccount), Ok(0)]);
    s.finish();
}

#[test]
fn no_key_that_a_reserve_has_granted_can_close_it() {
    let mut s = with_issuer(2);
    let id = s.act(ISSUER, QUOTE, Action::GrantKey { key: account(KEY) });
    assert_eq!(s.outcome(id), Ok(0));
    let request = s.request(ISSUER, QUOTE, vec![Action::grant(account(ISSUER), Rights::none())]);
    let id = s.submit(KEY, &Request { signer: Some(account(KEY)), ..request });
    assert_eq!(s.outcome(id), Err(Reason::NotAuthorised));
}

/// Whether a cancel that cites nothing, from a clock that is so far `ahead`, runs after its key's revocation and grant.
fn cancel_outlasts_a_revocation(was_granted: bool, ahead: Millis) -> bool {
    let (mut s, key) = (with_issuer(2), account(KEY));
    let order = s.rest(OWNER, buy(1, 1));
    by_owner(&mut s, vec![if was_granted { Action::GrantKey { key } } else { pay(KEY, 1) }]);
    let mut cancel = s.request(OWNER, QUOTE, vec![Action::Cancel { order }]);
    (cancel.signer, cancel.seen) = (Some(key), Seen::default());
    cancel.stamp.iter_mut().for_each(|it| it.time += ahead);
    by_owner(&mut s, vec![Action::RevokeKey { key }]);
    by_owner(&mut s, vec![Action::GrantKey { key }]);
    s.submit(KEY, &cancel);
    s.finish();
    s.closed(order).is_some()
}

#[test]
fn a_revocation_that_came_before_a_keys_first_grant_bars_its_earlier_cancel_too() {
    assert_eq!([true, false].map(|it| cancel_outlasts_a_revocation(it, 0)), [false; 2]);
}

#[test]
fn a_new_grant_revives_no_cancel_from_a_fast_clock() {
    assert_eq!([5_000, 100_000].map(|it| cancel_outlasts_a_revocation(true, it)), [false; 2]);
}

/// The owner's program is in session 1. A leaked key signs `action` there too, with a high number, and is revoked.
fn after_a_leaked_keys(action: impl Fn(Millis) -> Action) -> Script {
    let (mut s, key) = (with_issuer(2), account(KEY));
    by_owner(&mut s, vec![Action::GrantKey { key }]);
    let action = action(s.now);
    let mut request = Request { signer: Some(key), ..s.request(OWNER, QUOTE, vec![action]) };
    request.stamp.iter_mut().for_each(|it| it.sequence = 1 << 52);
    let id = s.submit(KEY, &request);
    assert_eq!(s.outcome(id), Ok(0));
    by_owner(&mut s, vec![Action::RevokeKey { key }]);
    s.run_for(100);
    s
}

#[test]
fn a_revoked_keys_stop_bars_no_order_that_has_heard_of_it() {
    let mut s = after_a_leaked_keys(|_| Action::CancelAll { market: None });
    let order = s.rest(OWNER, buy(1, 1));
    assert_eq!(s.outcome(order), Ok(0));
    // The program's own stop takes over nothing of the other's number.
    by_owner(&mut s, vec![Action::CancelAll { market: None }]);
    let order = s.rest(OWNER, buy(1, 1));
    assert_eq!(s.outcome(order), Ok(0));
    s.finish();
}

#[test]
fn no_revoked_keys_order_outlasts_a_cancel_all_of_the_session_that_it_named() {
    let is_ended = |session| {
        let (mut s, key) = (with_issuer(2), account(KEY));
        by_owner(&mut s, vec![Action::GrantKey { key }]);
        // The owner's program, in session 1, has heard nothing since.
        let seen = s.request(OWNER, QUOTE, Vec::new()).seen;
        let bid = vec![Action::Place(Order::new(buy(1, 1), TimeInForce::Gtc))];
        let mut request = Request { signer: Some(key), ..s.request(OWNER, QUOTE, bid) };
        request.stamp = request.stamp.map(|it| Stamp { session, sequence: 1 << 52, ..it });
        let bid = s.submit(KEY, &request);
        assert_eq!(s.outcome(bid), Ok(0));
        by_owner(&mut s, vec![Action::RevokeKey { key }]);
        s.run_for(2_000);
        let stop = s.request(OWNER, QUOTE, vec![Action::CancelAll { market: None }]);
        let stop = s.submit(OWNER, &Request { seen, ..stop });
        s.answer(stop);
        let is_ended = s.closed(bid).is_some();
        s.finish();
        is_ended
    };
    assert!(is_ended(2));
    assert!(is_ended(1), "the leaked key's order stays");
}

#[test]
fn a_revoked_keys_disarming_bars_no_arming() {
    let mut s = after_a_leaked_keys(|_| Action::CancelAllAfter { after_ms: None });
    let arming = s.act(OWNER, QUOTE, Action::CancelAllAfter { after_ms: Some(600_000) });
    assert_eq!(s.outcome(arming), Ok(0));
    s.finish();
}

#[test]
fn a_revoked_keys_session_switch_ends_no_later_order_and_bars_no_setting() {
    let mut s = after_a_leaked_keys(|now| Action::CancelSessionAt { at: now + 5_000 });
    let order = s.rest(OWNER, buy(1, 1));
    s.run_for(6_000);
    assert_eq!((s.outcome(order), s.closed(order)), (Ok(0), None));
    s.finish();

    let mut s = after_a_leaked_keys(|now| Action::CancelSessionAt { at: now + 3_600_000 });
    let (order, at) = (s.rest(OWNER, buy(1, 1)), s.now + 1_000);
    let setting = s.act(OWNER, QUOTE, Action::CancelSessionAt { at });
    assert_eq!(s.outcome(setting), Ok(0));
    s.run_for(2_000);
    assert_eq!(s.closed(order).map(|it| it.0), Some(CloseCause::DeadMansSwitch));
    s.finish();
}
