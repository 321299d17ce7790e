//! Each decoder of outside bytes, with valid samples for it and the code that would use its result.

use crate::forge::{Power, sign_again};
use crate::{Net, Wire, limit, order, story};
use harbourline_client::statement::{self, AssetStatement, Statement};
use harbourline_client::{
    Certified, CheckedFile, Event, Export, Form, Options, Outcome, Reply, SavedCertificate, Trader,
};
use harbourline_market::{Exchange, Origin};
use harbourline_pack::{quickly, tightly, unpack};
use harbourline_peer::{Peer, Tuning};
use harbourline_store::{History, HistoryReader, MemoryDisk, Store};
use harbourline_types::io::{self, DiskOp, Effect, Recovered, SavedCheckpoint};
use harbourline_types::question::Question;
use harbourline_types::{
    AT_ONCE, ActionId, Bytes, CertifiedCommit, ClientMessage, Credentials, Digest, Envelope,
    Extract, Fetch, FillCertificate, FillId, Genesis, GroupId, Machine, Message, Opening, PeerId,
    Query, Reading, Reason, Record, Scope, Select, Side, Step, StoredCommit, Tag, TimeInForce,
    Verifier, codec, fixture,
};

use std::{cell::RefCell, fs, path::Path, rc::Rc};

const GROUP: GroupId = GroupId(0);
const OWNER: PeerId = PeerId(0);
const BROKERS: [PeerId; 2] = [PeerId(1), PeerId(4)];
/// A member, a gateway and a stranger, each as the sender to [`OWNER`].
const SENDERS: [PeerId; 3] = [PeerId(1), PeerId(4), PeerId(8)];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    /// From one of three senders.
    PeerFrame(usize),
    ClientFrame,
    BrokerFrame,
    Extract,
    FillCertificate,
    SavedCertificate,
    Statement,
    Export,
    Genesis,
    Opening,
    Commit,
    Snapshot,
    /// What the format before exports.
    Rows,
    /// A log and a checkpoint whose checksums held.
    Recovered,
    /// A data directory's files, by name.
    Files,
    Record,
    Pack,
}

impl Target {
    pub const ALL: [Target; 19] = {
        use Target::*;
        [
            PeerFrame(0),
            PeerFrame(1),
            PeerFrame(2),
            ClientFrame,
            BrokerFrame,
            Extract,
            FillCertificate,
            SavedCertificate,
            Statement,
            Export,
            Genesis,
            Opening,
            Commit,
            Snapshot,
            Rows,
            Recovered,
            Files,
            Record,
            Pack,
        ]
    };

    fn wire(self) -> Option<Wire> {
        match self {
            Target::PeerFrame(sender) => Some(Wire::Peers { from: SENDERS[sender], to: OWNER }),
            Target::ClientFrame => Some(Wire::ToBroker(BROKERS[0])),
            Target::BrokerFrame => Some(Wire::FromBroker(BROKERS[0])),
            _ => None,
        }
    }
}

/// A network that has traded, and the valid samples that it left.
pub struct Rig {
    pub net: Net,
    pub samples: Vec<(Target, Vec<u8>)>,
}

type Disk = (Vec<(u64, Vec<Bytes>)>, Option<(u64, Bytes, Vec<Bytes>)>);

impl Default for Rig {
    fn default() -> Rig {
        let mut tuning = Tuning::default();
        tuning.ordering.checkpoint_bytes = 8 << 10;
        // So that there are words among the samples.
        tuning.links.far_us = 0;
        let mut rig = Rig { net: Net::new(3, &BROKERS, &tuning), samples: Vec::new() };
        rig.sample_frames();
        rig.sample_passes();
        rig.sample_answers();
        rig.sample_statement();
        rig.sample_export();
        rig.sample_disk();
        rig.sample_rows();
        rig.sample_records();
        rig.sample_packs();
        rig.samples.push((Target::Genesis, rig.net.genesis.to_json().into()));
        rig.samples.push((Target::Opening, codec::encode(&*rig.net.opening)));
        rig
    }
}

impl Rig {
    fn sample_packs(&mut self) {
        for commits in Vec::from_iter(self.net.disks[0].history.values().cloned()).chunks(8) {
            let packs = [quickly(commits), tightly(commits, self.net.genesis.id())];
            self.samples.extend(packs.map(|pack| (Target::Pack, codec::encode(&pack))));
        }
    }

