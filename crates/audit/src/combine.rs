//! The checks that need two groups' histories.

use crate::{
    GroupSummary, Map, Report, Set, Violation, Witness,
    sides::Sides,
    summary::{Era, Evidence, Overtaking, Packed, Settlement, record_at, short_id, shorten},
    violation::{Check, fault, require},
    votes::{Vote, certify},
};
use harbourline_types::{FillId, FillStage, Filled, Genesis, GroupId, RecordRef, participants};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// What the audit may take for granted.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Groups that are known to be over-faulted, or are not read. Nothing that depends on their word is checked.
    pub distrusted: Vec<GroupId>,
    /// The network was running while it was read, so one history may end before a record that
    /// another already knows of.
    pub live: bool,
}

impl Scope {
    pub(crate) fn covers(&self, group: GroupId) -> bool {
        !self.distrusted.contains(&group)
    }
}

/// Holds the groups' summaries against each other and against `witnesses`. A group may have
/// several summaries, made from different copies: they must agree, and the longest is used.
pub fn combine(
    genesis: &Genesis,
    summaries: Vec<GroupSummary>,
    witnesses: &[Witness],
    scope: &Scope,
) -> Report {
    let (groups, mut violations) = select(genesis, summaries, scope);
    let sound = groups.iter().filter(|(_, s)| s.gap.is_none() && s.violation.is_none());
    let sound: Vec<_> = sound.map(|(id, summary)| (*id, Group::new(summary))).collect();
    let mut whole = Whole { genesis, groups: sound.into_iter().collect(), live: scope.live };
    if genesis.groups().all(|group| scope.covers(group)) {
        violations.extend(groups.values().filter_map(|group| group.evidence.irregular.clone()));
    }
    violations.extend(groups.values().filter_map(|group| group.evidence.outdated.clone()));
    let mut between_groups = |live| {
        whole.live = live;
        [crate::admissions::check(genesis, &groups, live), whole.check(witnesses)].concat()
    };
    let found = between_groups(scope.live);
    let may_be_unfinished =
        violations.is_empty() && !found.is_empty() && between_groups(true).is_empty();
    violations.extend(found);
    let unchecked = whole.unchecked();
    drop(whole);
    let groups: Vec<_> = groups.into_values().map(|summary| summary.report).collect();
    let open: BTreeSet<_> = groups.iter().flat_map(|group| &group.open_fills).collect();
    let fills = groups.iter().map(|group| group.fills).sum();
    Report {
        violations,
        may_be_unfinished,
        unchecked,
        fills,
        open_fills: open.len() as u64,
        damaged: Vec::new(),
        groups,
    }
}

/// Picks each group's summary, and lists what is wrong with the groups one by one.
fn select(
    genesis: &Genesis,
    mut summaries: Vec<GroupSummary>,
    scope: &Scope,
) -> (BTreeMap<GroupId, GroupSummary>, Vec<Violation>) {
    let (mut groups, mut found) = (BTreeMap::<_, GroupSummary>::new(), Vec::new());
    summaries.retain(|summary| scope.covers(summary.report.group));
    summaries.sort_by_key(|summary| std::cmp::Reverse((summary.chain.len(), summary.gap)));
    for summary in summaries {
        let group = summary.report.group;
        found.extend(summary.violation.clone().filter(|known| !found.contains(known)));
        let Some(longest) = groups.get(&group) else {
            groups.insert(group, summary);
            continue;
        };
        let fork = longest.chain.iter().zip(&summary.chain).position(|(a, b)| a != b);
        let fault = fault!(OneHistory, "two copies hold different signed headers");
        found.extend(fork.map(|index| fault.in_commit(group, index as u64 + 1)));
    }
    for group in genesis.groups().filter(|group| scope.covers(*group)) {
        let gap = groups.get(&group).map_or(Some(1), |summary| summary.gap);
        let fault = fault!(NothingLost, "no member's history has this commit");
        found.extend(gap.map(|height| fault.in_commit(group, height)));
    }
    (groups, found)
}

/// A summary with its indexes.
struct Group<'a> {
    summary: &'a GroupSummary,
    votes: Map<RecordRef, &'a Vote>,
    open: Set<FillId>,
    aborted: Set<(FillId, Option<GroupId>)>,
    named: Set<(u64, harbourline_types::Tag)>,
    certified: Map<FillId, &'a Filled>,
}

