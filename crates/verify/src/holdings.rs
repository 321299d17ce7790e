//! Whether an account's balances, read from several groups, show any fill by halves (S4).

/// Rounds of reads after which balances that keep changing are given as they are.
const MOST_ROUNDS: usize = 4;

/// Judges rounds of [`harbourline_types::Query::Holdings`], each begun after the last has ended.
#[derive(Default)]
pub struct HoldingRounds {
    /// For each earlier round, the sum of each account's tallies.
    sums: Vec<Vec<u64>>,
}

impl HoldingRounds {
    /// Takes each account's tallies, by group. Says whether the round is whole, or `None` if it is
    /// worth reading again.
    ///
    /// Tallies may leave a lasting rest: over only some of an account's groups, or after an upgrade.
    /// But a round shows in every group all that earlier ones showed in any, so no fill is half in two
    /// of them. One with the sum of an earlier round is therefore whole too.
    pub fn judge(&mut self, tallies: Vec<Vec<u64>>, is_provisional: bool) -> Option<bool> {
        let sum = |own: &Vec<u64>| own.iter().copied().fold(0, u64::wrapping_add);
        let sums = Vec::from_iter(tallies.iter().map(sum));
        let is_whole = |(account, sum): (usize, &u64)| {
            tallies[account].len() < 2
                || *sum == 0
                || self.sums.iter().any(|earlier| earlier.get(account) == Some(sum))
        };
        let is_whole = !is_provisional && sums.iter().enumerate().all(is_whole);
        self.sums.push(sums);
        (is_whole || is_provisional || self.sums.len() == MOST_ROUNDS).then_some(is_whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judged(rounds: &[[u64; 2]]) -> Vec<Option<bool>> {
        let mut judge = HoldingRounds::default();
        rounds.iter().map(|one| judge.judge(vec![one.to_vec()], false)).collect()
    }

    #[test]
    fn an_account_whose_tallies_leave_a_rest_is_whole_while_it_trades() {
        let (half_shown, settled) = ([5 + 7, 0], [5 + 7, 7u64.wrapping_neg()]);
        assert_eq!(judged(&[[5, 0], settled]), [None, Some(true)]);
        assert_eq!(judged(&[[5, 0], half_shown, settled]), [None, None, Some(true)]);
    }

    #[test]
    fn a_round_is_whole_if_its_tallies_cancel_out_or_stand_still() {
        assert_eq!(judged(&[[7, 0], [7, 7u64.wrapping_neg()]]), [None, Some(true)]);
        assert_eq!(judged(&[[7, 0], [7, 0]]), [None, Some(true)]);
        assert_eq!(judged(&[[1, 0], [2, 0], [3, 0], [4, 0]]), [None, None, None, Some(false)]);
        assert_eq!(HoldingRounds::default().judge(vec![vec![0, 0]], true), Some(false));
    }
}
