//! Reads commits by height. What it cannot read it leaves out, and reports to the scrubber.

use super::block::Block;
use super::catalog::{ClosedFile, Run, Shared};
use bytes::Bytes;
use harbourline_types::{Height, io::up_to};
use std::fs::File;
use std::io;
use std::ops::Range;

pub struct Lookup {
    catalog: Shared,
    /// The closed file and the block that were read last.
    file: Option<(ClosedFile, File, Vec<Block>)>,
    cached: Run,
}

impl Lookup {
    pub(super) fn new(catalog: Shared) -> Lookup {
        Lookup { catalog, file: None, cached: Run::default() }
    }

    /// Up to `commits` consecutive commits, stopping after the one that passes `bytes`.
    pub fn read(&mut self, from: Height, commits: u32, bytes: u32) -> Vec<Bytes> {
        up_to(bytes, (from..Height::MAX).take(commits as usize).map_while(|at| self.get(at)))
    }

    /// The same from the top of `heights` down.
    pub fn read_down(&mut self, heights: Range<Height>, bytes: u32) -> Vec<Bytes> {
        up_to(bytes, heights.rev().map_while(|at| self.get(at)))
    }

    /// The height after the highest that is held below `height`, or 0.
    pub fn end_below(&self, height: Height) -> Height {
        self.catalog.lock().end_below(height)
    }

    /// The stretches of history that are held, ascending and with a gap between each two.
    pub fn held(&self) -> Vec<Range<Height>> {
        let mut held = Vec::<Range<Height>>::new();
        for (part, _) in self.catalog.lock().parts() {
            match held.last_mut() {
                _ if part.is_empty() => {}
                Some(last) if part.start <= last.end => last.end = last.end.max(part.end),
                _ => held.push(part),
            }
        }
        held
    }

    fn get(&mut self, height: Height) -> Option<Bytes> {
        let catalog = self.catalog.lock();
        if let Some(commit) = catalog.unwritten.get(height).or(self.cached.get(height)) {
            return Some(commit.clone());
        }
        let open = catalog.open.as_ref();
        let open = open.and_then(|open| Some((open.file.clone(), find(&open.blocks, height)?)));
        let closed = catalog.closed_at(height).cloned();
        drop(catalog);
        let run = match open {
            Some((file, block)) => block.run(&mut &*file),
            None => self.read_closed(closed?, height),
        };
        self.cached = run.ok().flatten().unwrap_or_default();
        let commit = self.cached.get(height).cloned();
        if commit.is_none() {
            self.file = None;
            self.catalog.announce(|catalog| _ = catalog.suspects.insert(height));
        }
        commit
    }

    fn read_closed(&mut self, closed: ClosedFile, height: Height) -> io::Result<Option<Run>> {
        let (_, file, blocks) = match &mut self.file {
            Some(last) if last.0 == closed => last,
            other => {
                let file = File::open(&closed.path)?;
                let blocks = Block::list(&mut &file)?;
                other.insert((closed, file, blocks))
            }
        };
        find(blocks, height).map_or(Ok(None), |block| block.run(&mut &*file))
    }
}

fn find(blocks: &[Block], height: Height) -> Option<Block> {
    let at = blocks.partition_point(|block| block.next_height() <= height);
    blocks.get(at).filter(|block| block.first <= height).copied()
}
