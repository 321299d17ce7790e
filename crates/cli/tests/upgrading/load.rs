//! Takers that trade throughout an upgrade. Each signs an order again under its client id, with either
//! program, until it has filled. So every order must fill exactly once.

use super::rig::{Rig, TAKERS, run};
use crate::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;

/// A taker's order, and what each does to its thousandths of BTC, its EUR and its GOLD.
fn order_of(taker: &str) -> (&'static str, [i64; 3]) {
    match taker {
        "buyer" => ("buy BTC/EUR 0.001 60000 --tif fok", [1, -60, 0]),
        "sweeper" => ("sweep buy_BTC/EUR_0.001_60000 buy_GOLD/EUR_1_20", [1, -80, 1]),
        _ => (
            "sell GOLD/EUR 1 10 --tif fok --broker GOLD/0,GOLD/1,GOLD/2,GOLD/3 --force",
            [0, 10, -1],
        ),
    }
}

pub struct Load {
    is_over: Arc<AtomicBool>,
    /// For each taker, its thread and how many of its orders have filled.
    takers: Vec<(JoinHandle<()>, Arc<AtomicU64>)>,
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
    }
}

impl Load {
    pub fn start(rig: &Rig) -> Load {
        let is_over = Arc::new(AtomicBool::new(false));
        let start = |taker: &'static str| {
            let (is_over, filled) = (is_over.clone(), Arc::new(AtomicU64::new(0)));
            let (count, root) = (filled.clone(), rig.root().to_owned());
            let mut programs = [rig.programs.old.clone(), rig.programs.new.clone()];
            let mut fill = move |number: u64| {
                let order = format!(
                    "{} --key {taker} --client-id {number} --timeout 3s",
                    order_of(taker).0
                );
                while root.exists() && run(&programs[0], &root, &order).is_err() {
                    programs.reverse();
                    std::thread::sleep(Duration::from_millis(50));
                }
            };
            let work = move || {
                while !is_over.load(Relaxed) {
                    fill(count.load(Relaxed));
                    count.fetch_add(1, Relaxed);
                }
            };
            (std::thread::spawn(work), filled)
        };
        let load = Load { takers: TAKERS.map(start).into(), is_over };
        load.await_fills();
        load
    }

    /// Waits until every taker has made some more.
    pub fn await_fills(&self) {
        for (taker, (_, filled)) in TAKERS.iter().zip(&self.takers) {
            let wanted = filled.load(Relaxed) + 3;
            eventually(&format!("{taker} to trade"), || {
                (filled.load(Relaxed) >= wanted).then_some(())
            });
        }
    }

    /// Checks each taker's balances against the fills that it was told of, and gives their trades.
    pub fn finish(mut self, rig: &Rig) -> u64 {
        self.await_fills();
        self.is_over.store(true, Relaxed);
        let mut trades = 0;
        for (taker, (thread, filled)) in TAKERS.iter().zip(std::mem::take(&mut self.takers)) {
            eventually(&format!("{taker} to finish"), || thread.is_finished().then_some(()));
            let (count, change) = (filled.load(Relaxed), order_of(taker).1);
            let [btc, eur, gold] = change.map(|each| each * count as i64);
            let btc = format!("{}.{:03}00000", 100 + btc / 1000, btc % 1000);
            let wanted = [btc, format!("{}.00", 1_000_000 + eur), (100_000 + gold).to_string()];
            let held = || {
                let text = rig.newer(&format!("balances --key {taker} --json"));
                let rows: Vec<Value> = serde_json::from_str(&text).unwrap();
                Vec::from_iter(rows.iter().map(|row| row["free"].as_str().unwrap().to_owned()))
            };
            let what = format!("{taker} to have {wanted:?}, and not {:?}", held());
            eventually(&what, || (held() == wanted).then_some(()));
            trades += count * if *taker == "sweeper" { 2 } else { 1 };
        }
        trades
    }
}
