//! Records that history does not keep, since anyone can cause them for nothing (K9).
//!
//! A commit names them in one of its own records. History then keeps the extract of all the others,
//! so a reader can still verify every record that it has, and that it lacks none that lasts.

use crate::{Digest, Extract, Millis, Record, SignedHeader, StoredCommit, Tag, codec, merkle};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Starts the place of a stored commit's first dropped record, which holds the proof of the rest.
/// The other dropped places are empty. No record starts so.
const PROOF: u8 = 0xff;
/// Dropping records costs hashing their whole commit again, so it must gain one part in this many.
const LEAST_GAIN: usize = 16;

/// The records of a commit that changed nothing, and that history need not keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passing {
    /// Answers to reads and to repeats. Nothing points to them.
    pub reads: Spans,
    /// Requests of keys with no funds, and their answers. Repeats are pointed to them for a while.
    pub requests: Spans,
    /// The group time from which `requests` are not needed.
    pub until: Millis,
    /// About how many bytes the other requests of owners with no funds make history keep, in this
    /// commit and later. A retention does not count them.
    #[serde(with = "crate::later::trailing")]
    pub unpaid: u32,
}

/// Runs of indices, ascending, each as its first and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(pub Vec<(u32, u32)>);

impl Spans {
    /// Adds indices above all that it has.
    pub fn add(&mut self, first: u32, count: u32) {
        match self.0.last_mut().filter(|(start, length)| start + length == first) {
            Some((_, length)) => *length += count,
            None => self.0.push((first, count)),
        }
    }

    pub fn contains(&self, index: u32) -> bool {
        let before = &self.0[..self.0.partition_point(|(first, _)| *first <= index)];
        before.last().is_some_and(|(first, count)| index.wrapping_sub(*first) < *count)
    }

    fn among<'a>(&self, records: &'a [&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
        let run = |&(first, count): &(u32, u32)| {
            records.iter().skip(first as usize).take(count as usize).copied()
        };
        self.0.iter().flat_map(run)
    }
}

impl Passing {
    pub fn is_empty(&self) -> bool {
        self.reads.0.is_empty() && self.requests.0.is_empty() && self.unpaid == 0
    }

    pub fn contains(&self, index: u32) -> bool {
        self.reads.contains(index) || self.requests.contains(index)
    }

    /// The bytes of a commit of this `size` that it would have with no passing records. That is 0 if
    /// there would have been no commit.
    fn bytes_without(&self, records: &[&[u8]], size: usize) -> usize {
        if self.is_empty() {
            return size;
        }
        let salt = Record::Salt { secret: Tag([0; _]), index: 0 };
        let frame = [Record::Passing(Box::default()), salt].map(|it| codec::encode(&it)[0]);
        let lasts = |(index, record): (u32, &&[u8])| {
            !self.contains(index) && record.first().is_some_and(|it| !frame.contains(it))
        };
        let passing = self.reads.among(records).chain(self.requests.among(records));
        match (0..).zip(records).any(lasts) {
            true => size.saturating_sub(passing.map(|record| record.len() + 1).sum()),
            false => 0,
        }
    }

    /// The one among a commit's encoded records, or an empty one.
    pub fn among<'a>(records: impl DoubleEndedIterator<Item = &'a [u8]>) -> Passing {
        let variant = codec::encode(&Record::Passing(Box::default()))[0];
        let found = records.rev().find(|record| record.first() == Some(&variant));
        match found.map(codec::decode) {
            Some(Ok(Record::Passing(passing))) => *passing,
            _ => Passing::default(),
        }
    }
}

impl Extract {
    /// Whether it has every record of its commit but passing ones. Of the passing requests and their
    /// answers it has all or none, since a part would look like a commit that breaks the rules.
    pub fn is_whole(&self) -> bool {
        let count = self.header.header.records;
        if self.records.len() == count as usize {
            return true;
        }
        let passing = Passing::among(self.records.iter().map(|(_, record)| &record[..]));
        let is_request =
            |index: &u32| passing.requests.contains(*index) && !passing.reads.contains(*index);
        let mut requests = (0..count).filter(is_request).map(|index| self.get(index).is_some());
        count as usize <= crate::limits::MAX_FRAME_FIELDS
            && requests.next().is_none_or(|first| requests.all(|is_kept| is_kept == first))
            && (0..count).all(|index| passing.contains(index) || self.get(index).is_some())
    }
}

impl StoredCommit {
    /// Whether this is the place of a record that history has dropped.
    pub fn is_dropped(record: &[u8]) -> bool {
        record.first().is_none_or(|first| *first == PROOF)
    }

    /// The stored form of a valid extract that [`Extract::is_whole`].
    pub fn from_whole(Extract { header, records: kept, proof }: Extract) -> StoredCommit {
        let mut records = vec![Bytes::new(); header.header.records as usize];
        kept.into_iter().for_each(|(index, record)| records[index as usize] = record);
        if let Some(first) = records.iter_mut().find(|record| record.is_empty()) {
            *first = codec::encode_onto(&proof, vec![PROOF]).into();
        }
        StoredCommit { header, records }
    }

    /// The extract of all that is kept.
    pub fn into_whole(self) -> Extract {
        let first_dropped = self.records.iter().find(|record| StoredCommit::is_dropped(record));
        let proof: Option<Vec<Digest>> =
            first_dropped.and_then(|record| codec::decode(record.get(1..)?).ok());
        let kept = (0..).zip(self.records).filter(|(_, it)| !StoredCommit::is_dropped(it));
        Extract { header: self.header, records: kept.collect(), proof: proof.unwrap_or_default() }
    }

