//! When something must next be looked at.

use crate::Micros;

/// The earliest of the times that were asked for, if any.
#[derive(Clone, Copy, Default)]
pub struct Due(Option<Micros>);

impl Due {
    /// Makes it due by `time` at the latest.
    pub fn by(&mut self, time: Micros) {
        self.0 = Some(self.0.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn at(self) -> Option<Micros> {
        self.0
    }

    /// Whether the time has come. If so, nothing is due until it is asked for again.
    pub fn take(&mut self, now: Micros) -> bool {
        self.0.take_if(|due| *due <= now).is_some()
    }
}
