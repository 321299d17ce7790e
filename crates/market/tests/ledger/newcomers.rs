//! Groups that join after the founding (L6).

use crate::harness::Conditions;
use crate::listings::within;
use crate::script::*;
use crate::strangers::{counted_bytes, lasting_bytes};
use harbourline_market::rows::Row;
use harbourline_types::*;

const FOUNDERS: u16 = 4;
const TIN: GroupId = GroupId(FOUNDERS);
const LEAD: GroupId = GroupId(FOUNDERS + 1);

/// Trader 0 is its issuer.
fn newcomer(group: GroupId, symbol: &str) -> Newcomer {
    fixture::newcomer(group, symbol, account(0), FUNDS)
}

/// The ledgers of TIN and LEAD run from the start, but no other knows them.
fn network() -> Script {
    let (genesis, opening) = fixture::small_network(FOUNDERS, 2, FUNDS);
    let mut opening = Opening::clone(&opening);
    for it in [newcomer(TIN, "TIN"), newcomer(LEAD, "LEAD")] {
        genesis.learn_newcomer(&it);
        opening.join(&it.opening(), it.group);
    }
    Script::on(
        (genesis, opening.into()),
        Conditions { repeats: 0.5, restores: 0.1, ..Conditions::CALM },
        1,
    )
}

impl Script {
    fn approve(&mut self, groups: &[u16], newcomer: &Newcomer) {
        let measure = Measure::Admit(newcomer.clone().into());
        groups.iter().for_each(|group| self.support(GroupId(*group), &[0, 1, 2], &measure));
        self.run_for(3_000);
    }

    fn joined(&self, group: u16) -> Vec<&str> {
        let admissions = self.groups[usize::from(group)].exchange.listings().admissions();
        admissions.joined.iter().map(|it| &*it.asset.symbol).collect()
    }

    fn open(&mut self, base: GroupId, quote: GroupId) -> MarketId {
        let pair = Pair { base, quote, lot: 10, tick: 1 };
        let market = MarketTerms { pair, cancel_delay_ms: 0, series: 0 }.id().unwrap();
        self.decide(&[base, quote], market, MarketChange::Open);
        market
    }
}

#[test]
fn a_group_joins_by_a_quorum_and_one_that_was_cut_off_admits_it_later() {
    let (mut s, tin) = (network(), newcomer(TIN, "TIN"));
    s.cut.insert(GroupId(3));
    s.approve(&[0, 1], &tin);
    s.support(GroupId(2), &[0, 1], &Measure::Admit(tin.clone().into()));
    s.run_for(100);
    assert!((0..FOUNDERS).all(|group| s.joined(group).is_empty()));
    s.approve(&[2], &tin);

    let market = s.open(TIN, BASE);
    s.rest(0, within(market, sell(7, 3)));
    s.rest(0, sell(100, 1));
    let sweep = s.sweep(1, &[(buy(100, 1), &[]), (within(market, buy(7, 2)), &[])]);
    assert_eq!(s.outcome(sweep), Ok(3));
    assert!(s.joined(3).is_empty());
    s.finish();
    assert_eq!(s.joined(3), ["TIN"]);
}

#[test]
fn rivals_for_a_symbol_or_a_number_never_both_join() {
    for rival in [newcomer(LEAD, "tin"), newcomer(TIN, "ZINC")] {
        let mut s = network();
        s.approve(&[3], &rival);
        s.cut.extend([BASE, QUOTE]);
        s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
        s.approve(&[0, 1, 2], &rival);
        s.finish();
        s.approve(&[0, 1, 2, 3], &rival);
        s.approve(&[0, 1, 2, 3], &newcomer(LEAD, "a1"));
        assert!((0..FOUNDERS).all(|group| s.joined(group) == ["TIN"]));
    }
}

