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
plant 'F7: relayed pledges are not verified' commit/src/pledges/star.rs \
    'if worth == Worth::Genuine' 'if worth != Worth::Unknown'
plant "F8: the home's word counts for a partner's pledge" commit/src/pledges/star.rs \
    '&& !self.are_neighbours(world.genesis(), relayed.group, me)' ''
plant "F8: another's word counts for the home's pledge" commit/src/pledges/star.rs \
    'is_far || is_genuine &&' 'is_far ||'
plant 'P1: quorums share one group' types/src/panel.rs \
    'size.div_ceil(2) + 1' 'size.div_ceil(2)'
plant 'P1: a group that gave up does not appeal' commit/src/round.rs \
    'Some(appeal_at);' 'terms.map(|_| appeal_at);'
plant 'P2: a mark is accepted after the one just below it' commit/src/dockets.rs \
    ' && rival < number - 1' ''
plant 'P2: a mark passes under a higher one for the other outcome' commit/src/dockets.rs \
    'Mark::aborts(number) == Mark::aborts(self.top) && self.rival < number' 'self.rival < number'
plant "P2: a participant accepts its own mark whatever it has passed" commit/src/dockets.rs \
    'self.passed[1 - side]' '0'
plant 'P2: a participant goes on with no quorum' commit/src/appellant.rs \
    '(self.is_quorum(panel, passed) && cannot' '(passed.iter().count() > 1 && cannot'
plant "P2: a quorum need not hold the participant's own acceptance" commit/src/appellant.rs \
    'accepted.has(world.me()) && ' ''
plant 'P2: the participants are no quorum' types/src/panel.rs \
    'parties.iter().all(|group| counts(*group))' 'parties.is_empty()'
plant "P2: a pair aborts on its first mark" commit/src/appellant.rs \
    '(true, false) => 3' '(true, false) => 2'
plant 'P2: a mark that is shown is not verified' commit/src/leads.rs \
    'world.judge(witness) == Worth::Genuine' 'world.judge(witness) != Worth::Unknown'
plant "P2: a mark does not give its author's pledge" commit/src/pledges.rs \
    'pledge.complete(stated.funded, stated.granted.clone());' ''
plant 'P5: the panel forgets before all are told' commit/src/round.rs \
    'let mut decision =' 'for to in appellant.called.iter() {
        world.appeal(to, &appellant.case, PanelStep::Forget);
    }
    let mut decision ='
plant 'P7: one panel group vouches for a mark' commit/src/leads.rs \
    '.nth(liars)' '.next()'
plant 'P7: no number of groups vouches for a mark' commit/src/leads.rs \
    '.nth(liars)' '.nth(liars + 9)'
plant 'V7: an agreement ends before all are heard out' commit/src/carried/crossing.rs \
    '.find(may_say_more);' '.find(may_say_more).filter(|_| false);' upgrade
plant "V7: a party's certificate is ignored" commit/src/carried/fill.rs \
    'Word::Committed(its, proof) if *its == digest' 'Word::Committed(_, proof) if false' upgrade
plant 'V7: a promised stance is not awaited' commit/src/carried/fill.rs \
    'is_none() && is_promised(*group)' 'is_none() && is_promised(*group) && false' upgrade
plant "V7: an urged partner's answer is not awaited" commit/src/carried/crossing.rs \
    '|asked| answered < asked' '|_| false' upgrade
plant 'V4: a judge forgets its cases' commit/src/protocol/rows.rs \
    'self.dockets.import(case, docket)?' 'drop((case, docket))' going_on
plant "V4: another format's marks are ignored" commit/src/carried/crossing.rs \
    'if self.judges.contains(&from) =>' 'if false =>' going_on
exit $missed
