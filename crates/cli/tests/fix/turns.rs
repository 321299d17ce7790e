//! Requests that race each other, a taker, or an outage. The cases share one network.

use crate::*;

#[test]
fn requests_run_in_turn_and_their_reports_are_true() {
    let mut network = Network::start();
    let alices = harbourline_types::fixture::trader_key(0).public();
    network.restart_gateway(&format!(
        "sessions.alice.key = 'net/setup/alice.key'\nsessions.bob.key = 'net/setup/bob.key'\n\
         sessions.copy.account = '{alices}'"
    ));
    let [mut copy, mut alice, mut bob] = ["copy", "alice", "bob"].map(|name| network.log_on(name));
    a_mass_cancel_ends_what_came_before_it_and_nothing_after(&mut alice);
    one_retry_rests_after_another_programs_stop(&network, &mut alice);
    replacements_race_a_taker(&mut alice, &mut bob, &mut copy);
    a_smaller_replacement_keeps_its_place(&network, [&mut alice, &mut bob, &mut copy]);
    orders_keep_their_priority_and_a_deep_book_is_whole(&mut alice, &mut bob);
    a_cancel_outlasts_an_outage(&network, &mut alice);
}

/// Reads on until each of `wanted` has come, in any order.
fn all_of(client: &mut QuickFix, wanted: &[String]) {
    for fields in wanted {
        if !client.seen.iter().any(|seen| seen.has(fields)) {
            client.until(fields);
        }
    }
}

fn mass_cancel(name: &str) -> String {
    format!("35=q|11={name}|530=1|55=BTC/EUR|{WHEN}")
}

fn a_mass_cancel_ends_what_came_before_it_and_nothing_after(alice: &mut QuickFix) {
    for n in 0..30 {
        let [before, all, after] = ["before", "all", "after"].map(|name| format!("{name}{n}"));
        alice.send(&order(&before, SELL, "0.001", 70000));
        alice.send(&mass_cancel(&all));
        alice.send(&order(&after, SELL, "0.001", 70000));
        all_of(
            alice,
            &[format!("11={before}|150=4"), format!("35=r|11={all}"), format!("11={after}|150=0")],
        );
        alice.send(&format!("35=H|11={after}|55=BTC/EUR|54={SELL}|790={n}"));
        assert_eq!(alice.until(&format!("150=I|790={n}")).get(39), "0");
    }
}

fn one_retry_rests_after_another_programs_stop(network: &Network, alice: &mut QuickFix) {
    for n in 0..5 {
        // It closes nothing after the first round, so the account's history does not show it.
        network.ask("cancel-all", "alice");
        let [first, retry, all] = ["first", "retry", "tidy"].map(|name| format!("{name}{n}"));
        let mut place = |name: &str| {
            alice.send(&order(name, SELL, "0.001", 70000));
            std::iter::repeat_with(|| alice.until(&format!("11={name}")))
                .find(|it| !it.has("150=A"))
        };
        let answer = place(&first).unwrap();
        if !answer.has("150=0") {
            assert!(answer.has("150=4|14=0.000") && answer.get(58).contains("safe to sign"));
            assert_eq!(place(&retry).unwrap().get(150), "0");
        }
        alice.send(&mass_cancel(&all));
        alice.until(&format!("35=r|11={all}|533=1"));
    }
}