#[test]
fn newcomers_learn_of_each_other_and_have_no_say_in_who_joins() {
    let (mut s, lead) = (network(), newcomer(LEAD, "LEAD"));
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    s.approve(&[0, 1, TIN.0], &lead);
    assert_eq!(s.joined(0), ["TIN"]);
    s.approve(&[3], &lead);
    let market = s.open(TIN, LEAD);
    s.act(0, LEAD, Action::Transfer { to: account(1), amount: 100 });
    s.rest(0, within(market, sell(7, 3)));
    let taker = s.place(1, within(market, buy(7, 2)), Ioc);
    assert_eq!(s.outcome(taker), Ok(2));
    s.finish();
}

#[test]
fn the_founders_decide_a_newcomers_fill_when_its_partner_is_cut_off() {
    for cut_after in 6..24 {
        let mut s = network();
        s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
        let market = s.open(TIN, BASE);
        s.rest(0, within(market, sell(7, 3)));
        s.place(1, within(market, buy(7, 2)), Ioc);
        s.run_for(cut_after);
        s.cut.insert(BASE);
        s.run_for(10_000);
        assert_eq!(s.groups[TIN.index()].exchange.counts().open_fills, 0);
        s.finish();
    }
}

#[test]
fn a_newcomer_tells_a_stop_by_a_key_that_has_lost_its_grant_from_one_that_never_had_any() {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let by_owner = |s: &mut Script, action| {
        let id = s.act(0, TIN, action);
        assert!(s.outcome(id).is_ok());
    };
    let are_left_out = |s: &mut Script, key| {
        [Action::CancelAll { market: None }, Action::CancelAllAfter { after_ms: Some(9_000) }].map(
            |stop| {
                let request =
                    Request { signer: Some(account(key)), ..s.request(0, TIN, vec![stop]) };
                let id = s.submit(key, &request);
                s.outcome(id).unwrap_err() == Reason::NotAuthorised
            },
        )
    };
    let [revoked, demoted, later, viewer, stranger] = [1, 2, 3, 4, 5];
    for key in [revoked, demoted, later].map(account) {
        by_owner(&mut s, Action::GrantKey { key });
    }
    by_owner(&mut s, Action::GrantViewingKey { key: account(viewer) });
    by_owner(&mut s, Action::grant(account(demoted), Rights { trade: false, ..Rights::default() }));
    [revoked, later]
        .into_iter()
        .for_each(|it| by_owner(&mut s, Action::RevokeKey { key: account(it) }));
    let told = [revoked, demoted, viewer, stranger].map(|key| are_left_out(&mut s, key));
    assert_eq!(told, [false, false, true, true].map(|it| [it; 2]));
}

#[test]
fn a_stop_fails_in_a_newcomer_whose_rows_may_have_lost_its_keys_revocation() {
    use harbourline_market::rows::Row;
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    // Format 5 kept no offer's signer, so this stands for the key's.
    let market = s.open(TIN, BASE);
    s.rest(0, within(market, sell(7, 3)));
    for action in [Action::GrantKey { key: account(1) }, Action::RevokeKey { key: account(1) }] {
        let id = s.act(0, TIN, action);
        assert!(s.outcome(id).is_ok());
    }
    // In format 5, another key's revocation took its place after a day.
    s.groups[TIN.index()].import(|mut row| {
        if let Row::Revocation { key, .. } = &mut row {
            *key = Some((account(2), (0, 0)).into());
        }
        row
    });
    s.run_for(3_000);
    let stop = s.request(0, TIN, vec![Action::CancelAll { market: None }]);
    let id = s.submit(1, &Request { signer: Some(account(1)), ..stop });
    assert!(s.outcome(id) != Err(Reason::NotAuthorised), "its stop passes for a stranger's");
}