    /// Whether the records are the header's, and none that lasts is missing.
    pub fn is_true(&self) -> bool {
        let whole = self.clone().into_whole();
        self.records.len() == self.header.header.records as usize
            && whole.proof_holds()
            && whole.is_whole()
    }

    /// The records at `indices`, if those ascend and all are kept.
    pub fn select(self, indices: &[u32]) -> Option<Extract> {
        let record = |&index: &u32| {
            let record = self.records.get(index as usize)?;
            (!StoredCommit::is_dropped(record)).then(|| (index, record.clone()))
        };
        let records = indices.iter().map(record).collect::<Option<Vec<_>>>()?;
        if records.is_empty() || !indices.is_sorted_by(|a, b| a < b) {
            return None;
        }
        let header = self.header.clone();
        let proof = match self.records.iter().any(|record| StoredCommit::is_dropped(record)) {
            true => self.into_whole().tree()?.prove(indices)?,
            false => merkle::Tree::new(&self.records).prove(indices),
        };
        Some(Extract { header, records, proof })
    }
}

/// An encoded [`StoredCommit`], less the passing records that are worth dropping.
pub struct Thinned {
    pub commit: Bytes,
    /// The commit's own time.
    pub time: Millis,
    /// How many more bytes can go, and from what group time on.
    pub later: (usize, Millis),
    /// The bytes that no funds have paid for. Some of them may lie in later commits.
    pub unpaid: usize,
}

impl Thinned {
    /// Drops what is not needed at the group time `now`. Anything but a commit is left as it is.
    pub fn new(commit: Bytes, now: Millis) -> Thinned {
        let Ok((signed, records)) = postcard::from_bytes::<(SignedHeader, Vec<&[u8]>)>(&commit)
        else {
            return Thinned { commit, time: 0, later: (0, 0), unpaid: 0 };
        };
        let mut passing = Passing::among(records.iter().copied());
        let lasting = passing.bytes_without(&records, commit.len());
        let bytes = |spans: &Spans| -> usize {
            spans.among(&records).filter(|it| !StoredCommit::is_dropped(it)).map(<[u8]>::len).sum()
        };
        let waiting = if now < passing.until {
            std::mem::take(&mut passing.requests)
        } else {
            Spans::default()
        };
        let (time, later) = (signed.header.time, (bytes(&waiting), passing.until));
        let thin = || {
            let lasts = |(index, record): &(u32, &&[u8])| {
                !passing.contains(*index) && !StoredCommit::is_dropped(record)
            };
            let kept: Vec<_> = (0..).zip(&records).filter(lasts).map(|(index, _)| index).collect();
            let whole = codec::decode::<StoredCommit>(&commit).ok()?.select(&kept)?;
            Some(codec::encode(&StoredCommit::from_whole(whole)))
        };
        let is_worth_it =
            (bytes(&passing.reads) + bytes(&passing.requests)) * LEAST_GAIN >= commit.len();
        let thinner = is_worth_it.then(thin).flatten().filter(|it| it.len() < commit.len());
        let commit = thinner.map_or(commit, Bytes::from);
        let unpaid = commit.len().saturating_sub(lasting) + passing.unpaid as usize;
        Thinned { commit, time, later, unpaid }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GoneOffer, GroupId, fixture};

    /// Nine records of about 400 bytes. 1, 2 and 7 are reads, and 4 and 5 pass at time 50.
    fn commit() -> StoredCommit {
        let (genesis, group) = (fixture::small_network(2, 1, 1).0, GroupId(1));
        let offer = |n| crate::ActionId::new(group, 1, &fixture::trader_key(0).public(), n);
        let gone = |n| Record::Gone(vec![GoneOffer { offer: offer(n), named_until: 0 }; 20]);
        let (reads, requests) = (Spans(vec![(1, 2), (7, 1)]), Spans(vec![(4, 2)]));
        let passing = Record::Passing(Passing { reads, requests, until: 50, unpaid: 0 }.into());
        let records: Vec<_> = (0..9).map(gone).chain([passing]).collect();
        fixture::certify(&genesis, (group, 1, 5), Digest::ZERO, &records).stored
    }

    fn kept(commit: &StoredCommit) -> Vec<u32> {
        commit.clone().into_whole().records.iter().map(|(index, _)| *index).collect()
    }

    #[test]
    fn reads_go_at_once_and_requests_in_time_and_the_rest_still_verifies() {
        let first = Thinned::new(codec::encode(&commit()).into(), 49);
        assert_eq!((first.time, first.later), (5, (2 * commit().records[4].len(), 50)));
        let second = Thinned::new(first.commit.clone(), 50);
        assert_eq!(Thinned::new(second.commit.clone(), 60).commit, second.commit);
        for (thinned, due) in [(first, &[0, 3, 4, 5, 6, 8, 9][..]), (second, &[0, 3, 6, 8, 9])] {
            let stored: StoredCommit = codec::decode(&thinned.commit).unwrap();
            assert!(kept(&stored) == due && stored.is_true());
            assert_eq!(stored.clone().select(&[3, 8]), commit().select(&[3, 8]));
            assert_eq!(stored.select(&[2, 3]), None);
        }
    }

    #[test]
    fn nobody_can_drop_a_record_that_lasts_or_put_another_in_a_dropped_place() {
        let without = |index: u32| {
            let others: Vec<_> = (0..10).filter(|other| *other != index).collect();
            StoredCommit::from_whole(commit().select(&others).unwrap())
        };
        let passes: Vec<_> = (0..10).filter(|index| without(*index).is_true()).collect();
        assert_eq!(passes, [1, 2, 7]);
        let mut forged =
            StoredCommit::from_whole(commit().select(&[0, 3, 4, 5, 6, 7, 8, 9]).unwrap());
        forged.records[2] = forged.records[0].clone();
        assert!(!forged.is_true());
    }
}