    /// Those of the history, with the fields that a test network or a calm story leaves out.
    fn sample_records(&mut self) {
        let stored = self.net.disks[0].history.values();
        let commits = stored.filter_map(|bytes| codec::decode::<StoredCommit>(bytes).ok());
        for bytes in commits.flat_map(|commit| commit.records) {
            let Ok(mut record) = codec::decode::<Record>(&bytes) else { continue };
            match &mut record {
                Record::Filled(filled) => filled.terms.salt = Some(Tag([1; 16])),
                Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) => {
                    std::sync::Arc::make_mut(open).salt = Some(Tag([1; 16]));
                }
                Record::Completed(completed) => completed.reason = Some(Reason::FillAborted),
                Record::Stopped { under_way, .. } => {
                    under_way.push(FillId { home: GROUP, sequence: 1 })
                }
                _ => {}
            }
            self.samples.push((Target::Record, codec::encode(&record)));
        }
    }

    /// A fetch under each kind of pass that names more than a hash.
    fn sample_passes(&mut self) {
        let (trader, group) = (Trader::new(fixture::trader_key(0)), GROUP);
        let (account, secret, hash) = (trader.account(), Tag([1; 16]), Digest::of(&[1; 16]));
        let order = ActionId { admit_by: 1, group, tag: secret };
        let questions = [
            Question::Read { groups: vec![group], query: hash },
            Question::Page { group, account, height: 1, commits: 9 },
            Question::Stream { group, account, after: 1 },
            Question::Commit { group, height: 1 },
            Question::Order { order, claimant: Some(order) },
        ];
        let lasting = Scope::AnySince(hash, [(group, 1)].into_iter().collect());
        for scope in questions.map(|it| Scope::Only(hash, it)).into_iter().chain([lasting]) {
            let to = (BROKERS[0], self.net.now().wall + 60_000);
            let pass = Some(trader.pass_for(self.net.genesis.id(), to, secret, |_| scope));
            let fetch = Fetch { group, height: 1, select: Select::Account { account, commits: 9 } };
            let credentials = Credentials { pass, ..Credentials::default() }.into();
            let frame = vec![ClientMessage::FetchAs { token: 1, fetch, credentials }];
            self.samples.push((Target::ClientFrame, codec::encode(&frame)));
        }
    }

    fn sample_frames(&mut self) {
        let frames = Rc::new(RefCell::new(Vec::new()));
        let seen = frames.clone();
        let record = move |wire, frame: Bytes| {
            let target = match wire {
                Wire::Peers { from, .. } => Target::PeerFrame(from.group().index()),
                Wire::ToBroker(_) => Target::ClientFrame,
                Wire::FromBroker(_) => Target::BrokerFrame,
            };
            seen.borrow_mut().push((target, frame.to_vec()));
            vec![frame]
        };
        let plain = std::mem::replace(&mut self.net.tap, Box::new(record));
        story(&mut self.net);
        self.net.tap = plain;
        self.samples.extend(frames.take());
    }

    fn sample_answers(&mut self) {
        for (_, event) in &self.net.events {
            let Event::Outcome { outcome: Outcome::Answered(answer), .. } = event else { continue };
            let extracts = answer.evidence.extracts().iter();
            self.samples.extend(extracts.map(|e| (Target::Extract, codec::encode(e.extract()))));
            let fills = answer.fills.iter().map(|fill| codec::encode(&fill.certificate()));
            self.samples.extend(fills.map(|bytes| (Target::FillCertificate, bytes)));
            let saved = SavedCertificate::of(&self.net.genesis, answer).to_json();
            self.samples.push((Target::SavedCertificate, saved.into()));
        }
    }

    fn sample_export(&mut self) -> Option<()> {
        let (net, mut evidence) = (&mut self.net, Vec::new());
        let balances =
            Query::Balances((0..16).map(|it| fixture::trader_key(it).public()).collect());
        let mut last = 0;
        for query in [balances, Query::Watermark(None)] {
            let read = net.client.read(net.now(), GROUP, query, Options::default()).ok()?;
            let Ok(Reply::Reading(_, proof)) = net.reply(read)? else { return None };
            last = proof.header().height;
        }
        for height in 1..=last {
            let fetch = Fetch { group: GROUP, height, select: Select::Commits(1) };
            let fetch = net.client.fetch(net.now(), fetch, Options::default()).ok()?;
            let Ok(Reply::Commits(commits)) = net.reply(fetch)? else { return None };
            evidence.extend(commits);
        }
        let (export, mut csv) = (Export::of(&net.genesis, 0, evidence)?, Vec::new());
        CheckedFile::export(export).write(&net.genesis, &mut csv).ok()?;
        self.samples.push((Target::Export, csv));
        Some(())
    }

    fn sample_statement(&mut self) -> Option<()> {
        let (net, account) = (&mut self.net, fixture::trader_key(0).public());
        let query = Query::Balances(vec![account]);
        let read = net.client.read(net.now(), GROUP, query, Options::default()).ok()?;
        let Ok(Reply::Reading(Reading::Balances(found), proof)) = net.reply(read)? else {
            return None;
        };
        let select = Select::Account { account, commits: 64 };
        let fetch = Fetch { group: GROUP, height: found[0].height, select };
        let fetch = net.client.fetch(net.now(), fetch, Options::default()).ok()?;
        let Ok(Reply::Account(mut commits)) = net.reply(fetch)? else { return None };
        commits.reverse();
        let closing = Certified { value: found[0], proof };
        let assets = vec![AssetStatement {
            earlier: Vec::new(),
            asset: GROUP,
            commits,
            closing,
            is_pruned: false,
            is_away: false,
        }];
        let mut csv = Vec::new();
        Statement { account, assets }.write_csv(&net.genesis, &mut csv).ok()?;
        self.samples.push((Target::Statement, csv));
        Some(())
    }

    fn sample_disk(&mut self) {
        let disk = &self.net.disks[OWNER.index()];
        self.samples.extend(disk.history.values().map(|commit| (Target::Commit, commit.to_vec())));
        let (checkpoint, log) = (disk.recover().checkpoint, Vec::from_iter(disk.segments.clone()));
        let SavedCheckpoint { id, manifest, chunks, .. } =
            checkpoint.expect("the story is long enough");
        self.samples.push((Target::Snapshot, codec::encode(&chunks)));
        let whole: Disk = (log.clone(), Some((id, manifest.clone(), chunks.clone())));
        self.samples.push((Target::Recovered, codec::encode(&whole)));

        let directory = tempfile::tempdir().expect("a temporary directory");
        let (mut store, _) = open_store(directory.path()).expect("a new store");
        let entries = log.into_iter().flat_map(|(_, entries)| entries).take(6);
        entries.for_each(|entry| {
            [DiskOp::Append(entry), DiskOp::Sync(0)].into_iter().for_each(|op| store.submit(op))
        });
        for (&height, commit) in disk.history.iter().take(4) {
            store.submit(DiskOp::AppendHistory { height, commit: commit.clone() });
        }
        store.submit(DiskOp::SaveCheckpoint(SavedCheckpoint { id, manifest, chunks, log_from: 0 }));
        store.close();
        self.samples.push((Target::Files, codec::encode(&files(directory.path(), ""))));
    }

    /// Those of a ledger whose partners fall silent while fills are under way.
    fn sample_rows(&mut self) {
        let mut net = Net::new(3, &BROKERS, &Tuning::default());
        story(&mut net);
        let orders =
            [(0, Side::Sell, 9), (0, Side::Buy, 10), (1, Side::Buy, 10), (1, Side::Sell, 9)];
        for (trader, (market, side, price)) in (0..).zip(orders).cycle().take(48) {
            let action = order(limit(market, side, price, 1), TimeInForce::Gtc);
            net.submit(trader, action, Options::default());
            net.run(1);
        }
        net.silent.extend(net.genesis.peers().filter(|peer| peer.group() != GROUP));
        net.peers.iter_mut().for_each(|peer| peer.stage_upgrade(Some(AT_ONCE)));
        assert!(net.run_until(20_000, |net| !net.disks[OWNER.index()].export.is_empty()));
        self.samples.push((Target::Rows, net.disks[OWNER.index()].export.concat()));
    }

    /// Feeds `bytes` to `target`, and says whether they were taken for valid.
    pub fn feed(&mut self, target: Target, bytes: &[u8]) -> bool {
        if let Some(wire) = target.wire() {
            let frame = sign_again(self.net.genesis.id(), Power::Quorum, wire, bytes);
            self.net.inject(wire, frame.into());
            self.net.run(2);
            return true;
        }
        self.decode(target, bytes).is_some()
    }

    fn decode(&self, target: Target, bytes: &[u8]) -> Option<()> {
        let genesis = &self.net.genesis;
        let (text, mut verifier) = (str::from_utf8(bytes).ok(), Verifier::new(genesis.clone()));
        match target {
            Target::PeerFrame(_) | Target::ClientFrame | Target::BrokerFrame => None,
            Target::Extract => {
                let extract: Extract = codec::decode(bytes).ok()?;
                let indices: Vec<_> =
                    extract.decoded().map(|(at, _)| at.index).step_by(2).collect();
                extract.part(&extract.tree()?, &indices);
                verifier.verify(extract).ok().map(drop)
            }
            Target::FillCertificate => {
                codec::decode::<FillCertificate>(bytes).ok()?.verify(&mut verifier).ok()
            }
            Target::SavedCertificate => {
                SavedCertificate::from_json(text?).ok()?.verify(genesis).ok().map(drop)
            }
            Target::Statement => statement::verify(genesis, bytes).ok().map(drop),
            Target::Export => CheckedFile::read(genesis, Form::Export, text?).ok().map(drop),
            Target::Genesis => {
                let genesis = Genesis::from_json(text?).ok()?;
                assert!(genesis.peers().all(|peer| genesis.member(peer).is_some()));
                Some(())
            }
            Target::Opening => {
                // A founder's own file is as hostile as it likes, and still has the right hash.
                let opening: Opening = codec::decode(bytes).ok()?;
                let mut file = harbourline_types::GenesisFile::clone(genesis);
                file.opening = opening.digest();
                let opening = Opening::from_bytes(bytes, &Genesis::new(file).ok()?).ok()?;
                Exchange::new(&Origin { opening: opening.into(), ..self.origin() }).counts();
                Some(())
            }
            Target::Commit => {
                let commit = CertifiedCommit::from(codec::decode::<StoredCommit>(bytes).ok()?);
                let mut records = commit.stored.records.iter();
                let is_whole = records.all(|record| codec::decode::<Record>(record).is_ok());
                (is_whole && commit.tree.root() == commit.stored.header.header.root).then_some(())
            }
            Target::Pack => {
                let pack = codec::decode::<io::Pack>(bytes).ok();
                unpack(&pack.filter(|pack| pack.plain_length < 1 << 20)?).map(drop)
            }
            Target::Record => {
                let record: Record = codec::decode(bytes).ok()?;
                let again: Record = codec::decode(&codec::encode(&record)).expect("it encodes");
                assert_eq!(again, record);
                Some(())
            }
            Target::Snapshot => {
                let chunks: Vec<Bytes> = codec::decode(bytes).ok()?;
                Exchange::restore(&self.origin(), &chunks).ok()?.snapshot().for_each(drop);
                Some(())
            }
            Target::Rows => {
                let ledger = Exchange::restore(&self.origin(), &[bytes.to_vec().into()]).ok()?;
                ledger.snapshot().for_each(drop);
                Some(())
            }
            Target::Recovered => self.restart(codec::decode(bytes).ok()?),
            Target::Files => reopen(codec::decode(bytes).ok()?),
        }
    }

    fn origin(&self) -> Origin {
        Origin {
            genesis: self.net.genesis.clone(),
            opening: self.net.opening.clone(),
            group: GROUP,
        }
    }

    fn restart(&self, (log, checkpoint): Disk) -> Option<()> {
        let (mut disk, now) = (MemoryDisk::default(), self.net.now());
        disk.segments.extend(log);
        if let Some((id, manifest, chunks)) = checkpoint {
            disk.apply(DiskOp::SaveCheckpoint(SavedCheckpoint {
                id,
                manifest,
                chunks,
                log_from: 0,
            }));
        }
        let setup = self.net.setup(OWNER, &Tuning::default());
        let mut peer = Peer::open(setup, disk.recover(), now).ok()?;
        for _ in 0..disk.segments.len() + 3 {
            let mut effects = Vec::new();
            peer.poll(now, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Disk(op) => disk
                        .apply(op)
                        .into_iter()
                        .for_each(|reply| peer.handle(now, io::Event::Disk(reply))),
                    Effect::Halt(_) => return None,
                    _ => {}
                }
            }
        }
        Some(())
    }
}