#[test]
fn a_ledger_checks_a_newcomers_signatures_itself() {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let market = s.open(TIN, BASE);
    s.run_for(3_000);
    let sequence = s.groups[TIN.index()].exchange.engine().acked(BASE) + 1;
    let message = Message::Listing(market, MarketState::Halted);
    let sent = Record::Sent(Envelope { to: BASE, sequence, ack: 0, message });
    let genuine =
        fixture::certify(&s.genesis, (TIN, 99, s.now), Digest::ZERO, &[sent]).extract(&[0]);
    let mut forged = genuine.clone();
    std::sync::Arc::make_mut(&mut forged.header).header.time += 1;
    let mut members = fixture::Succession::new(&s.genesis, TIN);
    members.replace(Seat(0), 1);
    let mut lineage = members.lineage().to_vec();
    lineage[0].replacement.member.address.push('0');
    s.send(BASE, Input::Membership(Membership::Lineage(lineage)));
    for (extract, expected) in [(forged, MarketState::Open), (genuine, MarketState::Halted)] {
        let input = Input::Stream(extract);
        let members = [s.genesis.clone(), s.genesis.as_founded().into()];
        assert_eq!(members.map(|it| Verifier::new(it).all_valid([&input])), [true; 2]);
        s.send(BASE, input);
        s.run_for(20);
        // An order would take the forged message's place in the stream.
        let listing =
            s.groups[BASE.index()].exchange.listings().changed().find(|it| it.market == market);
        assert_eq!(listing.unwrap().state(), expected);
    }
}

#[test]
fn a_newcomer_and_its_book_outlast_an_upgrade() {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let (market, now) = (s.open(TIN, BASE), s.now + 100);
    s.rest(1, within(market, buy(7, 2)));
    (0..=TIN.0).for_each(|group| s.stage(GroupId(group), &[0, 1, 2], Some(now)));
    s.run_for(20_000);
    assert!(s.groups[BASE.index()].upgraded_at.is_some());
    let taker = s.place(0, within(market, sell(7, 3)), Ioc);
    assert_eq!(s.outcome(taker), Ok(2));
}

fn trades_with_tin(s: &mut Script, quote: GroupId) {
    s.cut.clear();
    s.run_for(5_000);
    let market = s.open(TIN, quote);
    s.rest(1, within(market, buy(7, 2)));
    let taker = s.place(0, within(market, sell(7, 3)), Ioc);
    assert_eq!(s.outcome(taker), Ok(2));
    s.finish();
}

#[test]
fn a_group_that_was_admitted_before_an_upgrade_and_starts_after_it_trades() {
    let mut s = network();
    s.cut.insert(TIN);
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    (0..FOUNDERS).for_each(|group| s.stage(GroupId(group), &[0, 1, 2], Some(AT_ONCE)));
    s.run_for(2_000);
    trades_with_tin(&mut s, BASE);
}

#[test]
fn a_founder_that_hears_of_a_newcomer_only_after_the_upgrade_trades_with_it() {
    let (mut s, late) = (network(), GroupId(3));
    s.cut.insert(late);
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    crate::upgrades::upgrade_all(&mut s);
    trades_with_tin(&mut s, late);
}

#[test]
fn an_asset_over_whose_number_the_founders_split_joins_under_another() {
    let joined = |for_zinc: &[u16]| {
        let (mut s, tin) = (network(), newcomer(TIN, "TIN"));
        s.cut.extend((0..FOUNDERS).map(GroupId));
        s.approve(&[0, 1], &tin);
        s.approve(for_zinc, &newcomer(TIN, "ZINC"));
        s.finish();
        s.approve(&[0, 1, 2, 3], &tin);
        s.approve(&[0, 1, 2, 3], &newcomer(LEAD, "TIN"));
        s.joined(0) == ["TIN"]
    };
    assert!(joined(&[]));
    assert!(joined(&[2, 3]), "neither joins");
}

