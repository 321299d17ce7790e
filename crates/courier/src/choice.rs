//! Chooses how one end's bytes go: by TCP, as datagrams, or both ways at once.
//!
//! Nothing here guesses what the line is like. A link changes its way only through a *trial*, in which both
//! ways carry the same bytes. So a trial delays nothing, and TCP's window is open when it takes over.

use std::time::{Duration, Instant};

/// The ways are judged after each of these.
const LAP: Duration = Duration::from_secs(1);
/// TCP's losses count together for this long after the first.
const MEMORY: Duration = Duration::from_secs(10);
/// A packet that was sent again for nothing is known as such before later bytes are acknowledged, however
/// slow the other host is. If there are none, it is known after this long.
const SURE: Duration = Duration::from_secs(2);
/// The round trips with a loss that start a trial. That doubles while datagrams keep doing worse.
const STRIKES: (u32, u32) = (2, 8);
/// How long TCP must lose nothing to have the link back. That doubles while it keeps losing it again.
const PROOF: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));
/// Unless the longest of those has passed, it must also have carried this much, since a lull proves nothing.
const PROOF_BYTES: u64 = 1 << 20;
/// Both doublings start anew once the link has been on TCP for this long.
const FORGIVEN: Duration = Duration::from_secs(60);
/// TCP has its next trial after as long as the courier has served, within these.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));

/// What the kernel knows of the link's TCP connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp {
    pub round_trip: Duration,
    /// The bytes that have left, and those that the other end has acknowledged.
    pub sent: u64,
    pub carried: u64,
    /// Packets. One that was sent again for nothing counts until the other end has said so.
    pub lost: u64,
}

/// What the courier knows of itself.
#[derive(Clone, Copy, Default)]
pub struct Own {
    /// The bytes that the other end has reported, whichever way they came.
    pub delivered: u64,
    /// Whether bytes wait for the datagrams' window, or datagrams take far longer than TCP's packets.
    pub is_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Stream,
    Both,
    Datagrams,
}

/// How things stood when a lap began, and what has happened in it.
struct Lap {
    since: Instant,
    tcp: Tcp,
    own: Own,
    behind: Duration,
}

pub struct Choice {
    pub way: Way,
    way_since: Instant,
    /// When the link last left TCP.
    taken_at: Instant,
    looked_at: Instant,
    lap: Lap,
    /// TCP's losses that are sure, and the figures that showed more, with their time.
    lost: u64,
    suspected: Option<(Tcp, Instant)>,
    /// When the last was, or else the start.
    lost_at: Instant,
    /// The round trips with a loss since `struck_at`.
    strikes: u32,
    struck_at: Instant,
    strikes_needed: u32,
    /// What TCP had carried at its last loss, or when the way last changed.
    clean_from: u64,
    proof: Duration,
}

impl Choice {
    pub fn new(now: Instant) -> Choice {
        let (tcp, own, behind) = Default::default();
        Choice {
            way: Way::Stream,
            way_since: now,
            taken_at: now,
            looked_at: now,
            lap: Lap { since: now, tcp, own, behind },
            lost: 0,
            suspected: None,
            lost_at: now,
            strikes: 0,
            struck_at: now,
            strikes_needed: STRIKES.0,
            clean_from: 0,
            proof: PROOF.0,
        }
    }

    /// Whether datagrams are in use, or one more loss or a few may call for them.
    pub fn is_wary(&self) -> bool {
        self.way != Way::Stream || self.looked_at < self.lost_at + MEMORY
    }

    /// When it should be shown the figures again, while it is wary.
    pub fn next_look(&self) -> Instant {
        self.looked_at + if self.suspected.is_some() { LAP / 20 } else { LAP / 2 }
    }

    pub fn look(&mut self, tcp: Tcp, own: Own, now: Instant) {
        let passed = now.saturating_duration_since(self.looked_at);
        self.looked_at += passed;
        self.lap.behind += passed * u32::from(own.is_behind);
        self.count_losses(tcp, now);
        let way = match self.way {
            Way::Stream if self.strikes >= self.strikes_needed => {
                self.taken_at = now;
                Way::Both
            }
            _ if now < self.lap.since + LAP => return,
            _ => self.judge(tcp, own, now),
        };
        if std::mem::replace(&mut self.way, way) != way {
            (self.way_since, self.strikes, self.clean_from) = (now, 0, tcp.carried);
        }
        self.lap = Lap { since: now, tcp, own, behind: Duration::ZERO };
    }

    fn count_losses(&mut self, tcp: Tcp, now: Instant) {
        let is_sure =
            |(then, at): &mut (Tcp, Instant)| tcp.carried > then.sent || now >= *at + SURE;
        if let Some((Tcp { lost: count, .. }, _)) = self.suspected.take_if(is_sure)
            && count.min(tcp.lost) > self.lost
        {
            if self.strikes == 0 || now >= self.struck_at + MEMORY {
                (self.strikes, self.struck_at) = (0, now);
            }
            self.strikes += 1;
            (self.lost, self.lost_at, self.clean_from) = (count.min(tcp.lost), now, tcp.carried);
        }
        if tcp.lost > self.lost {
            self.suspected.get_or_insert((tcp, now));
        }
    }

    /// The way for the next lap.
    fn judge(&mut self, tcp: Tcp, own: Own, now: Instant) -> Way {
        let Lap { since, behind, tcp: tcp_before, own: before } = self.lap;
        let carried = tcp.carried.saturating_sub(tcp_before.carried);
        let delivered = own.delivered - before.delivered;
        let is_late = behind >= (now - since) / 2;
        let proof = if tcp.carried >= self.clean_from + PROOF_BYTES { self.proof } else { PROOF.1 };
        match self.way {
            Way::Stream if now >= self.way_since + FORGIVEN => {
                (self.strikes_needed, self.proof) = (STRIKES.0, PROOF.0);
                Way::Stream
            }
            // On a line that they share, TCP would have the datagrams' part too.
            Way::Both if is_late && delivered > 0 && carried >= delivered / 2 => {
                self.strikes_needed = STRIKES.1.min(2 * self.strikes_needed);
                Way::Stream
            }
            Way::Both if !is_late && self.lost_at > since => Way::Datagrams,
            Way::Both
                if now >= self.lost_at.max(self.way_since) + proof
                    && self.suspected.is_none()
                    && carried >= delivered - delivered / 8 =>
            {
                self.proof = PROOF.1.min(2 * self.proof);
                Way::Stream
            }
            Way::Datagrams => {
                let rest = (self.way_since - self.taken_at).clamp(REST.0, REST.1);
                if is_late || now >= self.way_since + rest { Way::Both } else { Way::Datagrams }
            }
            way => way,
        }
    }
}
