//! Each seat has its own allowance and its own line, so a lying member delays only what it orders (B1).

use crate::bounds::{MAX_BACKLOG, REQUEST_WORK_PER_COMMIT};
use crate::exchange::Exchange;
use crate::waits::ForAllowance;
use harbourline_types::{Input, SEATS, Seat};

impl Exchange {
    /// Takes out of `inputs` those that must wait, and gives those whose wait is over.
    pub(crate) fn take_turns(
        &mut self,
        inputs: &mut Vec<(Seat, &Input)>,
    ) -> Vec<(Seat, Box<Input>)> {
        let (mut due, mut spent) = (Vec::new(), [0; SEATS]);
        for seat in Seat::ALL {
            let spent = &mut spent[seat.index()];
            while let Some((work, input)) =
                self.cx.waits.pop_if(ForAllowance(seat), |_| *spent < REQUEST_WORK_PER_COMMIT)
            {
                *spent += work as usize;
                due.push((seat, input));
            }
        }
        inputs.retain(|&(seat, input)| {
            let seat = Seat::wrapping(seat.index());
            let Some(work) = self.cx.work_of(input) else { return true };
            let fits = spent[seat.index()] < REQUEST_WORK_PER_COMMIT || self.keeps_its_place(input);
            if fits {
                spent[seat.index()] += work;
            } else if self.cx.waits.backlog(seat) < MAX_BACKLOG {
                self.cx.waits.push(ForAllowance(seat), (work as u32, input.clone().into()));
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
