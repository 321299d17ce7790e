//! Measures the shape of a trace's ordinary load from its lines alone.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;

use super::schedule::{BURST_US, SECOND};
use crate::{Op, Setup, Tif, Timed, WARMUP};

/// A cancel within this long of its quote counts as prompt.
const PROMPT_US: u64 = 5 * SECOND;
/// Offers are remembered, to find who sends their cancels, for at least this long.
const MEMORY_US: u64 = 15 * SECOND;

/// Counts the offers and cancels after the warm-up. An edit counts as one of each.
#[derive(Default)]
pub struct Shape {
    pairs: Vec<[u16; 2]>,
    by_asset: Vec<u64>,
    by_market: Vec<u64>,
    by_trader: HashMap<u32, u64>,
    by_slot: BTreeMap<u64, u64>,
    by_tag: BTreeMap<Arc<str>, u64>,
    recent: HashMap<u64, (u64, u32)>,
    forgot_us: u64,
    resting: u64,
    prompt_cancels: u64,
}

/// The shape of a trace. Shares run from 0 to 1.
#[derive(Debug)]
pub struct Figures {
    pub seconds: f64,
    /// Offers and cancels a second.
    pub rate: f64,
    pub hottest_asset: f64,
    pub hottest_market: f64,
    pub six_busiest_traders: f64,
    /// Of gtc orders that an instant exchange does not fill on arrival.
    pub cancelled_promptly: f64,
    /// The rate in the busiest 10 ms of a median second, over the mean rate.
    pub burst: f64,
    pub lines_by_tag: BTreeMap<Arc<str>, u64>,
}

impl Shape {
    /// Starts with no lines counted.
    pub fn new(setup: &Setup) -> Self {
        Shape {
            pairs: setup.markets.iter().map(|market| [market.base, market.quote]).collect(),
            by_asset: vec![0; setup.assets.len()],
            by_market: vec![0; setup.markets.len()],
            ..Shape::default()
        }
    }

    /// Counts the next line.
    pub fn count(&mut self, line: &Timed) {
        if let Some(tag) = &line.tag {
            *self.by_tag.entry(tag.clone()).or_default() += 1;
        }
        let tag = line.tag.as_deref().unwrap_or_default();
        match line.op {
            Op::Offer(offer) if tag != WARMUP => {
                self.by_market[offer.market as usize] += 1;
                for asset in self.pairs[offer.market as usize] {
                    self.by_asset[usize::from(asset)] += 1;
                }
                self.resting += u64::from(offer.tif == Tif::Gtc && !tag.contains("taker"));
                self.recent.insert(offer.id, (line.at_us, offer.trader));
                self.count_action(line.at_us, Some(offer.trader));
                offer.replaces.into_iter().for_each(|old| self.count_cancel(line.at_us, old));
            }
            Op::Cancel { id } => self.count_cancel(line.at_us, id),
            _ => return,
        }
        if line.at_us > self.forgot_us + MEMORY_US {
            self.recent.retain(|_, (placed_us, _)| *placed_us > self.forgot_us);
            self.forgot_us = line.at_us;
        }
    }

    fn count_cancel(&mut self, at_us: u64, id: u64) {
        let placed = self.recent.remove(&id);
        let is_prompt = placed.is_some_and(|(placed_us, _)| at_us - placed_us <= PROMPT_US);
        self.prompt_cancels += u64::from(is_prompt);
        self.count_action(at_us, placed.map(|(_, trader)| trader));
    }

    fn count_action(&mut self, at_us: u64, sender: Option<u32>) {
        if let Some(trader) = sender {
            *self.by_trader.entry(trader).or_default() += 1;
        }
        *self.by_slot.entry(at_us / BURST_US).or_default() += 1;
    }

    /// The shape of the lines so far.
    pub fn figures(&self) -> Figures {
        let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let (offers, lines) = (self.by_market.iter().sum(), self.by_slot.values().sum());
        let hottest = |counts: &[u64]| share(counts.iter().copied().max().unwrap_or(0), offers);
        let mut by_trader: Vec<u64> = self.by_trader.values().copied().collect();
        by_trader.sort_unstable();
        let mut peaks = BTreeMap::new();
        for (slot, &count) in &self.by_slot {
            let peak = peaks.entry(slot * BURST_US / SECOND).or_insert(count);
            *peak = count.max(*peak);
        }
        let mut peaks: Vec<u64> = peaks.into_values().collect();
        peaks.sort_unstable();
        let seconds = peaks.len() as u64;
        let peak = peaks.get(peaks.len() / 2).copied().unwrap_or(0);
        Figures {
            seconds: seconds as f64,
            rate: share(lines, seconds),
            hottest_asset: hottest(&self.by_asset),
            hottest_market: hottest(&self.by_market),
            six_busiest_traders: share(by_trader.iter().rev().take(6).sum(), lines),
            cancelled_promptly: share(self.prompt_cancels, self.resting),
            burst: share(peak * seconds * SECOND / BURST_US, lines),
            lines_by_tag: self.by_tag.clone(),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (tag, lines) in &self.lines_by_tag {
            writeln!(f, "lines tagged {tag}: {lines}")?;
        }
        writeln!(f, "offers+cancels/s: {:.0} for {} s", self.rate, self.seconds)?;
        for (name, share) in [
            ("orders on the hottest asset", self.hottest_asset),
            ("orders on the hottest market", self.hottest_market),
            ("sent by the six busiest traders", self.six_busiest_traders),
            ("quotes cancelled within 5 s", self.cancelled_promptly),
        ] {
            writeln!(f, "{name}: {:.1}%", share * 100.0)?;
        }
        write!(f, "10 ms bursts: {:.1} times the mean", self.burst)
    }
}
