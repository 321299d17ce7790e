//! Packs the last 50 MB of a data directory's history in each way: `compression DATA_DIR GENESIS_FILE`.

use harbourline_pack::{quickly, tightly, unpack};
use harbourline_store::HistoryReader;
use harbourline_types::io::{Method, up_to};
use harbourline_types::{Bytes, Genesis, Record, StoredCommit, codec};
use rustix::time::{ClockId, clock_gettime};

/// What `work` gives, and the seconds of a processor that it took.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || clock_gettime(ClockId::ThreadCPUTime);
    let (before, result, after) = (now(), work(), now());
    (result, (after.tv_sec - before.tv_sec) as f64 + (after.tv_nsec - before.tv_nsec) as f64 / 1e9)
}

fn actions(commit: &Bytes) -> usize {
    let records = codec::decode::<StoredCommit>(commit).into_iter().flat_map(|it| it.records);
    let records = records.filter_map(|record| codec::decode::<Record>(&record).ok());
    records.filter_map(|record| Some(record.request()?.request.actions.len())).sum()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = std::env::args().nth(1).ok_or("name a data directory")?;
    let genesis = std::fs::read_to_string(std::env::args().nth(2).ok_or("name a genesis file")?)?;
    let network = *Genesis::from_json(&genesis)?.id();
    let all = Vec::from_iter(HistoryReader::open(directory.as_ref())?.flatten().map(|it| it.1));
    let mut commits = up_to(50_000_000, all.into_iter().rev());
    commits.reverse();
    let (plain, actions) = (codec::size(&commits), commits.iter().map(actions).sum::<usize>());
    println!("{} commits, {plain} bytes, {actions} of the group's own actions", commits.len());
    for method in [Method::Quick, Method::Tight] {
        for bytes in [256 << 10, 1 << 20, 4 << 20] {
            let mut rest = commits.iter().cloned();
            let runs = std::iter::repeat_with(|| up_to(bytes, &mut rest));
            let pack = |run: Vec<_>| {
                if method == Method::Quick { quickly(&run) } else { tightly(&run, &network) }
            };
            let packs = runs.take_while(|run| !run.is_empty()).map(pack);
            let (packs, packing) = timed(|| Vec::from_iter(packs));
            let (_, unpacking) = timed(|| packs.iter().filter_map(unpack).count());
            let size = packs.iter().map(|pack| pack.body.len()).sum::<usize>() as f64;
            let [packs, unpacks] = [packing, unpacking].map(|took| plain as f64 / 1e6 / took);
            println!(
                "{method:?}, {:>4} KiB: {:.1} bytes an action; {packs:.0} MB/s in, {unpacks:.0} out",
                bytes >> 10,
                size / actions as f64
            );
        }
    }
    Ok(())
}