fn replacements_race_a_taker(alice: &mut QuickFix, bob: &mut QuickFix, copy: &mut QuickFix) {
    const ROUNDS: usize = 60;
    alice.send(&order("r0", SELL, "1", 60000));
    let id = alice.until("11=r0|150=0").get(37).to_owned();
    for n in 1..=ROUNDS {
        bob.send(&(order(&format!("t{n}"), BUY, "0.001", 65000) + "|59=3"));
        // The replacement comes at each stage of the fill in turn.
        std::thread::sleep(Duration::from_millis(n as u64 / 2));
        let new = terms(&format!("r{n}"), SELL, "1", 60000 + 10 * n as u32);
        alice.send(&format!("35=G|41=r{}|{new}", n - 1));
        while !alice.next().has(&format!("11=r{n}|150=5")) {
            assert!(!alice.seen.last().unwrap().has("35=9"), "{:?}", alice.seen.last());
        }
        bob.until(&format!("11=t{n}|150=F|39=2"));
    }
    for (client, fill) in [(&mut *alice, "150=F"), (&mut *copy, "35=AE")] {
        while client.reports(fill).len() < ROUNDS {
            client.next();
        }
    }
    let copies = copy.reports("35=AE");
    for (trade, fill) in alice.reports("150=F") {
        assert_eq!((fill.get(37), fill.get(31)), (&*id, fill.get(44)), "{fill:?}");
        assert_eq!(
            [37, 198, 11].map(|tag| copies[trade].get(tag)),
            [37, 198, 11].map(|tag| fill.get(tag))
        );
    }
    alice.send(&mass_cancel("raced"));
    all_of(alice, &["35=r|11=raced".into(), format!("37={id}|150=4|14=0.060")]);
}

fn a_smaller_replacement_keeps_its_place(
    network: &Network,
    [alice, bob, copy]: [&mut QuickFix; 3],
) {
    let [id, _] = ["large", "behind"].map(|name| {
        alice.send(&order(name, SELL, "0.010", 60000));
        alice.until(&format!("11={name}|150=0")).get(37).to_owned()
    });
    alice.send(&format!("35=G|41=large|{}", terms("less", SELL, "0.006", 60000)));
    alice.until(&format!("11=less|41=large|37={id}|150=5|38=0.006|151=0.006"));
    network.ask(&format!("reduce {id} 0.004"), "alice");
    alice.until("11=less|150=D|378=5|38=0.004|151=0.004");
    bob.send(&(order("of-less", BUY, "0.004", 60000) + "|59=3"));
    assert!(alice.until("150=F").has("11=less|39=2|14=0.004"));
    copy.until(&format!("35=AE|11=less|37={id}"));
    alice.send(&cancel("not-behind", "behind"));
    alice.until("11=not-behind|150=4|14=0.000");
}

fn orders_keep_their_priority_and_a_deep_book_is_whole(alice: &mut QuickFix, bob: &mut QuickFix) {
    const LEVELS: u32 = 1100;
    for n in 0..LEVELS {
        alice.send(&order(&format!("top{n}"), SELL, "0.001", 70000));
        alice.send(&order(&format!("deep{n}"), SELL, "0.001", 70010 + 10 * n));
    }
    alice.until(&format!("11=deep{}|150=0", LEVELS - 1));
    bob.send(&(order("all", BUY, "1.1", 70000) + "|59=3"));
    let fills = (0..LEVELS).map(|_| alice.until("150=F").get(11).to_owned());
    assert!(fills.eq((0..LEVELS).map(|n| format!("top{n}"))));

    let request = |kind| format!("35=V|262=m|263={kind}|264=0|265=0|267=1|269=1|146=1|55=BTC/EUR");
    for kind in [0, 1] {
        bob.send(&request(kind));
        assert_eq!(bob.until("35=W").get(268), LEVELS.to_string());
    }
    bob.send(&request(1));
    bob.until("35=Y|262=m|281=1");
    alice.send(&cancel("top", "deep0"));
    bob.until(&format!("35=W|262=m|268={}", LEVELS - 1));
    bob.send(&request(2));
}

fn a_cancel_outlasts_an_outage(network: &Network, alice: &mut QuickFix) {
    alice.until("11=top|150=4");
    network.signal_btc("-STOP");
    alice.send(&cancel("during", "deep1"));
    // An order that shared the cancel's signature would wait for its group's word.
    alice.until("11=during|41=deep1|150=6|39=6");
    alice.send(&order("late", SELL, "0.001", 70000));
    alice.send(&order("beside", BUY, "0.001", 100));
    // The order has waited out the time for which the cancel's first signature was good.
    let wanted = ["11=beside|150=0", "11=late|150=8"];
    all_of(alice, &wanted.map(String::from));
    network.signal_btc("-CONT");
    alice.until("11=during|41=deep1|150=4");
    assert!(!alice.seen.iter().any(|seen| seen.has("35=9")));
}
