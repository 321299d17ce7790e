//! A cache that forgets half of itself at a time, so forgetting costs nothing for each entry.

use crate::Micros;

/// Two collections. An entry goes in the newer, and lasts between one and two generations.
#[derive(Clone, Default)]
pub struct Generations<T> {
    pub newer: T,
    pub older: T,
    started: Micros,
}

impl<T: Default> Generations<T> {
    /// The generation to add to. A new one begins if the newer `is_full`.
    pub fn with_room(&mut self, is_full: impl FnOnce(&T) -> bool) -> &mut T {
        if is_full(&self.newer) {
            self.older = std::mem::take(&mut self.newer);
        }
        &mut self.newer
    }

    /// The same, and a new one also begins once the newer has lasted its `span`.
    pub fn at(&mut self, now: Micros, span: Micros, is_full: impl FnOnce(&T) -> bool) -> &mut T {
        let has_ended = now >= self.started + span || is_full(&self.newer);
        if has_ended {
            self.started = now;
        }
        self.with_room(|_| has_ended)
    }

    /// The newer first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        [&self.newer, &self.older].into_iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        [&mut self.newer, &mut self.older].into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generation_ends_with_its_span_or_when_it_is_full() {
        let mut cache = Generations::<Vec<u64>>::default();
        let kept = [1, 2, 3, 12, 13].map(|now| {
            cache.at(now, 10, |newer| newer.len() == 2).push(now);
            cache.iter().flatten().copied().collect::<Vec<_>>()
        });
        assert_eq!(kept[2..], [vec![3, 1, 2], vec![3, 12, 1, 2], vec![13, 3, 12]]);
    }
}
