//! Each seat has its own allowance and its own line, so a lying member delays only what it orders (B1).

use crate::bounds::{MAX_BACKLOG, OPENED_ACTIONS, OPENED_WORK, REQUEST_WORK_PER_COMMIT};
use crate::state::Exchange;
use harbourline_types::{Action, Input, SEATS, Seat, participants};

/// The work of a request apart from its actions, or of a hint.
const INPUT_WORK: usize = 2;

impl Exchange {
    /// An action counts 1. A sweep's legs and named offers go to each of its groups.
    fn work_of(&self, input: &Input) -> Option<usize> {
        let of_action = |(_, action): &(u64, Action)| match action {
            Action::Sweep { legs, .. } => {
                let groups = participants(&self.genesis, legs.iter().map(|leg| leg.limit.market));
                let size: usize = legs.iter().map(|leg| 1 + leg.offers.len() / 2).sum();
                size * groups.map_or(1, |groups| groups.len())
            }
            _ => 1,
        };
        match input {
            Input::Request { request, .. } => {
                Some(INPUT_WORK + request.request.actions.iter().map(of_action).sum::<usize>())
            }
            Input::Match(_) => Some(INPUT_WORK),
            _ => None,
        }
    }

    /// Takes out of `inputs` those that must wait, and gives those whose wait is over.
    pub(crate) fn take_turns(&mut self, inputs: &mut Vec<(Seat, &Input)>) -> Vec<(Seat, Input)> {
        let (mut due, mut spent) = (Vec::new(), [0; SEATS]);
        for (seat, backlog) in Seat::ALL.into_iter().zip(&mut self.core.backlogs) {
            while spent[seat.index()] < REQUEST_WORK_PER_COMMIT
                && let Some((work, input)) = backlog.inputs.pop_front()
            {
                (backlog.work, spent[seat.index()]) =
                    (backlog.work - work, spent[seat.index()] + work);
                due.push((seat, input));
            }
        }
        inputs.retain(|&(seat, input)| {
            let seat = seat.index() % SEATS;
            let Some(work) = self.work_of(input) else { return true };
            let fits = self.keeps_its_place(input, work) || spent[seat] < REQUEST_WORK_PER_COMMIT;
            let backlog = &mut self.core.backlogs[seat];
            if fits {
                spent[seat] += work;
            } else if backlog.work < MAX_BACKLOG {
                backlog.work += work;
                backlog.inputs.push_back((work, input.clone()));
            }
            fits
        });
        due
    }

    fn keeps_its_place(&mut self, input: &Input, work: usize) -> bool {
        matches!(input, Input::Request { request, .. } if work <= OPENED_WORK
            && request.request.actions.len() <= OPENED_ACTIONS
            && self.core.sealing.take_opened(request))
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.core.backlogs.iter().any(|backlog| !backlog.inputs.is_empty())
    }
}
