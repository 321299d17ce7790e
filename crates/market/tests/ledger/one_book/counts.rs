//! What a chain of edits says that it has traded, whatever the order of picks, cuts and answers (O3, D12).

use super::edits::{edit, on_offer, quote, replaced, take, told};
use super::keeping::delaying;
use crate::script::*;
use harbourline_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::SliceRandom};

const SIZE: Lots = 10;

#[derive(Clone, Copy, Debug)]
enum Event {
    Edit,
    Take,
    Cut,
    Heal,
}

/// Gives the first offer and its edits.
fn play(seed: u64) -> (Script, Side, Vec<ActionId>) {
    use Event::*;
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let side = if rng.random() { Side::Buy } else { Side::Sell };
    let mut s = delaying((2, 2), *[0, 20, 1_000].choose(rng).unwrap());
    let mut chain = vec![s.rest(0, quote(side, 0, SIZE))];
    let (mut first, mut then) = ([Edit, Edit, Take, Take], [Edit, Take, Heal]);
    first.shuffle(rng);
    then.shuffle(rng);
    let cut_at = rng.random_range(2..=first.len());
    for event in [&first[..cut_at], &[Cut], &first[cut_at..], &then].concat() {
        match event {
            Edit => {
                let limit = quote(side, chain.len() as i64, SIZE);
                chain.push(edit(&mut s, *chain.last().unwrap(), (limit, Gtc), None));
            }
            Take => _ = take(&mut s, side, rng.random_range(1..=4)),
            Cut => _ = s.deaf.insert(if rng.random() { BASE } else { QUOTE }),
            Heal => s.deaf.clear(),
        }
        let waits: &[Millis] = if s.deaf.is_empty() { &[0, 0, 8, 990] } else { &[0, 1_900, 5_000] };
        s.run_for(waits.choose(rng).unwrap() + rng.random_range(0..12));
    }
    s.deaf.clear();
    s.finish();
    (s, side, chain)
}

#[test]
fn an_edit_states_what_the_orders_before_it_trade_or_that_this_is_in_doubt() {
    for_each_seed("0..300", |seed| {
        let (mut s, side, chain) = play(seed);
        let trades = s.settled(BASE);
        let traded = |id| -> Lots {
            let is_its = |it: &&Trade| it.offer.order == id || it.claimant.order == id;
            trades.iter().filter(is_its).map(|it| it.lots).sum()
        };
        let mut earlier = traded(chain[0]);
        for &id in &chain[1..] {
            if matches!(s.answer(id), Record::Refused { .. }) {
                continue;
            }
            let (least, in_doubt) = replaced(&s, id).map_or((0, 0), |it| (it.counted, it.reserved));
            let (filled, resting, reason) = told(&mut s, id);
            let said =
                format!("{least} and {in_doubt} of {earlier}, {filled}, {resting}, {reason:?}");
            assert!((least..=least + in_doubt).contains(&earlier), "a wrong count: {said}");
            if resting > 0 {
                assert_eq!((in_doubt, earlier + filled + resting), (0, SIZE), "it stays: {said}");
            } else {
                assert_eq!(filled, traded(id), "it hides a trade: {said}");
                assert!(reason.is_some() || earlier + filled == SIZE, "no reason: {said}");
            }
            earlier += traded(id);
        }
        assert!(earlier + on_offer(&mut s, side) <= SIZE, "the chain is too large");
    });
}

#[test]
fn an_edit_that_was_placed_too_small_is_answered_as_it_ends_though_others_took_of_it() {
    let mut s = delaying((2, 2), 1_000);
    let old = s.rest(0, sell(100, SIZE));
    let new = edit(&mut s, old, (sell(101, SIZE), Gtc), None);
    s.run_for(600);
    s.deaf.insert(QUOTE);
    s.place(1, buy(100, 4), Ioc);
    s.run_for(2_200);
    s.deaf.clear();
    while s.trades == 0 {
        assert!(s.closed(new).is_none(), "nobody could take it");
        s.place(1, buy(101, 1), Ioc);
        s.run_for(100);
    }
    assert_eq!(told(&mut s, new), (1, 0, Some(Reason::Contended)));
    s.finish();
}
