//! A line in which askers take turns by weight, so one that asks for much delays only itself.
//! An asker's *firm* items go before its others, and always in their order.

use crate::Micros;
use std::collections::{BTreeMap, VecDeque};

struct Entry<T> {
    came: Micros,
    weight: u64,
    item: T,
}

struct Own<T> {
    firm: VecDeque<Entry<T>>,
    others: VecDeque<Entry<T>>,
    weight: u64,
    turn: Turn,
}

impl<T> Own<T> {
    fn oldest(&self) -> Option<Micros> {
        [&self.firm, &self.others].into_iter().filter_map(|it| Some(it.front()?.came)).min()
    }
}

/// The weight that each asker will have had by then, and a number that breaks ties by age.
type Turn = (u64, u64);

pub struct Line<K, T> {
    askers: BTreeMap<K, Own<T>>,
    turns: BTreeMap<Turn, K>,
    /// The weight of the last turn that was taken, and the number of the last that was given.
    last: Turn,
    weight: u64,
    len: usize,
}

impl<K, T> Default for Line<K, T> {
    fn default() -> Self {
        Line { askers: BTreeMap::new(), turns: BTreeMap::new(), last: (0, 0), weight: 0, len: 0 }
    }
}

impl<K: Ord + Copy, T> Line<K, T> {
    pub fn is_empty(&self) -> bool {
        self.askers.is_empty()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The weight of all that waits.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn weight_of(&self, asker: K) -> u64 {
        self.askers.get(&asker).map_or(0, |own| own.weight)
    }

    /// When the item that has waited longest came.
    pub fn oldest(&self) -> Option<Micros> {
        self.askers.values().filter_map(Own::oldest).min()
    }

    pub fn push(&mut self, now: Micros, asker: K, (weight, is_firm): (u64, bool), item: T) {
        let own = self.askers.entry(asker).or_insert_with(|| {
            self.last.1 += 1;
            let turn = (self.last.0 + weight, self.last.1);
            self.turns.insert(turn, asker);
            Own { firm: VecDeque::new(), others: VecDeque::new(), weight: 0, turn }
        });
        let entries = if is_firm { &mut own.firm } else { &mut own.others };
        entries.push_back(Entry { came: now, weight, item });
        own.weight += weight;
        self.weight += weight;
        self.len += 1;
    }

    /// The oldest item of the asker whose turn it is, with that asker and its weight.
    pub fn pop(&mut self) -> Option<(K, u64, T)> {
        self.take_turn(VecDeque::pop_front)
    }

    /// The same, but its newest if none is firm.
    pub fn pop_newest(&mut self) -> Option<(K, u64, T)> {
        self.take_turn(VecDeque::pop_back)
    }

    fn take_turn(
        &mut self,
        pick: fn(&mut VecDeque<Entry<T>>) -> Option<Entry<T>>,
    ) -> Option<(K, u64, T)> {
        let ((served, _), asker) = self.turns.pop_first()?;
        let own = self.askers.get_mut(&asker)?;
        let Entry { weight, item, .. } = own.firm.pop_front().or_else(|| pick(&mut own.others))?;
        own.weight -= weight;
        self.weight -= weight;
        self.len -= 1;
        self.last = (served, self.last.1 + 1);
        if own.oldest().is_none() {
            self.askers.remove(&asker);
        } else {
            own.turn = (served + weight, self.last.1);
            self.turns.insert(own.turn, asker);
        }
        Some((asker, weight, item))
    }

    /// Takes out the firm items that came before the time `firm`, and the `others` likewise. An asker
    /// with later items keeps its turn.
    pub fn expire(&mut self, firm: Micros, others: Micros) -> Vec<(K, T)> {
        let mut expired = Vec::new();
        self.askers.retain(|asker, own| {
            for (entries, time) in [(&mut own.firm, firm), (&mut own.others, others)] {
                while let Some(entry) = entries.pop_front_if(|entry| entry.came < time) {
                    own.weight -= entry.weight;
                    self.weight -= entry.weight;
                    expired.push((*asker, entry.item));
                }
            }
            if own.oldest().is_none() {
                self.turns.remove(&own.turn);
            }
            own.oldest().is_some()
        });
        self.len -= expired.len();
        expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn askers_get_equal_weight_and_each_its_own_order() {
        let mut line = Line::default();
        (0..100).for_each(|item| line.push(0, 'a', (4, false), item));
        (0..100).for_each(|item| line.push(1, 'b', (1, false), item));
        let served = Vec::from_iter((0..50).filter_map(|_| line.pop()));
        let of = |asker| served.iter().filter(move |it| it.0 == asker).map(|it| it.2);
        assert!(of('a').eq(0..10) && of('b').eq(0..40));
        line.push(2, 'c', (1, false), 0);
        assert!((0..2).filter_map(|_| line.pop()).any(|it| it.0 == 'c'));
    }

    #[test]
    fn a_firm_item_passes_only_its_askers_own_and_has_its_own_time() {
        let mut line = Line::default();
        for (item, asker, is_firm) in
            [(0, 'a', false), (1, 'b', false), (2, 'b', true), (3, 'b', true)]
        {
            line.push(0, asker, (1, is_firm), item);
        }
        assert_eq!([line.pop_newest(), line.pop_newest()], [Some(('a', 1, 0)), Some(('b', 1, 2))]);
        assert_eq!([line.expire(0, 1), line.expire(1, 1)], [[('b', 1)], [('b', 3)]]);
    }

    #[test]
    fn what_expires_leaves_no_weight_or_turn_behind() {
        let mut line = Line::default();
        [(0, 'a'), (1, 'b'), (5, 'b')]
            .into_iter()
            .for_each(|(at, of)| line.push(at, of, (2, false), at));
        assert_eq!(line.expire(0, 5), [('a', 0), ('b', 1)]);
        assert_eq!((line.weight(), line.weight_of('b'), line.oldest()), (2, 2, Some(5)));
        assert_eq!((line.pop(), line.pop()), (Some(('b', 2, 5)), None));
        assert!(line.is_empty() && line.len == 0);
    }
}
