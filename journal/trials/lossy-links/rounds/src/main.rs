//! Three members, each 40 ms from the others. Each sends a block once it has both of the last round's.
//!
//!     rounds TRANSPORT MEAN_BLOCK_BYTES SECONDS
//!     rounds KIND,KIND,... 0 SECONDS    (one endless flow of each kind, and what each gets through)
//!
//! It prints the time of ten rounds in a row, which is about a taker's path, and the processor time.
mod courier;
mod quic;
mod tcp;
use rustix::event::{PollFd, PollFlags, poll};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

/// One end of a link.
pub trait End: Send {
    fn send(&mut self, bytes: &[u8]);
    /// Does all that is due, and gives the count of bytes that have come in order.
    fn turn(&mut self) -> usize;
    fn wakes(&mut self) -> (Vec<(BorrowedFd<'_>, bool)>, Option<Instant>);
}

pub fn far(local: SocketAddr) -> SocketAddr {
    ([192, 0, 2, 2], local.port()).into()
}

/// From a tenth of the mean to nearly twice it.
fn size(mean: usize, member: usize, round: usize) -> usize {
    let mut x = ((round * 3 + member + 1) as u64).wrapping_mul(0x9e3779b97f4a7c15);
    x = (x ^ x >> 31).wrapping_mul(0xbf58476d1ce4e5b9);
    mean * (10 + (x >> 40) as usize % 181) / 100
}

fn member(me: usize, mut ends: Vec<(usize, Box<dyn End>)>, mean: usize, until: Instant) -> Vec<Instant> {
    let (block, mut rounds, mut needs) = (vec![7; 2 * mean], Vec::new(), [0; 2]);
    while Instant::now() < until {
        let got: Vec<_> = ends.iter_mut().map(|(_, end)| end.turn()).collect();
        if got[0] >= needs[0] && got[1] >= needs[1] {
            for (at, (other, end)) in ends.iter_mut().enumerate() {
                end.send(&block[..size(mean, me, rounds.len())]);
                needs[at] += size(mean, *other, rounds.len());
            }
            rounds.push(Instant::now());
            continue;
        }
        let (mut fds, mut wake) = (Vec::new(), until);
        for (sockets, due) in ends.iter_mut().map(|(_, end)| end.wakes()) {
            let flags = |out| if out { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
            fds.extend(sockets.into_iter().map(|(fd, out)| PollFd::from_borrowed_fd(fd, flags(out))));
            wake = wake.min(due.unwrap_or(wake));
        }
        poll(&mut fds, Some(&wake.saturating_duration_since(Instant::now()).try_into().unwrap())).unwrap();
    }
    std::mem::forget(ends);
    rounds
}

fn used() -> (f64, f64) {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let table = std::fs::read_to_string("/proc/net/dev").unwrap();
    let packets = table.lines().find(|it| it.contains("far:")).unwrap().split_whitespace().nth(10);
    (time.tv_sec as f64 + time.tv_nsec as f64 / 1e9, packets.unwrap().parse().unwrap())
}

fn pair(kind: &str) -> [Box<dyn End>; 2] {
    match kind.split_once('-') {
        Some(("tcp", how)) => tcp::pair(how),
        Some(("quic", control)) => quic::pair(control),
        _ => courier::pair(kind == "datagrams"),
    }
}

fn compete(kinds: &str, seconds: u64) {
    let mut flows: Vec<_> = kinds.split(',').map(|kind| (pair(kind), 0, 0, 0)).collect();
    let (started, block, mut before) = (Instant::now(), vec![7; 1 << 16], used());
    while started.elapsed().as_secs() < 5 + seconds {
        for ([from, to], sent, got, first) in &mut flows {
            while *sent < *got + (3 << 20) {
                from.send(&block);
                *sent += block.len();
            }
            from.turn();
            *got = to.turn();
            if started.elapsed().as_secs() < 5 {
                (*first, before) = (*got, used());
            }
        }
        std::thread::sleep(Duration::from_micros(500));
    }
    let rates: Vec<_> = flows.iter().map(|it| format!("{:.1}", (it.2 - it.3) as f64 * 8e-6 / seconds as f64)).collect();
    println!("{kinds}: {} Mbit/s; {:.0} packets/s", rates.join(" and "), (used().1 - before.1) / seconds as f64);
}

fn main() {
    let words: Vec<_> = std::env::args().collect();
    let (kind, mean, seconds) = (words[1].as_str(), words[2].parse().unwrap(), words[3].parse().unwrap());
    if mean == 0 {
        return compete(kind, seconds);
    }
    let pair = || pair(kind);
    let ([a, b], [c, d], [e, f]) = (pair(), pair(), pair());
    let (warm, all) = (Instant::now() + Duration::from_secs(3), [vec![(1, a), (2, c)], vec![(0, b), (2, e)], vec![(0, d), (1, f)]]);
    let until = warm + Duration::from_secs(seconds);
    let threads: Vec<_> = all.into_iter().enumerate().map(|(me, ends)| std::thread::spawn(move || member(me, ends, mean, until))).collect();
    std::thread::sleep(warm - Instant::now());
    let before = used();
    let mut rounds = threads.into_iter().map(|it| it.join().unwrap()).last().unwrap();
    let after = used();
    rounds.retain(|it| *it >= warm);
    let mut spans: Vec<_> = rounds.windows(11).map(|it| (it[10] - it[0]).as_millis()).collect();
    spans.sort();
    let (at, count) = (|share: usize| spans.get(spans.len() * share / 100).map_or("-".into(), u128::to_string), rounds.len().max(1) as f64);
    println!("{kind:14} {mean:6} B: {:4} rounds, ten take {} / {} ms; for each round {:.0} us, {:.1} packets", rounds.len(), at(50), at(99), (after.0 - before.0) * 1e6 / count, (after.1 - before.1) / count);
}
