#!/usr/bin/env bash
# Leaves out one check at a time in a copy of the workspace, and shows which tests notice.
# Fails if an omission goes unnoticed or can no longer be planted, or if the random tests alone
# find fewer than nine in ten. An argument picks them by name.
set -euo pipefail
source "$(dirname "$0")/../../scripts/work-in-a-copy"
only=${1:-}
planted=0 by_chance=0 missed=0

# The check's text is replaced by `true`, or by a fourth argument.
omit() {
    local name=$1 file=crates/verify/src/$2 check=$3 source found
    [[ $name == *"$only"* ]] || return 0
    source=$(<"$file")
    printf '%s\n' "${source/"$check"/"${4-true}"}" >"$file"
    found=$(cargo test -p harbourline-verify --test belonging 2>&1 | awk '/^test .*FAILED$/ { print "    " $2 }' || true)
    printf '%s\n' "$source" >"$file"
    planted=$((planted + 1))
    [[ $found != *random* ]] || by_chance=$((by_chance + 1))
    [[ -n $found ]] || missed=$((missed + 1))
    printf '%s\n%s\n' "$name" "${found:-    NOT FOUND}"
}

omit 'the record is an answer' facts.rs 'told.record.is_answer()'
omit "the action's own group signed it" facts.rs 'id.group == told.at.group'
omit 'every listed fill is there' facts.rs 'at_hand == needed'
omit 'the request has this id' facts.rs '(signed.id, signed.owner) == (id, owner)' 'signed.owner == owner'
omit 'the request has this owner' facts.rs '(signed.id, signed.owner) == (id, owner)' 'signed.id == id'
omit "a cancelled order is the group's" facts.rs 'order.group == self.group'
omit 'the cancel names this order' facts.rs 'action.taken_back() == Some(order)'
omit 'the transfer is as signed' facts.rs '*action == Action::Transfer { to, amount }'
omit 'only a setting is acknowledged' facts.rs 'self.answers(is_setting)?;' ''
omit "a receipt's market is the group's" facts.rs 'self.pays_for(&limit)'
omit 'only an order that may rest has a receipt' facts.rs 'may_rest(action) &&' ''
omit "a receipt's limit is as signed" facts.rs '*demands(action)[0].limit == limit'
omit 'no fill comes twice' facts.rs 'fills.is_sorted_by(|a, b| a < b)'
omit "each trade is this order's" facts.rs 'self.trades().all(is_own)'
omit 'the totals keep the limit' facts.rs 'limit.side.accepts(worst, totals.cost)'
omit 'the totals keep the fee' facts.rs 'totals.fee <= fee.map_or(0, |fee| fee.on(paid))'
omit 'the fills add up' facts.rs 'traded == filled.into()'
omit 'an order that may not rest does not' facts.rs '&& resting == 0' ''
omit 'the fills do not exceed the total' facts.rs 'traded <= filled.into()'
omit "the signed market is the group's" facts.rs 'self.pays_for(it.limit)'
omit 'each trade keeps the price' facts.rs 'side.accepts(limit.price, trade.price)'
omit 'each trade keeps the market and side' facts.rs '(party.owner, trade.market, side) == (*owner, limit.market, limit.side)'
omit 'each trade is with a named offer' facts.rs 'named.contains(&trade.offer.order)'
omit 'all or none' facts.rs '(0..).zip(&demands).all(is_met)'
omit 'the signed size is not passed' facts.rs 'left.try_into().ok()).ok_or(Misfit::NotAsSigned)' 'left.try_into().ok()).map_or(Ok(0), Ok)'
omit "the request is in the action's group" facts.rs 'id.group == at.group'
omit 'the request is the one that ran' facts.rs 'at < receipt'
omit 'the action was not skipped' facts.rs '!skipped.contains(&(*at as u8))'
omit "the effects are this order's" facts.rs '(effects.id, effects.owner) == (party.order, party.owner)'
omit 'a full-size replacement counts nothing' facts.rs '!signed.is_full_size'
omit 'the replaced order is the one named' facts.rs 'order.replaces == Some(replaced.order)'
omit "the request's signature holds" saved.rs 'verifier.all_valid([signed])'
omit 'each fill is agreed' saved.rs 'certificate.verify(&mut verifier)?;' ''
omit 'each fill came before the answer' saved.rs 'at < answer'
omit "a proof's fills add up to the order's end" proof/life.rs 'u128::from(end.value.0) == traded'
omit 'each claim names the one before' proof/life.rs 'is_chain &&' ''
omit "the proof's request is the owner's" proof/life.rs 'Some(signed.value.owner) == self.owner'
omit 'a proved trade keeps the price' proof/mod.rs 'limit.side.accepts(limit.price, trade.price)'
omit 'a proved trade keeps the size' proof/mod.rs '&& left[leg].is_some()' ''
omit 'a proved trade keeps the market and side' proof/mod.rs '(limit.market, limit.side) == (trade.id.market, trade.side)'
omit "a tape's fills add up" proof/tape.rs 'entry.value.filled == filled'
omit 'a tape reaches the end' proof/tape.rs 'it.value.trade.is_none() || filled >= it.value.limit.lots'
omit 'a listed trade keeps the price' proof/tape.rs 'limit.side.accepts(limit.price, trade.price)'
omit 'a listed trade keeps the size' proof/tape.rs 'filled + trade.lots <= limit.lots'
omit 'each grant came before the cancel' proof/mod.rs 'grant.at < cancel.at'
omit 'places count up' proof/claims.rs 'is_new || waiting.remove(place)' 'is_new | waiting.remove(place) | true'
omit 'no claim passes one that waits' proof/claims.rs 'waiting.first().is_none_or(|first| first > place)'
omit "the claimant's limit reaches the offer" proof/claims.rs 'wanted.side.accepts(wanted.price, limit.price)'
omit 'the claimant named no other offer' proof/claims.rs 'offers.is_empty() &&' ''
omit 'a grant is no refusal' proof/claims.rs 'Served::Elsewhere(lots))' 'Served::Refused(Reason::NotEnoughOffered))'
omit "a match's place is the claimant's own" proof/claims.rs 'has_other_claimants && is_reserved' 'false'
echo "Of $planted, the random tests found $by_chance, and $missed went unnoticed."
((missed == 0 && 10 * by_chance >= 9 * planted))