#[test]
fn a_split_frees_no_symbol_while_a_founder_might_have_admitted_it() {
    let (mut s, again) = (network(), newcomer(LEAD, "TIN"));
    s.cut.insert(GroupId(3));
    for (group, symbol) in [(0, "TIN"), (1, "ZINC"), (2, "IRON")] {
        s.approve(&[group], &newcomer(TIN, symbol));
    }
    s.approve(&[0, 1, 2], &again);
    assert!(s.joined(0).is_empty());
    s.finish();
    s.approve(&[0, 1, 2], &again);
    assert!((0..FOUNDERS).all(|group| s.joined(group) == ["TIN"]));
}

#[test]
fn founders_that_split_between_two_numbers_for_one_symbol_give_the_higher_up() {
    let (mut s, files) = (network(), [TIN, LEAD].map(|number| newcomer(number, "TIN")));
    s.approve(&[0, 1], &files[0]);
    s.approve(&[2, 3], &files[1]);
    files.iter().for_each(|it| s.approve(&[0, 1, 2, 3], it));
    assert!(s.joined(0) == ["TIN"], "neither joins");
}

#[test]
fn founders_that_split_between_three_numbers_for_one_symbol_give_the_highest_up() {
    let files = [TIN, LEAD, GroupId(FOUNDERS + 2)].map(|number| newcomer(number, "TIN"));
    let mut s = network();
    for (founders, file) in [&[0][..], &[1], &[2, 3]].into_iter().zip(&files) {
        s.approve(founders, file);
    }
    files.iter().for_each(|it| s.approve(&[0, 1, 2, 3], it));
    assert!(s.joined(0) == ["TIN"], "none joins");
}

#[test]
fn such_a_split_from_format_5_ends_though_the_founders_upgrade_in_turn() {
    use harbourline_market::{Admissions, rows::Row};
    let (mut s, files) = (network(), [TIN, LEAD].map(|number| newcomer(number, "TIN")));
    let words = |file: &Newcomer, by: [u16; 2]| {
        (file.group, by.map(|founder| (GroupId(founder), file.digest())).into())
    };
    let heard = [words(&files[0], [0, 1]), words(&files[1], [2, 3])];
    s.approve(&[0], &files[0]);
    for founder in 0..usize::from(FOUNDERS) {
        // That format has kept only digests, and has passed over all that came since.
        let approved = vec![files[founder / 2].clone()];
        let kept = Admissions { joined: Vec::new(), approved, heard: heard.clone().into() };
        s.groups[founder].import_some(|row| match row {
            Row::Admissions(_) => Some(Row::Admissions(kept.clone())),
            Row::Proposed(_) => None,
            row => Some(row),
        });
        s.run_for(3_000);
    }
    s.approve(&[3], &files[0]);
    assert!(s.joined(0) == ["TIN"], "the last founder has not given its number up");
}

#[test]
fn one_founder_that_proposes_a_pending_symbol_again_uses_up_no_number() {
    for (pending, again) in [(TIN, LEAD), (LEAD, TIN)] {
        let mut s = network();
        let [tin, lead] = [newcomer(TIN, "TIN"), newcomer(LEAD, "LEAD")];
        let (first, second) = if pending == TIN { (tin, lead) } else { (lead, tin) };
        s.approve(&[0, 1], &first);
        s.approve(&[3], &newcomer(again, &first.asset.symbol));
        s.approve(&[2], &first);
        s.approve(&[0, 1, 2], &second);
        assert!((0..FOUNDERS).all(|group| s.joined(group).len() == 2));
    }
}

#[test]
fn a_split_between_two_numbers_ends_once_one_of_them_is_split_too() {
    let (mut s, tin) = (network(), newcomer(TIN, "TIN"));
    s.approve(&[0, 1], &tin);
    s.approve(&[2, 3], &newcomer(LEAD, "TIN"));
    s.approve(&[0, 1], &newcomer(LEAD, "OTHER"));
    s.approve(&[2, 3], &tin);
    assert!((0..FOUNDERS).all(|group| s.joined(group) == ["TIN"]));
}

