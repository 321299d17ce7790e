//! Costly work that waits its turn. Askers are served in rotation, a few pieces at a time and at a
//! bounded rate of bytes, so one that asks for much delays only itself.

use crate::Micros;
use std::collections::{BTreeMap, VecDeque};

/// The bytes of answers that may be given out in a microsecond, on average.
const BYTES_PER_MICRO: u64 = 32;
/// Pieces of work of one asker that may run, and that may wait.
const RUNNING_EACH: usize = 4;
const WAITING_EACH: usize = 512;

struct Line<T> {
    waiting: VecDeque<T>,
    running: usize,
}

pub struct FairQueue<K, T> {
    lines: BTreeMap<K, Line<T>>,
    /// The askers that have work waiting and room to run it.
    next: VecDeque<K>,
    /// How many more pieces of work may run.
    room: usize,
    rested_at: Micros,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn new(at_once: usize) -> Self {
        FairQueue { lines: BTreeMap::new(), next: VecDeque::new(), room: at_once, rested_at: 0 }
    }

    /// Queues `work`; false if the asker has too much waiting.
    pub fn push(&mut self, asker: K, work: T) -> bool {
        let line = self.lines.entry(asker).or_insert(Line { waiting: VecDeque::new(), running: 0 });
        if line.waiting.len() == WAITING_EACH {
            return false;
        }
        if line.waiting.is_empty() && line.running < RUNNING_EACH {
            self.next.push_back(asker);
        }
        line.waiting.push_back(work);
        true
    }

    /// The next work that may start. Each must be followed by [`FairQueue::finish`].
    pub fn start(&mut self, now: Micros) -> Option<T> {
        self.next_wake().filter(|at| *at <= now)?;
        let asker = self.next.pop_front()?;
        let line = self.lines.get_mut(&asker)?;
        (line.running, self.room) = (line.running + 1, self.room - 1);
        if line.waiting.len() > 1 && line.running < RUNNING_EACH {
            self.next.push_back(asker);
        }
        line.waiting.pop_front()
    }

    /// Notes that a piece of work has ended, after handling so many bytes.
    pub fn finish(&mut self, now: Micros, asker: K, bytes: usize) {
        let Some(line) = self.lines.get_mut(&asker) else { return };
        if line.running == RUNNING_EACH && !line.waiting.is_empty() {
            self.next.push_back(asker);
        }
        (line.running, self.room) = (line.running - 1, self.room + 1);
        if line.running == 0 && line.waiting.is_empty() {
            self.lines.remove(&asker);
        }
        self.rested_at = self.rested_at.max(now) + bytes as u64 / BYTES_PER_MICRO;
    }

    pub fn next_wake(&self) -> Option<Micros> {
        (self.room > 0 && !self.next.is_empty()).then_some(self.rested_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_passes_a_long_line_and_large_answers_slow_the_pace() {
        let mut queue = FairQueue::new(1);
        assert_eq!((0..1000).filter(|_| queue.push('a', 'a')).count(), WAITING_EACH);
        queue.push('b', 'b');
        assert_eq!((queue.start(0), queue.start(0)), (Some('a'), None));
        queue.finish(0, 'a', 3200);
        assert_eq!((queue.start(99), queue.start(100)), (None, Some('b')));
    }
}
