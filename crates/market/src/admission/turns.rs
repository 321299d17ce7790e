//! Each seat has its own allowance and its own line, so a lying member delays only what it orders (B1).

use crate::bounds::{MAX_BACKLOG, REQUEST_WORK_PER_COMMIT};
use crate::exchange::Exchange;
use harbourline_types::{Input, SEATS, Seat};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// One seat's inputs that wait, each with its work.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Backlog {
    inputs: VecDeque<(usize, Box<Input>)>,
    work: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }
}

impl Exchange {
    /// Takes out of `inputs` those that must wait, and gives those whose wait is over.
    pub(crate) fn take_turns(
        &mut self,
        inputs: &mut Vec<(Seat, &Input)>,
    ) -> Vec<(Seat, Box<Input>)> {
        let (mut due, mut spent) = (Vec::new(), [0; SEATS]);
        for seat in Seat::ALL {
            let (spent, backlog) =
                (&mut spent[seat.index()], &mut self.cx.waits.backlogs[seat.index()]);
            while let Some((work, input)) =
                backlog.inputs.pop_front_if(|_| *spent < REQUEST_WORK_PER_COMMIT)
            {
                (*spent, backlog.work) = (*spent + work, backlog.work - work);
                due.push((seat, input));
            }
        }
        inputs.retain(|&(seat, input)| {
            let seat = Seat::wrapping(seat.index());
            let Some(work) = self.cx.work_of(input) else { return true };
            let fits = spent[seat.index()] < REQUEST_WORK_PER_COMMIT || self.keeps_its_place(input);
            let backlog = &mut self.cx.waits.backlogs[seat.index()];
            if fits {
                spent[seat.index()] += work;
            } else if backlog.work < MAX_BACKLOG {
                backlog.work += work;
                backlog.inputs.push_back((work, input.clone().into()));
            }
            fits
        });
        due
    }

    /// A request that is opened never waits in a line, where all could read it. A block's slots for
    /// seals bound what that costs (J4).
    fn keeps_its_place(&mut self, input: &Input) -> bool {
        matches!(input, Input::Request { request, .. } if self.sealing.take_place(request))
    }
}
