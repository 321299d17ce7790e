//! A long run with one member away.

mod soak;

#[test]
fn memory_and_disk_level_off_in_an_hour() {
    soak::levels_off(harbourline_sim::Away::Member, 60);
}
