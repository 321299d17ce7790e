//! Whether an account's balances, read from several groups, show any fill by halves (S4).

/// Rounds of reads after which balances that keep changing are given as they are.
const MOST_ROUNDS: usize = 4;

/// Judges rounds of [`harbourline_types::Query::Holdings`], each begun after the last has ended.
#[derive(Default)]
pub struct HoldingRounds {
    previous: Vec<Vec<u64>>,
    rounds: usize,
}

impl HoldingRounds {
    /// Takes each account's tallies, by group. Says whether the round is whole, or `None` if it is
    /// worth reading again.
    ///
    /// Tallies cancel out only over all of an account's groups. But a round shows in every group
    /// all that the round before showed in any, so it is also whole if no tally has moved.
    pub fn judge(&mut self, tallies: Vec<Vec<u64>>, is_provisional: bool) -> Option<bool> {
        let is_whole = |(account, own): (usize, &Vec<u64>)| {
            own.len() < 2
                || own.iter().fold(0, |sum: u64, tally| sum.wrapping_add(*tally)) == 0
                || self.previous.get(account) == Some(own)
        };
        let is_whole = !is_provisional && tallies.iter().enumerate().all(is_whole);
        (self.previous, self.rounds) = (tallies, self.rounds + 1);
        (is_whole || is_provisional || self.rounds == MOST_ROUNDS).then_some(is_whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_whole_if_its_tallies_cancel_out_or_stand_still() {
        let judged = |rounds: &[[u64; 2]]| {
            let mut judge = HoldingRounds::default();
            rounds.iter().map(|one| judge.judge(vec![one.to_vec()], false)).collect::<Vec<_>>()
        };
        assert_eq!(judged(&[[7, 0], [7, 7u64.wrapping_neg()]]), [None, Some(true)]);
        assert_eq!(judged(&[[7, 0], [7, 0]]), [None, Some(true)]);
        assert_eq!(judged(&[[1, 0], [2, 0], [3, 0], [4, 0]]), [None, None, None, Some(false)]);
        assert_eq!(HoldingRounds::default().judge(vec![vec![0, 0]], true), Some(false));
    }
}
