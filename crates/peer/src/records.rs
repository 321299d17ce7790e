//! Hands certified records, of this group and of others, to the roles that they concern.

use crate::causes::Cause;
use crate::history::record_cache::{Keep, RecordCache};
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::peer::Peer;
use crate::shared::Found;
use harbourline_replica::Certified;
use harbourline_types::io::{DiskOp, Effect};
use harbourline_types::{Extract, Input, PeerId, Record, Shares, fingerprints};

fn lists_gone_offers(extract: &Extract) -> bool {
    extract.decoded().all(|(_, record)| matches!(record, Record::Gone(_)))
}

impl Peer {
    /// Handles a commit of this peer's own group.
    pub(crate) fn certified(&mut self, Certified { commit, records, inputs }: Certified) {
        let (now, header) = (self.cx.now.monotonic, &commit.stored.header);
        self.learn_lineage(&header.lineage);
        let is_of_newcomer = |record: &Record| match record {
            Record::Sent(envelope) => !self.cx.exists(envelope.to),
            other => matches!(other, Record::Joined(_)),
        };
        if records.iter().any(is_of_newcomer) {
            self.learn_newcomers();
        }
        self.member.repair.appended(header.header.height);
        self.commits.count(Cause::of_commit(&records));
        let (time, height) = (header.header.time, header.header.height);
        Record::warm_requests(&records);
        let fingerprints = fingerprints(header.header.group, &records);
        let bytes = commit.stored.records.iter().map(|record| record.len()).sum();
        self.cx.effects.push(Effect::Disk(DiskOp::IndexHistory { height, fingerprints, bytes }));
        if self.cx.genesis.guards_accounts() {
            self.note_lost_rights(height, &inputs);
            records.iter().for_each(|it| self.shared.feeds.viewers.note(now, &header.header, it));
            self.shared.gate.certified(now, &records);
        }
        if !self.member.has_news(now) {
            return;
        }
        self.shared.open_seals(&mut self.cx, self.member.replica.verifier(), &inputs, &records);
        self.member.cache.note_commit(time, &records, self.cx.genesis.timings.appeal_after_ms);
        for (author, input) in inputs {
            if matches!(input, Input::Stream(_)) {
                self.cx.sampler.certified(now, height, &input);
            }
            if let Input::Stream(extract) = input
                && self.is_genuine(&extract)
            {
                self.batching.count_extract();
                self.shared.admission.repeats.saw(&extract.header.header);
                self.shared.admission.words.matched(&extract.header.header);
                self.gateway.ordered(&self.cx, &mut self.shared.routing, author, &extract);
                self.learn_lineage(&extract.header.lineage);
                self.member.cache.insert(time, Source::part(extract), Keep::ForAppeals);
            }
        }
        let source = Source::whole(commit);
        self.member.cache.insert(time, source.clone(), Keep::Briefly);
        self.shared.feeds.tombstones.keep(now, None, &source, records.indexed());
        for record in records.iter() {
            self.batching.count_fill(self.cx.id.group(), record);
            if let Record::Escrowed(receipt) = record {
                self.cx.sampler.escrowed(now, height, &receipt.id);
            }
            if let Record::Admitted(signed) = record {
                self.shared.opened(&mut self.cx, self.member.replica.verifier(), &signed.request);
            }
        }
        if !self.member.replica.is_resting() {
            self.gateway.certified(&mut self.cx, &self.shared.routing, &source, &records);
        }
        let cache = std::mem::take(&mut self.member.cache);
        let shares = Shares::among(records.iter());
        for (index, record) in records.indexed() {
            if !self.is_withheld(time, record) {
                self.deliver(
                    &cache,
                    Found { source: &source, shares: &shares, changed: None, index, record },
                    self.cx.id,
                );
            }
        }
        self.member.cache = cache;
    }

    /// Handles the extracts that another peer has passed on in one frame.
    pub(crate) fn extracts_arrived(&mut self, from: PeerId, mut extracts: Vec<Extract>) {
        // The sender may have admitted a group before this peer has.
        extracts.retain(|it| self.cx.exists(it.header.header.group));
        let now = self.cx.now.monotonic;
        if !self.pass_spot_check(from, &extracts) {
            self.cx.counters.forged += 1;
            return self.shared.routing.forged_by(now, from);
        }
        // All go on a cache first, since a record may refer to one that comes after it.
        let (mut cache, mut news) = (RecordCache::default(), Vec::new());
        for extract in extracts {
            self.learn_lineage(&extract.header.lineage);
            let group = extract.header.header.group;
            let in_its_name = [self.cx.group(), group].contains(&from.group());
            let mut records: Vec<_> = extract.decoded().collect();
            let only_lists = records.iter().all(|(_, record)| matches!(record, Record::Gone(_)));
            if !(in_its_name
                || only_lists && self.shared.feeds.relayed(group).group == from.group())
            {
                records.clear();
            }
            let source = Source::part(extract);
            if !only_lists {
                cache.insert(self.member.replica.group_time(), source.clone(), Keep::Briefly);
            }
            news.push((source, records));
        }
        for (source, records) in &news {
            self.shared.feeds.heard_of_gone(now, from, source, records);
            let shares = &Shares::among(records.iter().map(|(_, record)| record));
            let changed = records.iter().filter_map(|(_, record)| match record {
                Record::Account(change) => Some(change.account),
                _ => None,
            });
            let changed = Some(&changed.collect());
            for (place, record) in records {
                self.deliver(
                    &cache,
                    Found { source, shares, changed, index: place.index, record },
                    from,
                );
            }
        }
    }

    /// Few lists of gone offers are ever used, so they are checked then.
    fn pass_spot_check(&mut self, from: PeerId, extracts: &[Extract]) -> bool {
        let (now, sender) = (self.cx.now.monotonic, Asker::Peer(from));
        let spot_checks = &mut self.shared.admission.spot_checks;
        let picked = spot_checks.pick(now, sender, extracts.len());
        let answers = || extracts[picked.clone()].iter().filter(|it| !lists_gone_offers(it));
        if answers().next().is_none() {
            return true;
        }
        let valid = self.member.replica.verifier().all_valid(answers());
        spot_checks.checked(now, sender, valid);
        valid
    }

    fn deliver(&mut self, cache: &RecordCache, found: Found, from: PeerId) {
        let Found { source, record, .. } = found;
        let (cx, routing) = (&mut self.cx, &mut self.shared.routing);
        self.broker.saw(cx, routing, (source.header().group, record), from);
        self.shared.deliver(cx, cache, found, from);
    }
}
