//! No answer rests on a stale picture of a fill or of another group (S). A certificate exists only
//! once every participant has pledged, so each group knows which fills its clients may have seen.
//! What those fills would change waits for them.

mod actions;
pub mod exposure;
pub mod room;
mod sweeps;

use crate::waits::Arrival;
use harbourline_types::Output;

pub fn arrival(out: &Output) -> Arrival {
    Arrival { height: out.height(), time: out.time() }
}