#[test]
fn a_newcomer_fails_the_stop_of_a_key_that_may_have_left_orders_however_many_were_revoked() {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let market = s.open(TIN, BASE);
    s.rest(0, within(market, sell(7, 3)));
    let stop = |s: &mut Script, owner, key| {
        let stop = s.request(owner, TIN, vec![Action::CancelAll { market: None }]);
        let id = s.submit(key, &Request { signer: Some(account(key)), ..stop });
        s.outcome(id).unwrap_err()
    };
    // Trader 0 has an offer, and trader 1 has nothing.
    for (owner, first_key_gets) in [(0, Reason::GrantEnded), (1, Reason::NotAuthorised)] {
        for key in (10..80).map(account) {
            for action in [Action::GrantKey { key }, Action::RevokeKey { key }] {
                let id = s.act(owner, TIN, action);
                s.answer(id);
            }
        }
        assert_eq!(stop(&mut s, owner, 9), Reason::NotAuthorised, "it was never granted");
        assert_eq!(stop(&mut s, owner, 10), first_key_gets);
    }
    s.finish();
}

impl Script {
    /// Arms trader 0's switch for 8 s in each of `groups`, with the key of `signer`.
    fn arm_in(&mut self, groups: &[u16], signer: u64, is_for_all: bool) {
        for group in groups {
            let arming = Action::CancelAllAfter { after_ms: Some(8_000) };
            let mut request = self.request(0, GroupId(*group), vec![arming]);
            request.signer = (signer != 0).then(|| account(signer));
            request.extras.extend(is_for_all.then_some((0, Extra::AllAssets)));
            let id = self.submit(signer, &request);
            assert!(self.outcome(id).is_ok());
        }
    }

    fn disarm_in(&mut self, group: u16) {
        let id = self.act(0, GroupId(group), Action::CancelAllAfter { after_ms: None });
        assert!(self.outcome(id).is_ok());
    }

    fn grant_in(&mut self, groups: &[u16]) {
        for group in groups {
            let id = self.act(0, GroupId(*group), Action::GrantKey { key: account(1) });
            assert!(self.outcome(id).is_ok());
        }
    }
}

/// Whether a switch ends an offer of TIN, which joins between `before` and `after`.
fn is_covered(before: impl Fn(&mut Script), after: impl Fn(&mut Script)) -> bool {
    let mut s = network();
    before(&mut s);
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let market = s.open(TIN, BASE);
    let offer = s.rest(0, within(market, sell(7, 3)));
    after(&mut s);
    s.run_for(15_000);
    let cause = s.closed(offer).map(|(cause, ..)| cause);
    s.finish();
    cause == Some(CloseCause::DeadMansSwitch)
}

const ALL: [u16; 4] = [0, 1, 2, 3];

#[test]
fn a_switch_for_all_assets_covers_one_that_joins_before_it_fires() {
    let arm = |s: &mut Script| s.arm_in(&ALL, 0, true);
    assert!(is_covered(arm, |_| {}));
    assert!(is_covered(arm, arm), "the last renewal reached only the founders");
    assert!(is_covered(arm, |s| _ = s.cut.insert(GroupId(3))), "a founder is cut off");
}

#[test]
fn a_newcomer_heeds_no_switch_that_names_its_assets_or_that_few_founders_tell_of() {
    assert!(!is_covered(|s| s.arm_in(&ALL, 0, false), |_| {}));
    assert!(!is_covered(|s| s.arm_in(&ALL, 0, true), |s| s.arm_in(&ALL, 0, false)));
    assert!(!is_covered(|s| s.arm_in(&[0, 1], 0, true), |_| {}));
}

#[test]
fn a_switch_covers_an_asset_that_joined_just_before_its_first_arming() {
    assert!(is_covered(|_| {}, |s| s.arm_in(&ALL, 0, true)), "the offer stays");
}

