#!/usr/bin/env bash
# Breaks one rule at a time in a copy of the workspace, and shows which model check finds it.
# Fails if a bug goes unnoticed or can no longer be planted. An argument picks bugs by name.
set -euo pipefail
source "$(dirname "$0")/../../scripts/work-in-a-copy"
only=${1:-}
missed=0

# Arguments past the fourth pick other checks than the quick ones.
plant() {
    local name=$1 file=crates/$2 right=$3 wrong=$4 source found
    [[ $name == *"$only"* ]] || return 0
    source=$(<"$file")
    printf '%s\n' "${source/"$right"/"$wrong"}" >"$file"
    found=$(cargo test -q -p harbourline-commit --lib -- "${@:5}" 2>&1 | grep ' breaks "' | sort || true)
    printf '%s\n' "$source" >"$file"
    [[ -n $found ]] || missed=1
    printf '%s\n%s\n\n' "$name" "${found:-NOT FOUND}"
}

plant 'F1: Funded counts under any Open' commit/src/pledges.rs \
    '*digest == open.digest(genesis.id())' 'digest == digest'
plant 'F2: offers are granted before the funds are locked' commit/src/pledges.rs \
    '!payer.owes_funds()' 'payer.pays'
plant 'F4: a grant may pass the limit' commit/src/shape.rs \
    '&& open.covers(trades)' ''
plant 'F5: one GiveUp aborts' commit/src/round.rs \
    'all(|stance| *stance == Stance::GaveUp)' 'any(|stance| *stance == Stance::GaveUp)'
plant 'F5: a group concedes after proposing to commit' commit/src/round.rs \
    '&& !bound' ''
plant 'F7: legs settle on the first outcome' commit/src/round.rs \
    'let ours = self.ready()?;' 'let ours = self.ready()?;
    if self.scope != Scope::All {
        return Some(pledges.terms(world.genesis(), &self.parties).map(|t| (t, vec![])));
    }'
plant 'F7: relayed pledges are not verified' commit/src/pledges.rs \
    'worth != Worth::Genuine' 'worth == Worth::Unknown'
plant "F8: the home's word counts for a partner's pledge" commit/src/pledges/star.rs \
    '&& !self.are_neighbours(world.genesis(), relayed.group, me)' ''
plant 'F9: a group yields to a lower proposal' commit/src/proposed.rs \
    'rival < Some(ballot)' 'rival != Some(ballot)'
plant 'F9: a proposer forgets its own last proposal' commit/src/proposer.rs \
    'Phase::Preparing(self.proposed.last())' 'Phase::Preparing(self.proposed.last().filter(|_| false))' \
    --ignored --exact model::large_two_groups
plant 'P1: quorums share one group' types/src/panel.rs \
    'size.div_ceil(2) + 1' 'size.div_ceil(2)'
plant 'P1: a group that gave up does not appeal' commit/src/round.rs \
    'Some(appeal_from + turn)' 'terms.map(|_| appeal_from + turn)'
plant 'P2: a proposer ignores what was accepted' commit/src/proposer.rs \
    'best.map_or(stance, |(_, value)| value)' 'stance'
plant 'P2: an acceptor ignores its promise' commit/src/acceptor.rs \
    'promised > Some(ballot)' 'false'
plant 'P2: a reported proposal is not verified' commit/src/reports.rs \
    'is_of_case.then(|| world.judge(witness))?' 'is_of_case.then_some(Worth::Genuine)?'
plant "P2: a proposal does not give its author's pledge" commit/src/pledges.rs \
    '(pledge.funded, pledge.granted) = (*funded, granted.clone());' ''
plant 'P5: the panel forgets before all are told' commit/src/round.rs \
    'let mut decision =' 'for to in &panel {
        crate::proposer::send(world, *to, &proposer.case, PanelStep::Forget);
    }
    let mut decision ='
plant 'P7: retired signers can pledge' commit/src/pledges.rs \
    'worth != Worth::Genuine' 'worth == Worth::Forged'
plant 'P7: a proposal that cannot be checked counts as none' commit/src/reports.rs \
    'is_unsure.then_some(Shown::Unproven(proposal, word))' 'None'
plant 'P7: one panel group vouches for a proposal' commit/src/reports.rs \
    'nth(panel.may_be_over_faulted())' 'next()'
plant 'P7: one panel group vouches for a pledge' commit/src/reports.rs \
    'others.count() >= panel.may_be_over_faulted()' 'others.count() < panel.groups.len()'
plant 'V4: an agreement ends before all are heard out' commit/src/carried/crossing.rs \
    'self.awaited.contains(group));' 'self.awaited.contains(group) && false);' upgrade
plant "V4: a party's certificate is ignored" commit/src/carried/crossing.rs \
    'Word::Committed(its, proof) if Some(*its) == digest' 'Word::Committed(_, proof) if false' upgrade
plant 'V4: a promised stance is not awaited' commit/src/carried/crossing.rs \
    'is_none() && is_promised(*group)' 'is_none() && is_promised(*group) && false' upgrade
exit $missed
