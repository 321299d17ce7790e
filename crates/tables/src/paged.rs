//! A vector whose clones share their pages until one of them writes.

// It has no weak count, so a write to an unshared page takes no atomic exchange.
use triomphe::Arc;

/// Small, because the first commits after a checkpoint copy every page that they touch. With its
/// reference counts, a page of 32 would just pass a size that the allocator has, and waste a sixth.
const PAGE: usize = 31;
/// Pages on a shelf. A clone touches only the shelves.
const SHELF: usize = 62;

type Page<T> = Arc<[Option<T>; PAGE]>;
type Shelf<T> = Arc<[Option<Page<T>>; SHELF]>;

/// Numbered cells, each full or empty.
#[derive(Clone, Debug)]
pub struct Paged<T> {
    shelves: Vec<Shelf<T>>,
    len: u32,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Paged { shelves: Vec::new(), len: 0 }
    }
}

fn vacant<T, const N: usize>() -> Arc<[Option<T>; N]> {
    Arc::new([const { None }; N])
}

impl<T: Clone> Paged<T> {
    /// The number of cells, empty ones included.
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, position: u32) -> Option<&T> {
        let at = position as usize;
        let page = self.shelves.get(at / PAGE / SHELF)?[at / PAGE % SHELF].as_ref()?;
        page[at % PAGE].as_ref()
    }

    /// Starts to bring into the cache what a change to this cell will read.
    pub fn warm(&self, position: u32) {
        let at = position as usize;
        let shelf = self.shelves.get(at / PAGE / SHELF);
        if let Some(page) = shelf.and_then(|shelf| shelf[at / PAGE % SHELF].as_ref()) {
            harbourline_flow::warm_address(page.heap_ptr().cast());
            harbourline_flow::warm(&page[at % PAGE]);
        }
    }

    /// The cell at `position`, which must be below the length.
    #[inline]
    pub fn cell(&mut self, position: u32) -> &mut Option<T> {
        assert!(position < self.len);
        let at = position as usize;
        let shelf = Arc::make_mut(&mut self.shelves[at / PAGE / SHELF]);
        &mut Arc::make_mut(shelf[at / PAGE % SHELF].get_or_insert_with(vacant))[at % PAGE]
    }

    /// Adds a cell, and returns its position. A page takes no memory until one of its cells is full.
    pub fn push(&mut self, value: Option<T>) -> u32 {
        let position = self.len;
        if position as usize == self.shelves.len() * SHELF * PAGE {
            self.shelves.push(vacant());
        }
        self.len += 1;
        if value.is_some() {
            *self.cell(position) = value;
        }
        position
    }

    pub fn last(&self) -> Option<&T> {
        self.get(self.len.checked_sub(1)?)
    }

    /// Removes the last cell.
    pub fn pop(&mut self) -> Option<T> {
        let value = self.cell(self.len.checked_sub(1)?).take();
        self.len -= 1;
        value
    }

    pub fn into_cells(self) -> Cells<T> {
        Cells { table: self, next: 0 }
    }

    /// The full cells, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..self.len).filter_map(|position| Some((position, self.get(position)?)))
    }
}

/// Every cell of a frozen copy, in order. It lets go of each shelf once that has been read, so that the
/// live table need not copy those pages.
pub struct Cells<T> {
    table: Paged<T>,
    next: u32,
}

impl<T: Clone> Cells<T> {
    /// The next cell, without the copy that [`Iterator::next`] makes.
    pub fn lend(&mut self) -> Option<Option<&T>> {
        let position = Some(self.next).filter(|next| *next < self.table.len)?;
        let at = position as usize;
        if at > 0 && at.is_multiple_of(PAGE * SHELF) {
            self.table.shelves[at / PAGE / SHELF - 1] = vacant();
        }
        self.next += 1;
        // Pages lie anywhere, so the processor cannot foresee them.
        self.table.warm(position.saturating_add(PAGE as u32 / 2));
        Some(self.table.get(position))
    }
}

impl<T: Clone> Iterator for Cells<T> {
    type Item = Option<T>;

    fn next(&mut self) -> Option<Option<T>> {
        self.lend().map(Option::<&T>::cloned)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.next..self.table.len).size_hint()
    }
}

impl<T: Clone> ExactSizeIterator for Cells<T> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clone_that_is_released_as_it_is_read_is_whole_and_shares_nothing_behind_it() {
        let mut live = Paged::default();
        (0..5000).for_each(|value| _ = live.push(Some(value)));
        let mut frozen = live.clone().into_cells();
        assert!(frozen.by_ref().eq((0..5000).map(Some)));
        assert!(live.shelves.iter().map(Arc::strong_count).eq([1, 1, 2]));
        assert!(live.iter().map(|(_, value)| *value).eq(0..5000));
    }

    #[test]
    fn a_clone_does_not_see_later_writes() {
        let mut live = Paged::default();
        (0..5000).for_each(|value| assert_eq!(live.push(Some(value)), value));
        let frozen = live.clone();
        *live.cell(2048) = None;
        assert_eq!(live.pop(), Some(4999));
        live.push(Some(7));
        assert!(frozen.iter().map(|(_, value)| *value).eq(0..5000));
        assert_eq!((live.get(2048), live.get(4999), live.get(5000)), (None, Some(&7), None));
    }
}
