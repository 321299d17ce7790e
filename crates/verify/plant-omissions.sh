#!/usr/bin/env bash
# Leaves out one check at a time in a copy of the workspace, and shows which tests notice.
# Fails if an omission goes unnoticed or can no longer be planted. An argument picks them by name.
set -euo pipefail
source "$(dirname "$0")/../../scripts/work-in-a-copy"
only=${1:-}
missed=0

# The check's text is replaced by `true`, or by a fourth argument.
omit() {
    local name=$1 file=crates/verify/src/$2 check=$3 source found
    [[ $name == *"$only"* ]] || return 0
    source=$(<"$file")
    printf '%s\n' "${source/"$check"/"${4-true}"}" >"$file"
    found=$(cargo test -p harbourline-verify --test belonging 2>&1 | awk '/^test .*FAILED$/ { print "    " $2 }' || true)
    printf '%s\n' "$source" >"$file"
    [[ -n $found ]] || missed=1
    printf '%s\n%s\n' "$name" "${found:-    NOT FOUND}"
}

omit 'the record is an answer' facts.rs 'told.record.is_answer()'
omit "the action's own group signed it" facts.rs 'id.group == told.at.group'
omit 'every listed fill is there' facts.rs 'at_hand == needed'
omit 'the request has this id' facts.rs '(signed.id, signed.owner) == (id, owner)' 'signed.owner == owner'
omit 'the request has this owner' facts.rs '(signed.id, signed.owner) == (id, owner)' 'signed.id == id'
omit "a cancelled order is the group's" facts.rs 'order.group == self.group'
omit 'the cancel names this order' facts.rs '*action == Action::Cancel { order }'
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
exit $missed
