//! Times searches of a made-up history: `index DIRECTORY MILLIONS_OF_RECORDS`.
//! Each offer is placed and cancelled, in four records. The directory must be new.

use harbourline_store::{History, Index};
use harbourline_types::{fixture::*, *};
use std::path::Path;
use std::time::{Duration, Instant};

const OFFERS_PER_COMMIT: u64 = 125;
/// How many commits after its receipt an offer closes.
const LIFETIME: u64 = 1_000;

fn request(owner: Account, offer: u64) -> Request {
    let limit =
        Limit { market: MarketId(0), side: Side::Sell, price: 60_000 + offer % 999, lots: 5 };
    let place = Action::Place(Order::new(limit, TimeInForce::Gtc));
    Request::new(owner, GroupId(0), 1_800_000_000_000 + offer / 20, vec![(offer, place)])
}

fn records(owner: Account, offer: u64) -> [Record; 4] {
    let old = offer.saturating_sub(LIFETIME * OFFERS_PER_COMMIT);
    let [id, order] = [offer, old].map(|offer| request(owner, offer).id_at(0));
    let signed = SignedRequest::new(request(owner, offer), Signature([0; 64]));
    let (cause, named_until) = (CloseCause::CancelAll, 0);
    [
        Record::Admitted(signed.into()),
        Record::Escrowed(Escrowed { id, owner, amount: 50, offer: None, claiming: false }),
        Record::Closed(Closed { order, owner, cause, filled: 0, released: 5, claims: None }),
        Record::Gone(vec![GoneOffer { offer: order, named_until }]),
    ]
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, directory, millions] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("name a directory and a number".into());
    };
    let (directory, commits) =
        (Path::new(directory), millions.parse::<u64>()? * 250_000 / OFFERS_PER_COMMIT);
    let (genesis, owner) = (small_network(2, 1, 1).0, trader_key(0).public());
    let mut history = History::open(directory, None)?;
    for height in 1..=commits {
        let offers = (height - 1) * OFFERS_PER_COMMIT..height * OFFERS_PER_COMMIT;
        let records: Vec<_> = offers.flat_map(|offer| records(owner, offer)).collect();
        let commit = certify(&genesis, (GroupId(0), height, 0), Digest::ZERO, &records);
        history.append(height, codec::encode(&commit.stored).into())?;
    }
    history.close()?;

    let (mut index, started) = (Index::open(directory, history.lookup()), Instant::now());
    while index.catch_up() {}
    println!("indexed {millions} million records in {:.1?}", started.elapsed());
    let offers = commits.saturating_sub(LIFETIME) * OFFERS_PER_COMMIT;
    let search = |hundredth: u64| {
        let (offer, started) = (1 + offers * hundredth / 100, Instant::now());
        let mention = Mention::Order(request(owner, offer).id_at(0));
        assert!(
            index.read(mention, 1, u32::MAX).is_some_and(|found| found.len() >= 2),
            "its receipt and its close"
        );
        started.elapsed()
    };
    let mut times: Vec<Duration> = (0..100).map(search).collect();
    times.sort_unstable();
    println!("a search takes {:.1?}, and at most {:.1?}", times[50], times[99]);
    Ok(())
}
