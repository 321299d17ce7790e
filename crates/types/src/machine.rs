//! The contract between a group's ordering and its deterministic ledger.

use crate::{
    Account, Envelope, Filled, GroupId, Height, Input, Millis, Passing, Record, RecordRef, Rules,
    Seat, codec::DecodeError,
};
use bytes::Bytes;

/// The records of the commit that is being applied.
#[derive(Debug)]
pub struct Output {
    group: GroupId,
    height: Height,
    time: Millis,
    rules: Rules,
    records: Vec<Record>,
    passing: Passing,
    is_private: bool,
}

impl Output {
    /// `height` is the one that the header will have. A commit without records has no header, and
    /// leaves the height to the next.
    pub fn new(group: GroupId, height: Height, time: Millis) -> Output {
        let (records, passing) = Default::default();
        Output { group, height, time, rules: Rules::NEWEST, records, passing, is_private: false }
    }

    /// The same for a commit under other rules than the newest.
    pub fn under(self, rules: Rules) -> Output {
        Output { rules, ..self }
    }

    /// The rules that hold for this commit (V1).
    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// Group time (G5). It never falls.
    pub fn time(&self) -> Millis {
        self.time
    }

    /// Makes room for so many more records, to spare a large commit the copying as it grows.
    pub fn reserve(&mut self, records: usize) {
        self.records.reserve(records);
    }

    /// Adds a record, and says where it will stand.
    pub fn push(&mut self, record: Record) -> RecordRef {
        let index = self.records.len() as u32;
        self.records.push(record);
        RecordRef { group: self.group, height: self.height, index }
    }

    /// From here on, shares follow the records that name strangers to each other (A8).
    pub fn keep_private(&mut self) {
        self.is_private = true;
    }

    /// Adds a message with any shares of it, and says where it will stand.
    pub fn push_sent(&mut self, envelope: Envelope) -> RecordRef {
        let shares = self.is_private.then(|| envelope.shares(self.records.len() as u32));
        self.push_shared(Record::Sent(envelope), shares)
    }

    /// Adds the record of a fill with any shares of it.
    pub fn push_filled(&mut self, filled: Filled, sole_claimant: Option<Account>) {
        let whole = self.records.len() as u32;
        let shares = self.is_private.then(|| filled.shares(whole, sole_claimant));
        self.push_shared(Record::Filled(filled), shares);
    }

    fn push_shared(&mut self, whole: Record, shares: Option<Vec<Record>>) -> RecordRef {
        let at = self.push(whole);
        self.records.extend(shares.into_iter().flatten());
        at
    }

    /// Adds the answer to a read or to a repeat, which history need not keep (K9).
    pub fn push_passing(&mut self, record: Record) {
        let index = self.push(record).index;
        self.passing.reads.add(index, 1);
    }

    /// Lets history drop the records from the index `first` on, at the group time `until`.
    pub fn pass_from(&mut self, first: usize, until: Millis) {
        self.passing.requests.add(first as u32, (self.records.len() - first) as u32);
        self.passing.until = self.passing.until.max(until);
    }

    /// Adds the record that names the passing ones, if there are any. It comes once in a commit.
    pub fn name_passing(&mut self) {
        if !self.passing.is_empty() {
            let passing = std::mem::take(&mut self.passing);
            self.push(Record::Passing(passing.into()));
        }
    }

    pub fn records(&self) -> &[Record] {
        &self.records
    }

    pub fn into_records(self) -> Vec<Record> {
        self.records
    }
}

/// The records, by index, in which one outcome of a commit differs from another.
pub type Variant = Vec<(usize, Record)>;

/// A group's state. Given the same commits, every member's copy gives the same records and the
/// same snapshots, whether it began at genesis or from a snapshot.
pub trait Machine: Sized + Send + 'static {
    /// What the state starts from and never changes.
    type Origin: Clone + Send + 'static;

    /// The state at genesis.
    fn new(origin: &Self::Origin) -> Self;

    /// Applies one commit: its inputs in order, each with the member that ordered it and with its
    /// signatures already checked, and then the timers that are due. Only a commit with an
    /// [`Input::Approval`] may give a [`Record::Handover`].
    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, output: &mut Output);

    /// The other records that an earlier release may have made of the commit just applied, which
    /// gave these `records` at `height`. The state would be the same. Only old rules have any (V2).
    fn variants(&self, _height: Height, _records: &[Record]) -> Vec<Variant> {
        Vec::new()
    }

    /// The group time at which an empty commit would next do something.
    fn next_timer(&self) -> Option<Millis>;

    /// Whether something waits for no time, but only for one more commit (J9).
    fn awaits_commit(&self) -> bool {
        false
    }

    /// Freezes the state in about a millisecond, whatever its size (K3). The chunks are encoded as
    /// the iterator is run, on another thread. Each is about 1 MiB at most.
    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send>;

    /// The state that gave these chunks.
    fn restore(origin: &Self::Origin, chunks: &[Bytes]) -> Result<Self, DecodeError>;
}
