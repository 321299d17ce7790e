//! Printing that cannot end a program. The standard macros panic on a full disk or a closed pipe,
//! and the exit status would then hide what the program had done.
//!
//! These macros drop a line that cannot be written, so they are for remarks, and for results that the
//! exit status also gives. Write any other result to [`std::io::stdout`], and handle its error.

pub mod queue;

use std::fmt::Arguments;
use std::io::Write;

#[doc(hidden)]
pub fn to_stdout(line: Arguments) {
    _ = writeln!(anstream::stdout(), "{line}");
}

#[doc(hidden)]
pub fn to_stderr(line: Arguments) {
    _ = writeln!(anstream::stderr(), "{line}");
}

#[macro_export]
macro_rules! println {
    ($($line:tt)*) => { $crate::to_stdout(format_args!($($line)*)) };
}

#[macro_export]
macro_rules! eprintln {
    ($($line:tt)*) => { $crate::to_stderr(format_args!($($line)*)) };
}
