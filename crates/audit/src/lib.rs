//! Checks the exchange's promises from the genesis file and signed records alone. It shares no
//! ledger or matching code with the peers, so as not to share their mistakes.
//!
//! [`summarise`] replays one group's history and checks all that the group alone answers for.
//! [`combine`] holds the groups' summaries against each other. The first step can run wherever a
//! group's history is; [`audit`] runs both in one place.

mod admissions;
mod book;
mod chain;
mod combine;
mod command;
mod disk;
mod pairing;
mod remote;
mod replay;
mod report;
mod sides;
mod summary;
mod violation;
mod votes;

pub use chain::{Commits, History};
pub use combine::{Scope, combine};
pub use command::{Args, audit_dir, run};
pub use disk::{DiskHistory, Network};
pub use report::{GroupReport, Hold, Report, Totals};
pub use summary::{GroupSummary, Witness};
pub use violation::{Promise, Violation};

use harbourline_types::GroupId;
use rayon::prelude::*;

type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::RandomState>;
type Set<K> = hashbrown::HashSet<K, foldhash::fast::RandomState>;

/// Verifies and replays `group`'s history, up to its first gap or broken promise.
pub fn summarise(network: &Network, group: GroupId, history: &impl History) -> GroupSummary {
    let mut reader = chain::Reader::new(network.genesis.clone(), group, history.copies(group));
    let mut replay = replay::Replay::new(network, group);
    let mut batch = reader.next_batch();
    while !batch.is_empty() {
        // Signatures are checked one batch ahead of the replay.
        let apply = || batch.into_iter().try_for_each(|commit| replay.apply(commit));
        match rayon::join(apply, || reader.next_batch()) {
            (Ok(()), next) => batch = next,
            (Err(violation), _) => return replay.finish(Some(chain::Stop::Broken(violation))),
        }
    }
    replay.finish(reader.into_stop())
}

/// Audits every group in `scope`, and the headers that clients verified. The genesis learns of
/// each newcomer that a history shows.
pub fn audit(
    network: &Network,
    history: &impl History,
    witnesses: &[Witness],
    scope: &Scope,
) -> Report {
    let mut summaries = Vec::<GroupSummary>::new();
    loop {
        let is_due = |group: &GroupId| {
            scope.covers(*group) && summaries.iter().all(|it| it.report.group != *group)
        };
        let groups: Vec<_> = network.genesis.groups().filter(is_due).collect();
        if groups.is_empty() {
            return combine(&network.genesis, summaries, witnesses, scope);
        }
        summaries
            .par_extend(groups.into_par_iter().map(|group| summarise(network, group, history)));
        for (_, newcomer) in summaries.iter().flat_map(|it| &it.evidence.joined) {
            network.genesis.learn_newcomer(newcomer);
        }
    }
}