#[test]
fn a_switch_covers_a_newcomer_each_time_that_it_fires() {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let market = s.open(TIN, BASE);
    // The fourth founder's word of a firing comes after it, and does not count for the next.
    for (founders, ends) in [(&ALL[..], true), (&ALL, true), (&ALL[..2], false)] {
        let offer = s.rest(0, within(market, sell(7, 3)));
        s.arm_in(founders, 0, true);
        s.run_for(15_000);
        assert_eq!(s.closed(offer).is_some(), ends);
    }
    s.finish();
}

/// An offer of TIN, whose owner has not set its switch there.
fn offer_in_a_newcomer() -> (Script, ActionId) {
    let mut s = network();
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let market = s.open(TIN, BASE);
    let offer = s.rest(0, within(market, sell(7, 3)));
    (s, offer)
}

#[test]
fn lapses_in_different_founders_add_up_only_until_the_switch_is_set_there_again() {
    for (is_set_again, is_imported) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let (mut s, offer) = offer_in_a_newcomer();
        for founder in [0, 1, 2] {
            s.arm_in(&[founder], 0, true);
            s.run_for(12_000);
            if is_imported {
                s.groups.iter_mut().for_each(|group| group.import(|row| row));
            }
            is_set_again.then(|| s.disarm_in(founder));
        }
        s.finish();
        assert_eq!(s.closed(offer).is_some(), !is_set_again);
    }
}

#[test]
fn a_founders_late_word_counts_with_lapses_that_have_ended_since() {
    let (mut s, offer) = offer_in_a_newcomer();
    s.arm_in(&[0, 1, 2], 0, true);
    s.cut.insert(GroupId(2));
    s.run_for(12_000);
    [0, 1].into_iter().for_each(|founder| s.disarm_in(founder));
    s.run_for(1_000);
    assert_eq!(s.closed(offer), None);
    s.cut.clear();
    s.run_for(15_000);
    s.finish();
    assert!(s.closed(offer).is_some(), "the switch had lapsed in three founders at once");
}

#[test]
fn an_arming_that_is_marked_among_its_citations_covers_a_newcomer() {
    for is_for_all in [true, false] {
        let arm = |s: &mut Script| {
            for group in ALL.map(GroupId) {
                let arming = Action::CancelAllAfter { after_ms: Some(8_000) };
                let mut request = s.request(0, group, vec![arming]);
                let mark = is_for_all.then_some((GroupId(u16::MAX), 0));
                request.seen = request.seen.heights().iter().copied().chain(mark).collect();
                s.submit(0, &request);
            }
        };
        assert_eq!(is_covered(arm, |_| {}), is_for_all);
    }
}

/// journal/bugs/watchdogs-switch-misses-joined-asset.md
#[test]
#[should_panic(expected = "the offer stays")]
fn known_issue_a_switch_that_format_6_has_armed_covers_a_newcomer() {
    let arm = |s: &mut Script| {
        s.arm_in(&ALL, 0, true);
        // Format 6 exports no such row.
        let is_its = |row: &Row| !matches!(row, Row::SwitchForAllAssets { .. });
        s.groups.iter_mut().for_each(|it| it.import_some(|row| Some(row).filter(is_its)));
    };
    assert!(is_covered(arm, |_| {}), "the offer stays");
}

/// journal/bugs/watchdogs-switch-misses-joined-asset.md
#[test]
#[should_panic(expected = "the offer stays")]
fn known_issue_a_keys_switch_covers_a_newcomer_where_it_has_no_grant() {
    let arm = |s: &mut Script| {
        s.grant_in(&ALL);
        s.arm_in(&ALL, 1, true);
    };
    assert!(is_covered(arm, |_| {}), "the offer stays");
}

#[test]
fn one_founders_word_fires_no_switch_though_all_the_others_are_cut_off() {
    let cut = |s: &mut Script| s.cut.extend([1, 2, 3].map(GroupId));
    assert!(!is_covered(|s| s.arm_in(&ALL, 0, true), cut));
}