fn open_store(directory: &Path) -> Option<(Store, Recovered)> {
    let options = harbourline_store::Options::new(directory.into(), Digest::ZERO, OWNER);
    Store::open(&options, drop).ok()
}

/// Every file under `folder`, without the zeros that a log is padded with.
fn files(root: &Path, folder: &str) -> Vec<(String, Bytes)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(root.join(folder)).expect("a folder").flatten() {
        let name = format!("{folder}{}", entry.file_name().display());
        match fs::read(entry.path()) {
            Ok(mut bytes) => {
                bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |at| at + 64));
                found.push((name, bytes.into()));
            }
            Err(_) => found.extend(files(root, &format!("{name}/"))),
        }
    }
    found.sort();
    found
}

fn reopen(files: Vec<(String, Bytes)>) -> Option<()> {
    let directory = tempfile::tempdir().ok()?;
    for (name, bytes) in files.iter().take(20) {
        // A mutated name must not lead out of the directory.
        let mut parts = Path::new(name).components();
        parts.all(|part| matches!(part, std::path::Component::Normal(_))).then_some(())?;
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent()?).and_then(|()| fs::write(&path, bytes)).ok()?;
    }
    if let Ok(reader) = HistoryReader::open(directory.path()) {
        reader.for_each(drop);
    }
    open_store(directory.path())?.0.close();
    History::open(directory.path(), None).ok()?.lookup().read(1, 9, 1 << 20).pop().map(drop)
}
