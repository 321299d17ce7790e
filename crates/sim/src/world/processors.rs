//! Processors of limited speed, for runs about overload. In all others, work takes no time.

use super::{Task, World, links::Node};
use harbourline_types::{Micros, io::DiskOp};

/// What a frame costs its receiver, in bytes, besides its own.
const FRAME_BYTES: usize = 200;
/// A byte that is executed and stored costs as much as this many that are only received.
const EXECUTION_FACTOR: usize = 4;

#[derive(Clone, Copy, Default)]
struct Processor {
    /// Work that has come since the last turn, in bytes.
    owed: usize,
    free_at: Micros,
    is_halved: bool,
    bytes_a_second: u64,
}

pub struct Processors {
    each: Vec<Processor>,
}

impl World<'_> {
    /// From now on each peer can receive this many bytes a second, if it does nothing else.
    #[cfg(test)]
    pub fn limit_processors(&mut self, bytes_a_second: u64) {
        let each = vec![Processor { bytes_a_second, ..Processor::default() }; self.processes.len()];
        self.processors = Some(Processors { each });
    }

    /// Gives the processors of one group another limit.
    #[cfg(test)]
    pub fn limit_group(&mut self, group: harbourline_types::GroupId, bytes_a_second: u64) {
        let all = self.processors.as_mut().expect("processors have limits");
        for member in crate::plan::members(group) {
            all.each[member.index()].bytes_a_second = bytes_a_second;
        }
    }

    /// From now on `peer` has half of that speed, or all of it again.
    #[cfg(test)]
    pub fn halve_processor(&mut self, peer: harbourline_types::PeerId, is_halved: bool) {
        self.processors.as_mut().expect("they are limited").each[peer.index()].is_halved =
            is_halved;
    }

    /// Counts what `task` costs. False if it is a turn that must wait for the last one to end.
    pub(super) fn has_time_for(&mut self, task: &Task) -> bool {
        let Some(Processors { each }) = &mut self.processors else { return true };
        match *task {
            Task::Frame { to: Node::Process(to), ref frame, .. } => {
                each[to].owed += FRAME_BYTES + frame.len();
            }
            Task::Disk { process, op: DiskOp::AppendHistory { ref commit, .. }, .. } => {
                each[process].owed += EXECUTION_FACTOR * commit.len();
            }
            Task::Poll(node @ Node::Process(at)) if self.processes[at].poll_at == self.now => {
                let Processor { owed, free_at, is_halved, bytes_a_second } = &mut each[at];
                if self.now < *free_at {
                    let free_at = *free_at;
                    self.wake(node, free_at);
                    return false;
                }
                let owed = (std::mem::take(owed) as u64) << u8::from(*is_halved);
                *free_at = self.now + owed * crate::SECOND / *bytes_a_second;
            }
            _ => {}
        }
        true
    }
}
