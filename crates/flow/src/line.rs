//! A line in which askers take turns by weight, so one that asks for much delays only itself.

use crate::Micros;
use std::collections::{BTreeMap, VecDeque};

struct Entry<T> {
    came: Micros,
    weight: u64,
    item: T,
}

struct Own<T> {
    entries: VecDeque<Entry<T>>,
    weight: u64,
    turn: Turn,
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
        self.askers.values().filter_map(|own| Some(own.entries.front()?.came)).min()
    }

    pub fn push(&mut self, now: Micros, asker: K, weight: u64, item: T) {
        let own = self.askers.entry(asker).or_insert_with(|| {
            self.last.1 += 1;
            let turn = (self.last.0 + weight, self.last.1);
            self.turns.insert(turn, asker);
            Own { entries: VecDeque::new(), weight: 0, turn }
        });
        own.entries.push_back(Entry { came: now, weight, item });
        own.weight += weight;
        self.weight += weight;
        self.len += 1;
    }

    /// The oldest item of the asker whose turn it is, with that asker and its weight.
    pub fn pop(&mut self) -> Option<(K, u64, T)> {
        self.take_turn(VecDeque::pop_front)
    }

    /// The same, but its newest.
    pub fn pop_newest(&mut self) -> Option<(K, u64, T)> {
        self.take_turn(VecDeque::pop_back)
    }

    fn take_turn(
        &mut self,
        pick: fn(&mut VecDeque<Entry<T>>) -> Option<Entry<T>>,
    ) -> Option<(K, u64, T)> {
        let ((served, _), asker) = self.turns.pop_first()?;
        let own = self.askers.get_mut(&asker)?;
        let Entry { weight, item, .. } = pick(&mut own.entries)?;
        own.weight -= weight;
        self.weight -= weight;
        self.len -= 1;
        self.last = (served, self.last.1 + 1);
        if own.entries.is_empty() {
            self.askers.remove(&asker);
        } else {
            own.turn = (served + weight, self.last.1);
            self.turns.insert(own.turn, asker);
        }
        Some((asker, weight, item))
    }

    /// Takes out all that came before `time`. An asker with later items keeps its turn.
    pub fn expire(&mut self, time: Micros) -> Vec<(K, T)> {
        let mut expired = Vec::new();
        self.askers.retain(|asker, own| {
            while let Some(entry) = own.entries.pop_front_if(|entry| entry.came < time) {
                own.weight -= entry.weight;
                self.weight -= entry.weight;
                expired.push((*asker, entry.item));
            }
            if own.entries.is_empty() {
                self.turns.remove(&own.turn);
            }
            !own.entries.is_empty()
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
        (0..100).for_each(|item| line.push(0, 'a', 4, item));
        (0..100).for_each(|item| line.push(1, 'b', 1, item));
        let served = Vec::from_iter((0..50).filter_map(|_| line.pop()));
        let of = |asker| served.iter().filter(move |it| it.0 == asker).map(|it| it.2);
        assert!(of('a').eq(0..10) && of('b').eq(0..40));
        line.push(2, 'c', 1, 0);
        assert!((0..2).filter_map(|_| line.pop()).any(|it| it.0 == 'c'));
    }

    #[test]
    fn what_expires_leaves_no_weight_or_turn_behind() {
        let mut line = Line::default();
        [(0, 'a'), (1, 'b'), (5, 'b')].into_iter().for_each(|(at, of)| line.push(at, of, 2, at));
        assert_eq!(line.expire(5), [('a', 0), ('b', 1)]);
        assert_eq!((line.weight(), line.weight_of('b'), line.oldest()), (2, 2, Some(5)));
        assert_eq!((line.pop(), line.pop()), (Some(('b', 2, 5)), None));
        assert!(line.is_empty() && line.len == 0);
    }
}
