//! The time that the core is told, and an alarm finer than `epoll`'s millisecond.

use harbourline_types::{Micros, io::Now};
use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant, SystemTime};

pub struct Clock {
    origin: Instant,
    /// An injected error in the wall clock.
    pub offset_ms: i64,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { origin: Instant::now(), offset_ms: 0 }
    }

    pub fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let monotonic = self.reading(Instant::now());
        Now { monotonic, wall: wall.saturating_add_signed(self.offset_ms) }
    }

    pub fn reading(&self, at: Instant) -> Micros {
        at.saturating_duration_since(self.origin).as_micros() as Micros
    }

    /// When the monotonic clock will read `reading`.
    pub fn instant(&self, reading: Micros) -> Option<Instant> {
        self.origin.checked_add(Duration::from_micros(reading))
    }
}

/// Wakes a poll at a set time.
pub struct Alarm {
    timer: OwnedFd,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: None })
    }

    /// Sets the alarm, unless `deadline` has passed; returns whether there is time to sleep.
    pub fn set(&mut self, deadline: Instant) -> io::Result<bool> {
        let left = deadline.saturating_duration_since(Instant::now());
        if !left.is_zero() && self.set_for.replace(deadline) != Some(deadline) {
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        Ok(!left.is_zero())
    }
}