#[test]
fn a_switch_covers_a_newcomer_while_half_of_the_founders_are_cut_off() {
    let cut = |s: &mut Script| s.cut.extend([2, 3].map(GroupId));
    assert!(is_covered(|s| s.arm_in(&ALL, 0, true), cut), "the offer stays");
}

#[test]
fn a_setting_in_a_newcomer_stands_in_place_of_the_founders_switch() {
    let disarm = |s: &mut Script| _ = s.act(0, TIN, Action::CancelAllAfter { after_ms: None });
    assert!(!is_covered(|s| s.arm_in(&ALL, 0, true), disarm));
}

#[test]
fn a_granted_keys_switch_covers_a_newcomer_only_if_it_may_stop_orders_there() {
    let arm = |s: &mut Script| {
        s.grant_in(&ALL);
        s.arm_in(&ALL, 1, true);
    };
    assert!(!is_covered(arm, |_| {}));
    assert!(is_covered(arm, |s| s.grant_in(&[TIN.0])));
}

#[test]
fn an_audit_finds_a_firing_that_only_half_of_the_founders_told_of() {
    let (mut s, tin) = (network(), newcomer(TIN, "TIN"));
    s.arm_in(&ALL, 0, true);
    s.approve(&[0, 1, 2], &tin);
    let market = s.open(TIN, BASE);
    s.rest(0, within(market, sell(7, 3)));
    s.run_for(15_000);
    s.finish();
    let genesis = s.genesis.clone();
    for group in [BASE, QUOTE] {
        let mut previous = Digest::ZERO;
        for commit in &mut s.groups[group.index()].history {
            let mut records = Vec::from_iter(commit.clone().into_whole().decoded().map(|it| it.1));
            for record in &mut records {
                if let Record::Sent(Envelope { message: message @ Message::Fired(_), .. }) = record
                {
                    *message = Message::Newcomer(tin.clone().into());
                }
            }
            let Header { height, time, .. } = commit.header.header;
            *commit = fixture::certify(&genesis, (group, height, time), previous, &records).stored;
            previous = commit.header.header.digest(genesis.id());
        }
    }
    let found = format!("{:?}", s.audit().violations);
    assert!(found.contains("stopped without cause"), "{found}");
}

#[test]
fn a_switch_with_no_funds_that_newcomers_are_told_of_keeps_to_the_allowance_of_history() {
    let (mut s, [flooder, other]) = (network(), [40, 41]);
    s.approve(&[0, 1, 2], &newcomer(TIN, "TIN"));
    let set = |s: &mut Script, owner, after_ms, orders| {
        let order = Action::Place(Order::new(buy(1, 1), Gtc));
        let actions = [vec![Action::CancelAllAfter { after_ms }], vec![order; orders]].concat();
        let mut request = s.request(owner, QUOTE, actions);
        request.extras.extend(after_ms.map(|_| (0, Extra::AllAssets)));
        let id = s.submit(owner, &request);
        s.outcome(id)
    };
    assert_eq!(set(&mut s, other, Some(600_000), 0), Ok(0));
    let counted = counted_bytes(&s);
    let taken = (0..100).take_while(|_| set(&mut s, flooder, Some(0), 249).is_ok()).count();
    assert!((10..100).contains(&taken), "{taken} were kept");
    assert!(counted_bytes(&s) <= counted);

    let before = lasting_bytes(&s);
    assert_eq!(set(&mut s, flooder, Some(0), 0), Err(Reason::BondNeeded));
    assert_eq!(set(&mut s, other, Some(0), 249), Err(Reason::BondNeeded));
    assert_eq!(set(&mut s, other, Some(600_000), 0), Ok(0));
    assert_eq!(lasting_bytes(&s), before);
    assert_eq!([flooder, other].map(|owner| set(&mut s, owner, None, 0)), [Ok(0); 2]);
    s.finish();
}
