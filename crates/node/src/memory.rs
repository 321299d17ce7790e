//! How a peer's process takes memory and gives it back.

use std::time::{Duration, Instant};

/// How long freed memory is kept for reuse. The allocator multiplies it by four. A virtual machine
/// may hand freed pages to its host, and then pays dearly to fault each in again.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// A kernel that refuses the setting costs only time or memory.
pub fn allow_huge_pages(are_allowed: bool) {
    rustix::thread::disable_transparent_huge_pages(!are_allowed).ok();
}

/// So many large commits within so long make a peer busy.
const BUSY: (u32, Duration) = (8, Duration::from_secs(2));

/// Allows huge pages once a peer has been busy. A quiet one would only take a fifth more memory.
pub struct HugePages {
    /// When the count of large commits began, and that count, while there is something to decide.
    counted: Option<(Instant, u32)>,
}

impl HugePages {
    pub fn new(are_wanted: bool) -> HugePages {
        HugePages { counted: are_wanted.then(|| (Instant::now(), 0)) }
    }

    pub fn note_large_commit(&mut self, now: Instant) {
        if self.count(now) {
            allow_huge_pages(true);
        }
    }

    /// Says whether this commit is the one that makes the peer busy.
    fn count(&mut self, now: Instant) -> bool {
        let Some((since, count)) = &mut self.counted else { return false };
        (*since, *count) = if now < *since + BUSY.1 { (*since, *count + 1) } else { (now, 1) };
        self.counted.take_if(|(_, count)| *count >= BUSY.0).is_some()
    }
}

/// Gives back what start-up used, and from now on keeps freed memory for a while.
pub fn settle() {
    mimalloc::collect(true);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_large_commits_allows_huge_pages_and_only_if_they_are_wanted() {
        let allowed_at = |are_wanted, gap_ms: u64| {
            let (mut pages, start) = (HugePages::new(are_wanted), Instant::now() + BUSY.1);
            let at = |commit: &u64| start + Duration::from_millis(commit * gap_ms);
            Vec::from_iter((1..100).filter(|commit| pages.count(at(commit))))
        };
        assert_eq!(allowed_at(true, 60), [8]);
        assert!(allowed_at(true, 500).is_empty() && allowed_at(false, 60).is_empty());
    }
}
