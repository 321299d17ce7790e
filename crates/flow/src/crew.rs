//! Threads that take pieces of one large job, where a machine has cores to spare.
//!
//! Results come in the pieces' order, so nothing depends on whether there are any such threads.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

type Task = Box<dyn FnOnce() + Send>;

static CREW: OnceLock<Crew> = OnceLock::new();

struct Crew {
    size: usize,
    /// They start when they are first needed, which in most peers is never.
    threads: OnceLock<Vec<Sender<Task>>>,
}

/// Lets this process use so many further threads. Only the first call counts.
pub fn hire(size: usize) {
    _ = CREW.set(Crew { size, threads: OnceLock::new() });
}

/// How many threads can work on a job, with the caller's.
pub fn hands() -> usize {
    1 + CREW.get().map_or(0, |crew| crew.size)
}

/// Runs `work` on each piece. The caller works too, and never waits for a thread that has not begun.
pub fn map<T: Send + 'static, R: Send + 'static>(pieces: Vec<T>, work: fn(T) -> R) -> Vec<R> {
    match CREW.get().filter(|crew| crew.size > 0 && pieces.len() > 1) {
        Some(crew) => crew.map(pieces, work),
        None => pieces.into_iter().map(work).collect(),
    }
}

fn lock<T>(queue: &Mutex<T>) -> MutexGuard<'_, T> {
    queue.lock().expect("taking a piece does not panic")
}

/// A thread that cannot be had is done without.
fn start() -> Option<Sender<Task>> {
    let (tasks, inbox) = channel::<Task>();
    let serve = move || inbox.into_iter().for_each(|task| task());
    std::thread::Builder::new().name("crew".into()).spawn(serve).ok().map(|_| tasks)
}

impl Crew {
    fn map<T: Send + 'static, R: Send + 'static>(
        &self,
        pieces: Vec<T>,
        work: fn(T) -> R,
    ) -> Vec<R> {
        let (count, (done, results)) = (pieces.len(), channel());
        let queue = Arc::new(Mutex::new(pieces.into_iter().enumerate()));
        let help = move || {
            for (place, piece) in std::iter::from_fn(|| lock(&queue).next()) {
                _ = done.send((place, work(piece)));
            }
        };
        let threads = self.threads.get_or_init(|| (0..self.size).filter_map(|_| start()).collect());
        threads.iter().take(count - 1).for_each(|thread| _ = thread.send(Box::new(help.clone())));
        help();
        drop(help);
        let mut results: Vec<_> = results.iter().take(count).collect();
        assert_eq!(results.len(), count, "no thread of the crew has panicked");
        results.sort_unstable_by_key(|(place, _)| *place);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Barrier;

    #[test]
    fn pieces_run_side_by_side_and_their_results_keep_their_order() {
        let (crew, all_four) =
            (Crew { size: 3, threads: OnceLock::new() }, Arc::new(Barrier::new(4)));
        let pieces = (0..40).map(|number| (number, all_four.clone())).collect();
        let results = crew.map(pieces, |(number, all_four)| {
            all_four.wait();
            number
        });
        assert_eq!(results, Vec::from_iter(0..40));
    }

    #[test]
    fn a_thread_that_never_gets_a_core_holds_up_nothing() {
        let (stuck, _unread) = channel();
        let crew = Crew { size: 1, threads: vec![stuck].into() };
        assert_eq!(crew.map(vec![1, 2, 3], |it| it * 2), [2, 4, 6]);
    }
}
