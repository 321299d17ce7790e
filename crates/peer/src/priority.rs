//! Tells the messages that a fill may be waiting on from those that can wait.

use harbourline_types::{Extract, GroupId, Message, PanelStep, Record, Step, codec};

/// Whether a trader's wait depends on this message. The maker group's Ready is one, though it
/// needs no reply; the home's Ready only lets the maker group settle.
pub fn on_a_fills_path(from: GroupId, message: &Message) -> bool {
    match message {
        Message::Fill(fill, Step::Ready(_)) => fill.home != from,
        other => other.is_urgent() || is_rescue(other),
    }
}

/// The same for any record of another group's stream.
pub fn is_awaited(extract: &Extract) -> bool {
    extract.records.iter().any(|(_, record)| {
        let from = extract.header.header.group;
        matches!(codec::decode(record), Ok(Record::Sent(it)) if on_a_fills_path(from, &it.message))
    })
}

/// Whether this message ends a fill that has missed its deadline. That takes up to ten in a row, on
/// routes that may never have been tried, so it cannot wait for a backup sender at each. Nor has a
/// question about pins any backup (T8), or a request for lost messages (R2).
pub fn is_rescue(message: &Message) -> bool {
    match message {
        Message::Fill(_, Step::GiveUp | Step::Concede | Step::Decided(_)) => true,
        Message::Pair(_, step) => matches!(step, Step::Decided(_)),
        Message::Pins(pins) => pins.is_repeat,
        Message::Lacking(_) => true,
        other => other.panel_step().is_some_and(|step| *step != PanelStep::Forget),
    }
}
