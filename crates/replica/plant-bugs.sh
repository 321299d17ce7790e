#!/usr/bin/env bash
# Breaks one rule at a time in a copy of the workspace, and shows which tests find it.
# Fails if a bug goes unnoticed or can no longer be planted. An argument picks bugs by name.
set -euo pipefail
source "$(dirname "$0")/../../scripts/work-in-a-copy"
only=${1:-}
missed=0

# Arguments past the fourth pick the tests.
plant() {
    local name=$1 file=crates/$2 right=$3 wrong=$4 source found
    [[ $name == *"$only"* ]] || return 0
    source=$(<"$file")
    printf '%s\n' "${source/"$right"/"$wrong"}" >"$file"
    found=$(cargo test --no-fail-fast -p harbourline-replica -p harbourline-seal --tests -- "${@:5}" 2>&1 |
        grep '^test .* FAILED$' || true)
    printf '%s\n' "$source" >"$file"
    [[ -n $found ]] || missed=1
    printf '%s\n%s\n\n' "$name" "${found:-NOT FOUND}"
}
in_seals() { plant "$@" j3_ can_read; }
in_models() { plant "$@" model:: dag::; }

in_seals 'J3: parts have no mask' seal/src/mask.rs \
    'part.0[at] ^ pad[at]' 'part.0[at] ^ pad[at] & 0'
in_seals 'J3: one mask serves every context' seal/src/mask.rs \
    'update(&context.0).finalize_xof()' 'update(&context.0[..0]).finalize_xof()'
in_seals 'J3: pieces need not fit the check' seal/src/mask.rs \
    '(check == given.check)' '(check == check)'
in_seals "J3: one member's masked parts count" seal/src/mask.rs \
    ' && one.1.parts == other.1.parts' ''
in_seals 'J3: the place leaves out the slots' replica/src/order/lookahead.rs \
    'by_seat[id.author] = Some(id.digest)' 'by_seat[0] = Some(id.round)'
in_seals 'J3: a vote that lacks a slot gives parts' replica/src/order/dag/rule.rs \
    'slots.map(|author| vote.vote(author)).collect()' 'slots.filter_map(|author| vote.vote(author)).map(Some).collect()'
in_seals 'J3: a third member checks nothing' replica/src/order/checking.rs \
    'half.unwrap_or(Halves::BOTH)' 'half.unwrap_or(Halves::NONE)'
in_seals 'J3: both checkers take one half' replica/src/order/checking.rs \
    '.zip(Halves::EACH)' '.zip([Halves::EACH[0]; 2])'
in_seals "J3: parts pass a commit that may end the epoch" replica/src/unseal.rs \
    '&& self.epoch_goes_on(executor)' ''
in_seals "J3: parts pass a decided round that may end the epoch" replica/src/order/lookahead.rs \
    'while !ahead.may_be_last {' 'loop {'
in_seals 'J3: a proposal gives parts' replica/src/order/dag/rule.rs \
    '2 if vote.id.role().votes()' '2'
in_seals 'J3: an open slot is taken for skipped' replica/src/order/dag/rule.rs \
    'rest.map(|author| direct_commit(dag, round, author))' 'rest.filter_map(|author| direct_commit(dag, round, author)).map(Some)'
in_models 'G1: a proposal votes' replica/src/order/dag/graph.rs \
    'self.id.role().votes() &&' 'self.id.role() != Role::Pass &&'
in_models 'G1: a pass stands' replica/src/order/dag/graph.rs \
    'parent.role().stands()' 'parent.role() != Role::Vote'
in_models 'G2: proposals count for a direct skip' replica/src/order/dag/rule.rs \
    '.filter(|block| block.id.role().votes())' ''
in_models 'G3: a vote needs no sync' replica/src/order/dag/role.rs \
    'self != Role::Proposal' 'self != Role::Proposal && self != Role::Vote'
in_models 'K2: a restart forgets that it may have proposed' replica/src/order/signing/mod.rs \
    'self.has_voted && self.made != Some(self.signed)' 'false'
in_models 'K2: a lost proposal puts the disk in doubt' replica/src/order/signing/mod.rs \
    '(id.role() == Role::Proposal).into()' '0'

in_words() { plant "$@" order::words; }
in_words "R7: words outlive a checkpoint" replica/src/order/words.rs \
    'if before_checkpoint {' 'if before_checkpoint && false {'
in_words "R7: words of different headers join" replica/src/order/words.rs \
    'let subject = (word.header, word.lineage.clone())' 'let subject = (Header { time: 0, ..word.header }, word.lineage.clone())'
in_words "R7: words of rival lineages join" replica/src/order/words.rs \
    'let subject = (word.header, word.lineage.clone())' 'let subject = (word.header, Vec::new())'
in_words "R7: two words are enough" replica/src/order/words.rs \
    'Some([signed.next()?, signed.next()?, signed.next()?])' 'Some([signed.clone().next()?, signed.next()?, signed.next()?])'
in_words "R7: only the first word's records count" replica/src/order/words.rs \
    'heard.bodies.drain(..);' 'heard.bodies.drain(..).take(1);'
in_words "R7: a word's records need no proof" types/src/word.rs \
    'body.belongs_to(&self.header)' 'body.belongs_to(&self.header) || true'
exit $missed
