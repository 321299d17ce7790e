//! Keeps a peer from starting while another runs with its key, as when it is being moved. Both would
//! sign, which is proof of lying (K7).

use crate::Config;
use anyhow::{Result, bail};
use harbourline_link::blocking::Session;
use harbourline_types::{Genesis, PeerId, PublicKey, Seat};
use std::collections::BTreeSet;
use std::net::TcpListener;
use std::ops::Range;
use std::time::{Duration, Instant};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A twin that was seen for this long was no leftover of this peer's last run, and may only be restarting.
const LIVE_AFTER: Duration = Duration::from_secs(1);
/// So it must stay away for this long. Otherwise both would find the seat free at the same moment.
const RESTART_TAKES: Duration = Duration::from_secs(5);

/// Returns once no such peer answers, or is connected to two mates. One that it cannot see yet is left to
/// the mates, who link with one run at a time.
/// A peer that is to be given faults `may_be_twin` of one that only its mates see.
pub fn wait_until_alone(
    config: &Config,
    genesis: &Genesis,
    (id, key): (PeerId, PublicKey),
    may_be_twin: bool,
) -> Result<()> {
    // One that has this very port makes the start fail, and that says more.
    if !config.listen_address(genesis, key).is_ok_and(|it| TcpListener::bind(it).is_ok()) {
        return Ok(());
    }
    let answers = |address: &String| {
        let dialled = config.addresses.get(address).unwrap_or(address);
        Session::open(dialled, genesis.id(), ANSWER_WITHIN).is_ok_and(|it| it.key() == Some(key))
    };
    let mut seen: Option<Range<Instant>> = None;
    loop {
        let Whereabouts { known, told, links } = ask_mates(config, genesis, id, key);
        // If it waited, it would take over whenever that one paused.
        if let Some(address) = told.difference(&known).find(|it| answers(it)) {
            bail!("this member has moved to {address}, and runs there; disable its service here");
        }
        let found = at_once(known, |address| answers(&address).then_some(address));
        let elsewhere = (links >= 2 && !may_be_twin).then(|| "one that its mates see".to_owned());
        let now = Instant::now();
        match (found.into_iter().flatten().next().or(elsewhere), &mut seen) {
            (Some(address), None) => {
                tracing::warn!(
                    address,
                    "a peer with this key runs there; this one starts once it stops"
                );
                seen = Some(now..now);
            }
            (Some(_), Some(seen)) => seen.end = now,
            (None, Some(seen)) if may_be_restarting(seen, now) => {}
            (None, _) => return Ok(()),
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

fn may_be_restarting(seen: &Range<Instant>, now: Instant) -> bool {
    seen.start + LIVE_AFTER <= seen.end && now < seen.end + RESTART_TAKES
}

struct Whereabouts {
    /// Where the key has held the seat, by the roster file and by the mates. A host that it has moved from
    /// hears of that only from them.
    known: BTreeSet<String>,
    told: BTreeSet<String>,
    /// The mates that have a connection to it. One alone may lie.
    links: usize,
}

fn ask_mates(config: &Config, genesis: &Genesis, id: PeerId, key: PublicKey) -> Whereabouts {
    let known = crate::roster::load(config, genesis).unwrap_or_default();
    let seats = Seat::ALL.into_iter().map(|seat| PeerId::new(id.group(), seat));
    let mates = seats
        .filter(|peer| *peer != id)
        .filter_map(|peer| Some((peer, known.member(genesis, peer)?)));
    let answers = at_once(mates, |(peer, mate)| {
        let (roster, answer) =
            crate::upgrade::roster_by(config, genesis, known.clone(), &mate.address);
        let holder = |peer| roster.member(genesis, peer).map(|it| it.key);
        let is_linked = answer.is_some_and(|(by, status)| {
            let has_link =
                status["linked"].as_array().is_some_and(|it| it.contains(&id.seat().0.into()));
            has_link && by == holder(peer) && holder(id) == Some(key)
        });
        (roster, is_linked)
    });
    let links = answers.iter().filter(|(_, is_linked)| *is_linked).count();
    let told = answers.into_iter().map(|(roster, _)| roster).collect();
    let [known, told] = [vec![known], told].map(|rosters| {
        let handovers = rosters.iter().flat_map(|roster| roster.lineage(id.group()));
        let later = handovers.map(|it| &it.replacement).filter(|it| it.seat == id.seat());
        let holders = genesis.member(id).into_iter().chain(later.map(|it| &it.member));
        holders.filter(|it| it.key == key).map(|it| it.address.clone()).collect()
    });
    Whereabouts { known, told, links }
}

/// Gives each item a thread, since each may take a whole wait.
pub fn at_once<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|it| it.join().expect("dialling does not panic")).collect()
    })
}

#[test]
fn a_twin_that_has_lasted_is_given_time_to_restart_and_a_leftover_is_not() {
    let began = Instant::now();
    let at = |seconds| began + Duration::from_secs(seconds);
    let waits = |(last_seen, now)| may_be_restarting(&(began..at(last_seen)), at(now));
    assert_eq!([(0, 1), (3, 6), (3, 8)].map(waits), [false, true, false]);
}
