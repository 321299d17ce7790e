//! What the kernel says of this process's threads.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// The totals of the threads that have one name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Thread {
    pub ran_us: u64,
    /// Ready to run, with no core free.
    pub waited_us: u64,
    /// Times that it was given a core.
    pub runs: u64,
}

fn read(task: &Path, is_main: bool) -> Option<(String, [u64; 3])> {
    let name = if is_main { "loop".into() } else { fs::read_to_string(task.join("comm")).ok()? };
    let text = fs::read_to_string(task.join("schedstat")).ok()?;
    let numbers: Vec<u64> = text.split_whitespace().flat_map(str::parse).collect();
    Some((name.trim().into(), *numbers.first_chunk()?))
}

/// The living threads by name. It is empty where the kernel does not tell.
pub fn all() -> BTreeMap<String, Thread> {
    let (mut all, main) = (BTreeMap::<_, Thread>::new(), std::process::id().to_string());
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for (name, [ran_ns, waited_ns, runs]) in
        tasks.filter_map(|task| read(&task.path(), task.file_name() == *main))
    {
        let sum = all.entry(name).or_default();
        sum.ran_us += ran_ns / 1000;
        sum.waited_us += waited_ns / 1000;
        sum.runs += runs;
    }
    all
}
