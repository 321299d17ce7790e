//! Times a start, a search and a statement with as many files as the busiest group makes in some hours
//! at the peak: `month DIRECTORY HOURS [unmerged]`. The files are tiny. Give a new directory in memory.

use harbourline_store::{History, Index, Options, Store};
use harbourline_types::io::{DiskOp, DiskReply};
use harbourline_types::{fixture::*, *};
use std::path::Path;
use std::time::{Duration, Instant};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Here each run of the index has one commit, and each file of history two.
const RUNS_AN_HOUR: u64 = 416;
const OWNER: Account = PublicKey([1; 32]);

fn order(height: Height) -> ActionId {
    ActionId::new(GroupId(0), 1, &OWNER, height)
}

fn make(data: &Path, commits: Height, merges: bool) -> Result<()> {
    let (genesis, mut history) = (small_network(2, 1, 1).0, History::open(data, None)?);
    let mut index = Index::open(data, history.lookup());
    for height in 1..=commits {
        let record = Record::Refused { id: order(height), owner: OWNER, reason: Reason::Expired };
        let commit = certify(&genesis, (GroupId(0), height, 0), Digest::ZERO, &[record]);
        history.append(height, codec::encode_exactly(&commit.stored))?;
        if height.is_multiple_of(2) {
            history.close()?;
        }
        while index.catch_up() {}
        index.end_run()?;
        while merges && index.merge() {}
    }
    Ok(())
}

fn median(times: u64, mut work: impl FnMut(u64)) -> Duration {
    let time = |number| {
        let started = Instant::now();
        work(number);
        started.elapsed()
    };
    *Vec::from_iter((0..times).map(time)).select_nth_unstable(times as usize / 2).1
}

fn main() -> Result<()> {
    let [_, data, hours, rest @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("name a directory and a number of hours".into());
    };
    let (data, commits) = (Path::new(data), hours.parse::<u64>()? * RUNS_AN_HOUR);
    make(data, commits, rest.is_empty())?;
    let files = |part| std::fs::read_dir(data.join(part)).map(Iterator::count);
    println!("{} files of history, {} of the index", files("history")?, files("index")?);

    let (options, started) = (Options::new(data.into(), Digest::ZERO, PeerId(0)), Instant::now());
    let (notify, replies) = std::sync::mpsc::channel();
    let mut store = Store::open(&options, move |reply| drop(notify.send(reply)))?.0;
    let start = started.elapsed();
    let mut read = |op| {
        store.submit(op);
        let reply = replies.recv();
        assert!(matches!(reply, Ok(Ok(DiskReply::History { commits, .. })) if !commits.is_empty()));
    };
    let spread = |number: u64| 1 + number * 7919 % commits;
    let search = median(101, |number| {
        let mention = Mention::Order(order(spread(number)));
        read(DiskOp::ReadMentions { token: 0, mention, from: 1, bytes: !0 })
    });
    let statement = median(5, |number| {
        let heights = (200 * number..200 * number + 200).map(spread);
        heights.for_each(|from| read(DiskOp::ReadHistory { token: 0, from, commits: 1, bytes: 0 }))
    });
    println!(
        "a start: {start:.1?}; a search: {search:.1?}; 200 commits of a statement: {statement:.1?}"
    );
    store.close();
    Ok(())
}
