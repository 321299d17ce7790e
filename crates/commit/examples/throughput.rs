//! The engine's CPU time and bytes for a two-group fill, without signatures, hashing of records or
//! a ledger: `cargo run --release -p harbourline-commit --example throughput`.

use harbourline_commit::{Engine, Event, samples};
use harbourline_types::{Digest, Extract, Genesis, GroupId, Open, Output, codec, fixture};
use std::time::{Duration, Instant};

const COMMITS: u64 = 2_000;
/// 15,000 fills a second, at a commit every 20 ms.
const FILLS_PER_COMMIT: usize = 300;

struct Group {
    id: GroupId,
    engine: Engine,
    spent: Duration,
    bytes: usize,
    settled: usize,
}

impl Group {
    fn commit(
        &mut self,
        genesis: &Genesis,
        height: u64,
        input: Option<Extract>,
        opens: Vec<Open>,
    ) -> Option<Extract> {
        let (started, mut out) = (Instant::now(), Output::new(self.id, height, 20 * height));
        input.iter().for_each(|extract| self.engine.receive(extract, &mut out));
        for open in opens {
            self.engine.open(open.into(), &mut out).expect("the window has room");
        }
        self.engine.on_time(&mut out);
        while let Some(event) = self.engine.poll() {
            if let Event::GrantWanted { fill, open } = &event {
                self.engine.grant(*fill, samples::grant(genesis, open, self.id), &mut out);
            }
            self.settled += usize::from(matches!(event, Event::Settle { .. }));
        }
        self.engine.end_commit(&mut out);
        self.spent += started.elapsed();
        let records = Some(out.into_records()).filter(|records| !records.is_empty())?;
        let commit = fixture::certify(genesis, (self.id, height, 0), Digest::ZERO, &records);
        self.bytes += commit.stored.records.iter().map(|record| record.len()).sum::<usize>();
        Some(commit.extract(&(0..records.len() as u32).collect::<Vec<_>>()))
    }
}

fn main() {
    let genesis = fixture::small_network(60, 1, 1).0;
    let [mut home, mut maker] = [0, 1].map(GroupId).map(|id| {
        let engine = Engine::new(genesis.clone(), id);
        Group { id, engine, spent: Duration::ZERO, bytes: 0, settled: 0 }
    });
    let (mut to_home, mut to_maker) = (None, None);
    for height in 1..=COMMITS {
        let opens = vec![samples::order(&genesis, 0, 1, 5); FILLS_PER_COMMIT];
        (to_maker, to_home) = (
            home.commit(&genesis, height, to_home, opens),
            maker.commit(&genesis, height, to_maker, Vec::new()),
        );
    }
    for (name, Group { engine, spent, bytes, settled, .. }) in [("home", home), ("maker", maker)] {
        let started = Instant::now();
        let (state, cloning) = (engine.state().clone(), started.elapsed());
        println!(
            "{name}: {:.2?} and {} bytes sent a fill; {} open fills take {} bytes and {cloning:.0?} to clone",
            spent / settled as u32,
            bytes / settled,
            engine.open_fills(),
            codec::encode(&state).len(),
        );
    }
}
