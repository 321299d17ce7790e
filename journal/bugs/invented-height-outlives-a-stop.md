# An order that cited a future height outlived a stop

**Fixed.**

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it showed.** A signer cited a height that its group had yet to reach. The request was held until then, and ran though its owner had cancelled all meanwhile. The libraries cite only certified heights.

**Cause.** Every field of a request could be known in advance. So that request had the same bytes as one that was signed after the stop, which must run (O8).

**Fix.** A citation has a mark of its header. [Entry 911](../911-a-citation-has-a-mark.md) has the options.

**The rest of its kind.** The ledger has only four minutes of marks, and at first took any other citation on trust. So a grant or a disarming that was held until its invented height was old still undid a later revocation or setting. An arming needed no mark at all, and nor did a regranted key's transfer with no client id.
Now a citation that the ledger cannot check counts for nothing, and a cold key's old one is checked against the members' history. [Entry 1040](../1040-checking-an-old-citation.md) has the options.

**Tests.** In `market`'s `clocks`: `nothing_that_must_cite_a_commit_can_cite_one_that_is_yet_to_be_made`, `an_arming_that_invents_a_height_undoes_no_later_setting`, `nothing_that_is_held_until_its_invented_height_is_old_undoes_a_safeguard` and `a_new_grant_revives_no_transfer_that_invented_a_height`. In `client`, `the_header_that_a_cold_keys_disarming_cites_is_asked_for_before_it_is_sent`. Each fails without its fix.
