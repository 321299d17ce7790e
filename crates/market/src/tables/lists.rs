//! Many lists threaded through one table's positions. Adding or removing a position touches only
//! it and its neighbours, where a tree would miss the cache at each level.

const END: u32 = u32::MAX;

/// The ends of one list.
#[derive(Clone, Copy, Debug)]
pub struct List {
    first: u32,
    last: u32,
    length: u32,
}

impl Default for List {
    fn default() -> List {
        List { first: END, last: END, length: 0 }
    }
}

impl List {
    pub fn length(&self) -> u32 {
        self.length
    }
}

/// The default is for a position in no list: none has one neighbour on both sides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Link {
    before: u32,
    after: u32,
}

/// Each position's neighbours. A position is in one list at most.
#[derive(Clone, Debug, Default)]
pub struct Links(Vec<Link>);

impl Links {
    pub fn is_listed(&self, position: u32) -> bool {
        self.0.get(position as usize).is_some_and(|link| *link != Link::default())
    }

    pub fn push(&mut self, list: &mut List, position: u32) {
        self.0.resize(self.0.len().max(position as usize + 1), Link::default());
        self.0[position as usize] = Link { before: list.last, after: END };
        match list.last {
            END => list.first = position,
            last => self.0[last as usize].after = position,
        }
        (list.last, list.length) = (position, list.length + 1);
    }

    /// `position` must be in `list`.
    pub fn remove(&mut self, list: &mut List, position: u32) {
        let Link { before, after } = std::mem::take(&mut self.0[position as usize]);
        match before {
            END => list.first = after,
            _ => self.0[before as usize].after = after,
        }
        match after {
            END => list.last = before,
            _ => self.0[after as usize].before = before,
        }
        list.length -= 1;
    }

    pub fn iter(&self, list: List) -> impl Iterator<Item = u32> + Clone {
        let position = |at: u32| (at != END).then_some(at);
        std::iter::successors(position(list.first), move |at| position(self.0[*at as usize].after))
    }

    /// Starts to bring a position's link into the cache.
    pub fn warm(&self, position: u32) {
        self.0.get(position as usize).into_iter().for_each(super::warm);
    }
}
