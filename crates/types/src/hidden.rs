//! Characters that a reader cannot see, in client ids and memos (O9, O16).
//!
//! Ledgers go by these lists, so they must not change with the version of Unicode.

/// Whether it is a control character, breaks a line, or embeds text of another direction.
pub(crate) fn controls(character: char) -> bool {
    matches!(
        character,
        ..' ' | '\x7f'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
    )
}

pub(crate) fn marks_direction(character: char) -> bool {
    matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
}

/// A soft hyphen, a byte order mark, or a space or joiner with no width.
pub(crate) fn has_no_width(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200d}' | '\u{2060}'..='\u{2064}' | '\u{feff}')
}

pub(crate) fn is_space(character: char) -> bool {
    matches!(
        character,
        ' ' | '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{205f}' | '\u{3000}'
    )
}
