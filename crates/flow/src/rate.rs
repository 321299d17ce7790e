//! A rate limiter: work runs up a debt of time, which is paid off as time passes (GCRA).

use crate::Micros;

const NANOS: u128 = 1_000;
const SECOND: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter {
    /// In nanoseconds, so that high rates are exact too.
    paid_off_at: u128,
}

impl RateLimiter {
    /// Spends `cost` of a rate of `per_second`, unless the debt would then pass a second.
    pub fn take(&mut self, now: Micros, cost: u64, per_second: u64) -> bool {
        self.take_within(now, cost, per_second, SECOND)
    }

    /// The same, with a debt of up to `burst`.
    pub fn take_within(&mut self, now: Micros, cost: u64, per_second: u64, burst: Micros) -> bool {
        let now = u128::from(now) * NANOS;
        let price = u128::from(cost) * u128::from(SECOND) * NANOS / u128::from(per_second.max(1));
        let after = self.paid_off_at.max(now) + price;
        let allowed = after <= now + u128::from(burst) * NANOS;
        if allowed {
            self.paid_off_at = after;
        }
        allowed
    }

    /// Adds to the debt for work that is already done.
    pub fn charge(&mut self, now: Micros, price: Micros) {
        self.paid_off_at =
            self.paid_off_at.max(u128::from(now) * NANOS) + u128::from(price) * NANOS;
    }

    pub fn paid_off_at(self) -> Micros {
        self.paid_off_at.div_ceil(NANOS).try_into().unwrap_or(Micros::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_allows_a_seconds_worth_and_then_the_rate() {
        let mut limiter = RateLimiter::default();
        assert_eq!((0..150).filter(|_| limiter.take(5, 1, 100)).count(), 100);
        assert_eq!((0..150).filter(|_| limiter.take(500_005, 1, 100)).count(), 50);
    }

    #[test]
    fn a_charge_is_never_refused_and_idle_time_earns_no_credit() {
        let mut limiter = RateLimiter::default();
        limiter.charge(9 * SECOND, 3 * SECOND);
        assert_eq!(limiter.paid_off_at(), 12 * SECOND);
        assert!(!limiter.take(11 * SECOND, 1, 100) && limiter.take(12 * SECOND, 100, 100));
    }
}