impl<'a> Group<'a> {
    fn new(summary: &'a GroupSummary) -> Group<'a> {
        let evidence = &summary.evidence;
        Group {
            summary,
            votes: evidence.votes.iter().map(|(at, vote)| (*at, vote)).collect(),
            open: summary.report.open_fills.iter().copied().collect(),
            aborted: evidence.aborted.iter().copied().collect(),
            named: evidence.named.iter().copied().collect(),
            certified: evidence.certificates.iter().map(|(_, f)| (f.terms.fill, f)).collect(),
        }
    }

    fn id(&self) -> GroupId {
        self.summary.report.group
    }

    fn has_aborted(&self, fill: FillId, with: GroupId) -> bool {
        [None, Some(with)].iter().any(|legs| self.aborted.contains(&(fill, *legs)))
    }

    fn settlements(&self, with: GroupId) -> Option<Vec<Settlement>> {
        self.summary.evidence.settlements.get(&with).map_or(Some(Vec::new()), Packed::sorted)
    }
}

/// The groups whose histories were replayed to the end.
struct Whole<'a> {
    genesis: &'a Genesis,
    groups: BTreeMap<GroupId, Group<'a>>,
    live: bool,
}

impl Whole<'_> {
    fn check(&self, witnesses: &[Witness]) -> Vec<Violation> {
        let pairs = self.groups.values().flat_map(|group| {
            let others = group.summary.evidence.settlements.keys();
            others.filter_map(move |other| Some((group, self.groups.get(other)?)))
        });
        let pairs: Vec<_> = pairs.collect();
        let mut found: Vec<_> = pairs.par_iter().filter_map(|(a, b)| self.pair(a, b)).collect();
        for group in self.groups.values() {
            let certificates = &group.summary.evidence.certificates;
            let bad = |(at, filled): &(_, _)| Some(self.certificate(filled).err()?.at(*at));
            found.extend(certificates.iter().find_map(bad));
            found.extend(self.jumps(group));
            found.extend(self.late_self_trades(group));
            found.extend(self.overtakings(group));
            found.extend(self.pairings(group));
            found.extend(self.acknowledgements(group));
        }
        found.extend(self.books());
        found.extend(self.false_refusal());
        found.extend(witnesses.iter().find_map(|witness| self.witness(witness)));
        found
    }

    /// An offer may end for a self-trade from before an upgrade, if either group had told of that (D25).
    fn late_self_trades(&self, group: &Group) -> Option<Violation> {
        let own = &group.summary.evidence;
        let (at, id, _) = own.ended_as_passed.iter().find(|(_, id, other)| {
            let other = self.groups.get(other).map(|it| &it.summary.evidence);
            !own.passed.contains(id) && other.is_some_and(|it| !it.passed.contains(id))
        })?;
        Some(fault!(StaysFillable, "{id} is ended, though no order has passed it").at(*at))
    }

    /// The keeper and the sender of each pair that has said anything of a book.
    fn sides(&self) -> BTreeSet<(GroupId, GroupId)> {
        let of_group = |(id, group): (&GroupId, &Group)| {
            let pairs = group.summary.evidence.eras().flat_map(|(_, kept, sent)| {
                let as_keeper = kept.keys().map(|sender| (*id, *sender));
                as_keeper.chain(sent.keys().map(|keeper| (*keeper, *id)))
            });
            Vec::from_iter(pairs)
        };
        self.groups.iter().flat_map(of_group).collect()
    }

    fn books(&self) -> Vec<Violation> {
        let (none_kept, none_sent) = Default::default();
        let check = |(keeper, sender)| {
            let [ours, theirs] = [keeper, sender].map(|id| self.groups.get(&id));
            let (ours, theirs) = (&ours?.summary.evidence, &theirs?.summary.evidence);
            // A test network's newcomer may have missed a repeat of the rules.
            let has_newcomer = ![keeper, sender].iter().all(|id| self.genesis.is_founder(*id));
            let named = |of: &Evidence, (rules, repeat): Era| {
                (rules, if has_newcomer && rules == of.era.0 { of.era.1 - repeat } else { repeat })
            };
            let kept =
                BTreeMap::from_iter(ours.eras().map(|(era, kept, _)| (named(ours, era), kept)));
            let sent =
                BTreeMap::from_iter(theirs.eras().map(|(era, _, sent)| (named(theirs, era), sent)));
            let faults =
                BTreeSet::from_iter(kept.keys().chain(sent.keys())).into_iter().flat_map(|era| {
                    let kept = kept.get(era).and_then(|all| all.get(&sender));
                    let sent = sent.get(era).and_then(|all| all.get(&keeper));
                    let (kept, sent) = (kept.unwrap_or(&none_kept), sent.unwrap_or(&none_sent));
                    Sides { keeper: (keeper, kept), sender: (sender, sent), live: self.live }
                        .check()
                });
            Some(Vec::from_iter(faults))
        };
        self.sides().into_par_iter().filter_map(check).flatten_iter().collect()
    }

    /// What a book's one history leaves open.
    fn unchecked(&self) -> Vec<String> {
        let name =
            |id: GroupId| self.genesis.asset(id).map_or(id.to_string(), |it| it.symbol.clone());
        let open = |(keeper, sender)| {
            let (base, quote) = (name(keeper), name(sender));
            match [keeper, sender].map(|id| self.groups.contains_key(&id)) {
                [true, true] => None,
                [true, false] => Some(format!(
                    "whether {base}/{quote} ran all the bids as signed and granted them, which needs {quote}'s history"
                )),
                [false, _] => Some(format!(
                    "the priority of the bids in {base}/{quote}, which needs {base}'s history"
                )),
            }
        };
        self.sides().into_iter().filter_map(open).collect()
    }

    /// Whatever `ours` settled with `theirs`, `theirs` settled alike or still may.
    fn pair(&self, ours: &Group, theirs: &Group) -> Option<Violation> {
        let lists = ours.settlements(theirs.id()).zip(theirs.settlements(ours.id()));
        let Some((own, other)) = lists else {
            return Some(fault!(NothingLost, "the summary is damaged").in_commit(ours.id(), 0));
        };
        own.iter().find_map(|settled| {
            let twin = other.binary_search_by_key(&settled.fill, |twin| twin.fill);
            let checked = match twin.ok().map(|at| &other[at]) {
                None if theirs.has_aborted(settled.fill, ours.id()) => {
                    let (fill, other) = (settled.fill, theirs.id());
                    Err(fault!(AllOrNone, "fill {fill} settled here, but group {other} aborted it"))
                }
                twin => self.settlement(settled, theirs, twin),
            };
            Some(checked.err()?.at(record_at(ours.id(), settled.at)))
        })
    }

    fn settlement(&self, ours: &Settlement, theirs: &Group, twin: Option<&Settlement>) -> Check {
        let (fill, other) = (ours.fill, theirs.id());
        if let Some(twin) = twin {
            let alike = twin.terms == ours.terms;
            require!(alike, AllOrNone, "group {other} settled fill {fill} on other terms");
        } else if self.live && ours.cites.is_none_or(|at| at.0 > theirs.summary.report.height) {
            return Ok(());
        } else {
            let pending = theirs.open.contains(&fill);
            require!(pending, AllOrNone, "fill {fill} settled here, but not in group {other}");
        }
        let Some(cited) = ours.cites else { return Ok(()) };
        let is_ready = |vote: &&Vote| matches!(vote, Vote::Ready(id, terms) if (*id, shorten(terms)) == (fill, ours.terms));
        let proven = twin.is_some_and(|twin| twin.ready == Some(cited))
            || theirs.votes.get(&record_at(other, cited)).is_some_and(is_ready);
        require!(proven, FillCertificate, "fill {fill} cites no Ready of group {other}");
        Ok(())
    }

    /// A certificate from a panel, or from more than two groups.
    fn certificate(&self, filled: &Filled) -> Check {
        let fill = filled.terms.fill;
        let out_of_sight = |cited: &RecordRef| match self.groups.get(&cited.group) {
            Some(group) => self.live && cited.height > group.summary.report.height,
            None => self.genesis.asset(cited.group).is_some(),
        };
        if filled.proof.iter().any(out_of_sight) {
            return Ok(());
        }
        let vote = |at: &RecordRef| Some((at.group, *self.groups.get(&at.group)?.votes.get(at)?));
        let votes: Vec<_> = filled.proof.iter().filter_map(vote).collect();
        let proven = certify(self.genesis, &filled.terms, &votes);
        require!(proven, FillCertificate, "neither all participants nor a panel agreed to {fill}");
        if filled.stage != FillStage::Certified {
            return Ok(());
        }
        let markets = filled.terms.trades.iter().map(|trade| trade.market);
        let groups = participants(self.genesis, markets).unwrap_or_default();
        let groups: Option<Vec<_>> = groups.iter().map(|id| self.groups.get(id)).collect();
        for group in groups.unwrap_or_default() {
            let agrees = match group.certified.get(&fill) {
                Some(theirs) => theirs.terms == filled.terms,
                None if self.live => !group.aborted.contains(&(fill, None)),
                None => group.open.contains(&fill),
            };
            require!(agrees, AllOrNone, "group {} did not certify sweep {fill}", group.id());
        }
        Ok(())
    }

    /// C2: only a claim that names an offer may pass a better one. M2: a match leaves some out.
    fn jumps(&self, group: &Group) -> Option<Violation> {
        group.summary.evidence.jumps.iter().find_map(|jump| {
            let home = self.groups.get(&jump.fill.home)?;
            let unseen = self.live && jump.fill.sequence >= home.summary.evidence.next_fill;
            let legs = home.summary.evidence.matches.get(&jump.fill.sequence);
            let allowed = unseen
                || legs.is_some_and(|legs| jump.is_in_order(legs))
                || home.named.contains(&(jump.fill.sequence, jump.offer.tag));
            let (fill, offer, passed) = (jump.fill, jump.offer, jump.passed);
            let fault = || fault!(Priority, "fill {fill} reserved {offer} ahead of {passed}");
            (!allowed).then(|| fault().at(jump.at))
        })
    }

    /// M2: each match that `group` served is paired in order of escrow.
    fn pairings(&self, group: &Group) -> Option<Violation> {
        group.summary.evidence.grants.blocks().find_map(|block| {
            let Some(grants) = block else {
                return Some(
                    fault!(NothingLost, "the summary is damaged").in_commit(group.id(), 0),
                );
            };
            grants.iter().find_map(|grant| {
                let home = &self.groups.get(&grant.fill.home)?.summary.evidence;
                let fault = grant.check(home.matches.get(&grant.fill.sequence)?).err()?;
                Some(fault.at(record_at(group.id(), grant.at)))
            })
        })
    }

    /// M6: no claim passes an older order of its side.
    fn overtakings(&self, group: &Group) -> Option<Violation> {
        let &Overtaking { at, fill, offer, passed } =
            group.summary.evidence.overtakings.iter().find(|it| {
                let maker = self.groups.get(&it.offer.group).map(|maker| &maker.summary.evidence);
                maker.is_some_and(|maker| {
                    !maker.in_no_cross.contains(&(it.fill, it.offer.tag))
                        && (!self.live || self.has_settled(it.offer.group, it.fill))
                })
            })?;
        Some(fault!(Priority, "fill {fill} took {offer} ahead of the older {passed}").at(at))
    }

    fn has_settled(&self, group: GroupId, fill: FillId) -> bool {
        let all = self.groups.get(&group).and_then(|it| it.settlements(fill.home));
        all.is_some_and(|all| all.iter().any(|it| it.fill == fill))
    }

    /// M5: no `Gone` record lets a broker refuse a claim that has filled.
    fn false_refusal(&self) -> Option<Violation> {
        let evidence = || self.groups.values().map(|group| &group.summary.evidence);
        let mut latest = Map::<_, &(_, _, _)>::default();
        for trade @ (_, offer, admit_by) in evidence().flat_map(|of| &of.named_trades) {
            let known = latest.entry(short_id(offer)).or_insert(trade);
            *known = if *admit_by > known.2 { trade } else { known };
        }
        evidence().flat_map(|of| &of.gone).find_map(|(offer, named_until)| {
            let (at, offer, _) = latest.get(offer).filter(|trade| trade.2 > *named_until)?;
            Some(
                fault!(TrueRecords, "{offer} is listed as gone with no word of this trade").at(*at),
            )
        })
    }

    /// R2: a group cannot have applied more than it was sent.
    fn acknowledgements(&self, group: &Group) -> Option<Violation> {
        let mut streams = group.summary.evidence.streams.iter().filter(|_| !self.live);
        streams.find_map(|(other, ours)| {
            let theirs = self.groups.get(other)?.summary.evidence.streams.get(&group.id());
            let (sent, applied) = (theirs.map_or(0, |end| end.sent), ours.acknowledged);
            let fault = fault!(StreamOrder, "it applied {applied} of {sent} from group {other}");
            (applied > sent).then(|| fault.at(record_at(group.id(), ours.at)))
        })
    }

    /// N: the fill's commit gave the answer that was countersigned for it, or still may.
    fn countersigned(&self, witness: &Witness, fill: FillId) -> Option<Violation> {
        let home = self.groups.get(&fill.home)?;
        let is_kept = match home.summary.evidence.answers.get(&fill.sequence) {
            Some(answer) => *answer == shorten(&witness.digest) as u64,
            None => self.live || home.open.contains(&fill),
        };
        let fault = fault!(AllOrNone, "fill {fill} did not end as its members countersigned");
        (!is_kept).then(|| fault.in_commit(fill.home, home.summary.report.height))
    }

    fn witness(&self, witness: &Witness) -> Option<Violation> {
        if let Some(sequence) = harbourline_types::countersigned_fill(witness.height) {
            return self.countersigned(witness, FillId { home: witness.group, sequence });
        }
        let chain = &self.groups.get(&witness.group)?.summary.chain;
        let fault = match chain.get((witness.height as usize).wrapping_sub(1)) {
            Some(digest) if *digest == witness.digest => return None,
            Some(_) => fault!(OneHistory, "a client verified another header for this height"),
            None if self.live => return None,
            None => {
                fault!(NothingLost, "a client verified this commit, but history ends before it")
            }
        };
        Some(fault.in_commit(witness.group, witness.height))
    }
}
