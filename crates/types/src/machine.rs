//! The contract between a group's ordering and its deterministic ledger.

use crate::{
    Account, Digest, Envelope, Filled, GroupId, Height, Input, Millis, Passing, Record, RecordRef,
    Records, Seat, Shares, Tag, codec::DecodeError,
};
use bytes::Bytes;

/// The records of the commit that is being applied.
#[derive(Debug)]
pub struct Output {
    group: GroupId,
    height: Height,
    time: Millis,
    records: Records,
    passing: Passing,
}

impl Output {
    /// `height` is the one that the header will have. A commit without records has no header, and
    /// leaves the height to the next.
    pub fn new(group: GroupId, height: Height, time: Millis) -> Output {
        let (records, passing) = Default::default();
        Output { group, height, time, records, passing }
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
        self.records.unsalted.reserve(records);
    }

    /// Adds a record, and says where it will stand.
    pub fn push(&mut self, record: Record) -> RecordRef {
        let index = self.next_index();
        self.records.unsalted.push(record);
        RecordRef { group: self.group, height: self.height, index }
    }

    /// The record at `at`, if this commit has written it.
    pub fn record_mut(&mut self, at: RecordRef) -> Option<&mut Record> {
        let position = at.index / self.records.start_of(1);
        self.records.unsalted.get_mut(position as usize).filter(|_| at.height == self.height)
    }

    /// The index that the next record will have.
    pub fn next_index(&self) -> u32 {
        self.index_of(self.records.len())
    }

    /// The index of the record at this `position` among [`Output::records`].
    pub fn index_of(&self, position: usize) -> u32 {
        self.records.index_of(position)
    }

    /// Has shares follow the records that name strangers to each other (A8), and a salt of `secret`
    /// go before every record (A9). It must come before the first.
    pub fn keep_private(&mut self, secret: Tag) {
        assert!(self.records.is_empty(), "no record has been given its index");
        self.records.secret = Some(secret);
    }

    /// A secret for the next record, where accounts are private. It tells nothing of any other (A10).
    pub fn salt(&self) -> Option<Tag> {
        let hash = Digest::of_value(&("terms", self.records.secret?, self.next_index()));
        hash.0.first_chunk().copied().map(Tag)
    }

    /// Adds a message with any shares of it, and says where it will stand.
    pub fn push_sent(&mut self, envelope: Envelope) -> RecordRef {
        let shares = self.records.secret.map(|_| envelope.shares(self.next_index()));
        self.push_shared(Record::Sent(envelope), shares)
    }

    /// Adds the record of a fill with any shares of it.
    pub fn push_filled(&mut self, filled: Filled, sole_party: Option<Account>) {
        let shares = self.records.secret.map(|_| filled.shares(self.next_index(), sole_party));
        self.push_shared(Record::Filled(filled), shares);
    }

    fn push_shared(&mut self, whole: Record, shares: Option<Vec<Record>>) -> RecordRef {
        let at = self.push(whole);
        self.records.unsalted.extend(shares.into_iter().flatten());
        at
    }

    /// Adds the answer to a read or to a repeat, which history need not keep (K9).
    pub fn push_passing(&mut self, record: Record) {
        let start = self.records.start_of(self.records.len());
        let end = self.push(record).index + 1;
        self.passing.reads.add(start, end - start);
    }

    /// Lets history drop the records from the position `first` on, at the group time `until`.
    pub fn pass_from(&mut self, first: usize, until: Millis) {
        let [start, end] =
            [first, self.records.len()].map(|position| self.records.start_of(position));
        self.passing.requests.add(start, end - start);
        self.passing.until = self.passing.until.max(until);
    }

    /// Notes that an owner with no funds makes history keep about so many bytes.
    pub fn note_unpaid(&mut self, bytes: u32) {
        self.passing.unpaid = self.passing.unpaid.saturating_add(bytes);
    }

    /// Whether history may drop the record at this `index`.
    pub fn is_passing(&self, index: u32) -> bool {
        self.passing.contains(index)
    }

    /// Adds the record that names the passing ones, if there are any. It comes once in a commit.
    pub fn name_passing(&mut self) {
        if !self.passing.is_empty() {
            let passing = std::mem::take(&mut self.passing);
            self.push(Record::Passing(passing.into()));
        }
    }

    /// Those that have been added, without their salts.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The shares among them.
    pub fn shares(&self) -> Shares {
        self.records.secret.map(|_| Shares::among(self.records())).unwrap_or_default()
    }

    /// All of the commit's records, by index.
    pub fn into_records(self) -> Vec<Record> {
        self.records.into_all()
    }

    pub fn finish(self) -> Records {
        self.records
    }
}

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

    /// Takes the digest of the last commit's header, before any other commit or a snapshot.
    fn note_header(&mut self, _digest: Digest) {}

    /// The group time at which an empty commit would next do something.
    fn next_timer(&self) -> Option<Millis>;

    /// Freezes the state in about a millisecond, whatever its size (K3). The chunks are encoded as
    /// the iterator is run, on another thread. Each is about 1 MiB at most.
    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send>;

    /// The state that gave these chunks.
    fn restore(origin: &Self::Origin, chunks: &[Bytes]) -> Result<Self, DecodeError>;
}
