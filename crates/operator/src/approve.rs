//! `harbourline member approve`, `withdraw` and `approvals`: one operator's part in a replacement.

use crate::descriptor::Descriptor;
use crate::network::Network;
use crate::{check, files, remote};
use anyhow::{Context, Result, bail, ensure};
use harbourline_console::eprintln;
use harbourline_link::keyfile;
use harbourline_node::{Config, admin, parse_seat, seat_name};
use harbourline_peer::Status;
use harbourline_types::{
    Candidate, Candidates, ClientMessage, Consent, Member, PeerId, QUORUM, Seat, SecretKey, limits,
};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a peer has to answer, and the group to act.
pub const TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
pub const GAP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Own {
    /// The config file of your own running peer in that group
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Own {
    pub(crate) fn open(&self) -> Result<OwnPeer> {
        OwnPeer::open(&self.config)
    }
}

#[derive(clap::Args)]
pub struct ForSeat {
    /// The seat that changes hands, such as BTC/2
    #[arg(long)]
    seat: String,
    #[command(flatten)]
    own: Own,
}

#[derive(clap::Args)]
pub struct Args {
    /// The new member's member.json
    descriptor: PathBuf,
    #[command(flatten)]
    target: ForSeat,
    /// Go on though a member that stays is down or has lied, and the ledger is large. The group then stops until the new member has caught up
    #[arg(long)]
    allow_pause: bool,
}

pub fn approve(Args { descriptor, target, allow_pause }: Args) -> Result<String> {
    let (mut own, descriptor) =
        (OwnPeer::reach(&target.own.config)?, Descriptor::load(&descriptor)?);
    let (seat, member) = (own.fellow(&target.seat)?, descriptor.member());
    let (name, asset) = (own.name(seat.seat()), &descriptor.asset);
    let group = own.network.genesis.find_asset(asset)?.0;
    ensure!(group == seat.group(), "the descriptor is for {asset}, not {name}");
    let is_seated = |own: &OwnPeer| *own.network.member(seat) == member;
    if own.network.member(seat).key == member.key && !is_seated(&own) {
        own.follow_move(seat, &member)?;
    }
    own.check_works()?;
    while !is_seated(&own) {
        own.check_candidate(seat, &member)?;
        let absence = own.probe(seat, &member).err();
        // A new key can fetch the state only once it has the seat, and a large one may take any time.
        let may_count =
            allow_pause || own.status.state_is_small || own.network.member(seat).key == member.key;
        own.consent(seat.seat(), Some(&member), absence.is_none() && may_count)?;
        let approvals = |own: &OwnPeer| own.candidate(seat.seat()).map(|c| c.approved_by.len());
        own.wait_until(|own| is_seated(own) || approvals(own) < Some(QUORUM))?;
        match approvals(&own).filter(|_| !is_seated(&own)) {
            Some(QUORUM..) if own.is_unheard => bail!(
                "the group has not handed {name} over, since no more than half of the other groups know \
                 your group's last handover. Another one now could let retired keys deceive a \
                 newcomer. The approvals stand, and take effect once it is in touch with them"
            ),
            Some(QUORUM..) if let Some(seconds) = own.gap_left(seat.seat(), &member) => {
                if own.lacks_another_than(seat) {
                    // The group counts on the new peer only if it has just been seen.
                    eprintln!(
                        "Another seat has just got a new key, and a member that stays is down or has \
                         lied. So this command approves again in {seconds} s; leave it running."
                    );
                    std::thread::sleep(Duration::from_secs(seconds));
                    own.ask(Vec::new())?;
                    let stands = is_seated(&own)
                        || own.candidate(seat.seat()).is_some_and(|it| it.member == member);
                    ensure!(
                        stands,
                        "this approval of {name} has been withdrawn or voided meanwhile"
                    );
                    continue;
                }
                return Ok(format!(
                    "Approved {} for {name}. Another seat has just got a new key, so it takes effect in \
                     {seconds} s, once every client must have heard of that. The approvals stand.",
                    member.firm
                ));
            }
            Some(QUORUM..) if absence.is_none() && !may_count => bail!(
                "the group has not handed {name} over, since one of the other members is not running \
                 or has lied. The group would stop until the new member has caught up. The approvals stand, \
                 and take effect once that one is back. Or replace it first, or approve again with --allow-pause"
            ),
            Some(QUORUM..) => bail!(no_quorum(&name, &member, absence)),
            Some(count) => {
                return Ok(format!(
                    "Approved {} for {name}, which makes {count}. It takes effect once {QUORUM} members have approved.",
                    member.firm
                ));
            }
            None => ensure!(is_seated(&own), "another change has voided this approval of {name}"),
        }
    }
    Ok(format!("{} holds {name} from epoch {}.", member.firm, own.network.roster.epoch(group)))
}

fn no_quorum(name: &str, member: &Member, absence: Option<anyhow::Error>) -> String {
    let why = absence.map(|error| format!(" The new peer at {}: {error:#}.", member.address));
    format!(
        "the group has not handed {name} over, since fewer than {QUORUM} of its members would then \
         be running, not counting a proven liar.{} The approvals stand. Start the missing peers and approve again, or use `member withdraw`",
        why.unwrap_or_default()
    )
}

pub fn withdraw(ForSeat { seat, own }: ForSeat) -> Result<String> {
    let mut own = OwnPeer::open(&own.config)?;
    let (seat, me) = (own.fellow(&seat)?, own.name(own.id.seat()));
    let (name, holder) = (own.name(seat.seat()), own.network.member(seat).clone());
    let before = own.candidate(seat.seat()).map(|candidate| candidate.member.firm.clone());
    // Even with nothing to withdraw, this voids an approval that is still on its way.
    own.consent(seat.seat(), None, false)?;
    ensure!(*own.network.member(seat) == holder, "too late: {name} has changed hands");
    Ok(match before {
        Some(firm) => format!("Withdrew {me}'s approval of {firm} for {name}."),
        None => format!("{me} has approved nobody for {name}."),
    })
}

pub fn list(Own { config }: Own) -> Result<String> {
    let own = OwnPeer::open(&config)?;
    let line = |Candidate { seat, member, approved_by, is_chosen }: &Candidate| {
        let by: Vec<_> = approved_by.iter().map(|by| own.name(*by)).collect();
        let state = match (is_chosen, QUORUM.saturating_sub(by.len())) {
            (true, _) => "being handed over".to_owned(),
            (_, 0) if own.is_unheard => {
                "waits until over half of the other groups know the last handover".to_owned()
            }
            (_, 0) if let Some(seconds) = own.gap_left(*seat, member) => {
                format!("waits {seconds} s more, since another seat has just got a new key")
            }
            (_, 0) => format!("waits until {QUORUM} of the next members are running"),
            (_, more) => format!("needs {more} more"),
        };
        let (Member { firm, key, address }, by) = (member, by.join(", "));
        format!("{}: {firm} at {address}, key {key}; approved by {by}; {state}", own.name(*seat))
    };
    let lines: Vec<_> = own.candidates.all.iter().map(line).collect();
    Ok(if lines.is_empty() { "No approvals stand.".to_owned() } else { files::plain_text(&lines) })
}

/// The operator's peer, and what it last said.
pub struct OwnPeer {
    pub network: Network,
    pub id: PeerId,
    pub key: SecretKey,
    pub status: Status,
    pub address: String,
    data_dir: PathBuf,
    candidates: Candidates,
    candidates_wait_ms: Vec<u64>,
    is_unheard: bool,
}

impl OwnPeer {
    fn open(config: &Path) -> Result<OwnPeer> {
        let own = OwnPeer::reach(config)?;
        own.check_works()?;
        Ok(own)
    }

    fn reach(config: &Path) -> Result<OwnPeer> {
        let config = Config::load(config)?;
        let (network, key) = (Network::load(&config)?, keyfile::load(&config.key)?);
        let id = config.find_seat(&network.genesis, key.public())?;
        let mut address = config.listen_address(&network.genesis, key.public())?;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let (address, candidates) = (address.to_string(), Candidates::default());
        let (candidates_wait_ms, is_unheard, status) = Default::default();
        let mut own = OwnPeer {
            network,
            id,
            key,
            address,
            data_dir: config.data_dir,
            candidates,
            candidates_wait_ms,
            is_unheard,
            status,
        };
        own.ask(Vec::new())?;
        Ok(own)
    }

    /// It need not be ready. It may be waiting for the history of the very member that is to go.
    fn check_works(&self) -> Result<()> {
        ensure!(
            self.status.working || !self.is_seated(),
            "your peer is catching up; try again later"
        );
        Ok(())
    }

    /// Tells the peer where `seat` has moved, since the group may need that link to approve anything.
    fn follow_move(&mut self, seat: PeerId, moved: &Member) -> Result<()> {
        if !self.status.linked.contains(&seat.seat().0) && seat != self.id {
            if let Err(error) = admin::seek(&self.data_dir, seat, moved.clone()) {
                eprintln!("warning: your peer was not told the new address: {error:#}");
            }
            return self.wait_until(|own| own.status.working);
        }
        let has_moved = |other: &PeerId| {
            self.status.linked.contains(&other.seat().0)
                && self.network.ask(&self.network.member(*other).address, PROBE_TIMEOUT).is_err()
        };
        let seats = Seat::ALL.into_iter().map(|it| PeerId::new(seat.group(), it));
        let mut others = seats.filter(|it| *it != seat && *it != self.id);
        let Some(other) = others.find(has_moved) else { return Ok(()) };
        let report = self.network.ask(&moved.address, PROBE_TIMEOUT);
        ensure!(
            !report.is_ok_and(|it| !it.status.linked.contains(&other.seat().0)),
            "{} and {} have both moved, and must approve each other first, so that their peers meet",
            self.name(seat.seat()),
            self.name(other.seat())
        );
        Ok(())
    }

    /// Sends `messages`, and learns the peer's status.
    pub fn ask(&mut self, messages: Vec<ClientMessage>) -> Result<()> {
        let report =
            remote::ask_own(&self.network.genesis, (&self.address, &self.key), messages, TIMEOUT)
                .with_context(|| format!("asking your peer at {}", self.address))?;
        ensure!(report.key == Some(self.key.public()), "another peer is at {}", self.address);
        for newcomer in &report.status.admissions.joined {
            self.network.genesis.learn_newcomer(newcomer);
        }
        self.network.learn(&report.lineages);
        self.network.remember();
        self.status = report.status;
        for listing in &self.status.listings {
            self.network.genesis.learn_listing(self.id.group(), *listing);
        }
        // The peer's ledger may be a step ahead of the handovers that it shows, or behind.
        if self.status.epoch == self.network.roster.epoch(self.id.group()) {
            self.candidates = self.status.candidates.clone();
            self.candidates_wait_ms = self.status.candidates_wait_ms.clone();
            self.is_unheard = self.status.handover_is_unheard;
        }
        Ok(())
    }

    /// The seconds for which `member` must still wait, since another seat got a new key (T5).
    fn gap_left(&self, seat: Seat, member: &Member) -> Option<u64> {
        let mut waits = self.candidates.all.iter().zip(&self.candidates_wait_ms);
        let (_, ms) = waits.find(|(it, _)| (it.seat, &it.member) == (seat, member))?;
        (*ms > 0).then(|| ms.div_ceil(1000))
    }

    pub fn is_seated(&self) -> bool {
        self.network.member(self.id).key == self.key.public()
    }

    pub fn name(&self, seat: Seat) -> String {
        seat_name(&self.network.genesis, PeerId::new(self.id.group(), seat))
    }

    fn fellow(&self, name: &str) -> Result<PeerId> {
        let (seat, own) = (parse_seat(&self.network.genesis, name)?, self.name(self.id.seat()));
        ensure!(seat.group() == self.id.group(), "{own} is not in the group of {name}");
        Ok(seat)
    }

    /// Whom this operator has approved for `seat`.
    fn candidate(&self, seat: Seat) -> Option<&Candidate> {
        let is_ours = |c: &&Candidate| c.seat == seat && c.approved_by.contains(&self.id.seat());
        self.candidates.all.iter().find(is_ours)
    }

    fn check_candidate(&self, seat: PeerId, member: &Member) -> Result<()> {
        let (genesis, group) = (&self.network.genesis, seat.group());
        let holds =
            |other: &PeerId| *other != seat && self.network.member(*other).key == member.key;
        if let Some(other) = genesis.peers().find(holds) {
            bail!("that key already holds {}", seat_name(genesis, other));
        }
        let founded =
            |other: &PeerId| genesis.member(*other).is_some_and(|it| it.key == member.key);
        if let Some(other) = genesis.peers().filter(|other| *other != seat).find(founded) {
            let name = seat_name(genesis, other);
            bail!("that key founded {name}, and its peer starts in no other seat; use a new key");
        }
        let epoch = self.network.roster.epoch(group) as usize;
        ensure!(epoch < limits::MAX_EPOCHS, "the group has used all its epochs");
        let mut after = Seat::ALL.map(|each| self.network.member(PeerId::new(group, each)).clone());
        after[seat.seat().index()] = member.clone();
        let warnings = check::shared_seats(&genesis[group].symbol, &after);
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(())
    }

    /// Whether `member`'s peer runs at its address, set up for `seat`, and could sign with two others.
    fn probe(&self, seat: PeerId, member: &Member) -> Result<()> {
        let status = Network::status_of(member, self.network.ask(&member.address, PROBE_TIMEOUT)?)?;
        let named = seat_name(&self.network.genesis, PeerId(status.peer));
        ensure!(status.peer == seat.0, "it is set up for {named}");
        let [its, ours] = [&status, &self.status].map(|it| it.versions.rules);
        ensure!(its == ours, "it runs format {its}, and the group format {ours}");
        ensure!(
            !status.has_lost_data,
            "its data directory is a copy or is damaged, so it would sign nothing while any member \
             is down. Start a new key on an empty one"
        );
        Ok(())
    }

    /// Whether a member other than that of `seat` is down, or has lied.
    fn lacks_another_than(&self, seat: PeerId) -> bool {
        let mut others =
            Seat::ALL.into_iter().map(|it| PeerId::new(seat.group(), it)).filter(|it| *it != seat);
        others.any(|it| {
            self.status.liars.contains(&it.seat().0)
                || self.probe(it, self.network.member(it)).is_err()
        })
    }

    /// Returns once the group has ordered this word on `seat`, or the seat has changed hands.
    fn consent(&mut self, seat: Seat, candidate: Option<&Member>, is_running: bool) -> Result<()> {
        let (group, by, deadline) = (self.id.group(), self.id.seat(), Instant::now() + TIMEOUT);
        let holder = |own: &OwnPeer| own.network.member(PeerId::new(group, seat)).clone();
        let (first, before) = (self.candidates.sequences[by.index()], holder(self));
        loop {
            let last = self.candidates.sequences[by.index()];
            let stands = last > first && self.candidate(seat).map(|c| &c.member) == candidate;
            if stands || holder(self) != before {
                return Ok(());
            }
            ensure!(self.is_seated(), "your key no longer holds {}", self.name(by));
            ensure!(
                Instant::now() < deadline,
                "the group has not taken this in yet, and still may; see `member approvals`"
            );
            // A repeat has no second effect, and covers one that was lost.
            let (sequence, candidate) = (last + 1, candidate.cloned());
            let consent = Consent { group, by, sequence, seat, candidate, is_running };
            let signed = consent.sign(self.network.genesis.id(), &self.key);
            self.ask(vec![ClientMessage::Approve(signed)])?;
            std::thread::sleep(GAP);
            self.ask(Vec::new())?;
        }
    }

    /// Returns when `done`, or when the group has had its time.
    pub fn wait_until(&mut self, done: impl Fn(&OwnPeer) -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !done(self) && Instant::now() < deadline {
            std::thread::sleep(GAP);
            self.ask(Vec::new())?;
        }
        Ok(())
    }
}
