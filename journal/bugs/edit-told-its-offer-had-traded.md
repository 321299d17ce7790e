# An edit was told that there was nothing to replace, and nothing had traded

**Found by** the outside checker, as "answers tell all", in seed 6 on a starved machine. The answer had ended the old bid with none filled, placed nothing, and said `nothing_to_replace`.

**Cause.** The book had picked all of the old bid. The sender heard of those picks after their deadline, so it never reserved them. It places such an edit itself if picks have come back, but it judged that by its own reservations, and so saw none. `already_filled` had the same fault.

**Fix.** The book's reason stands only if this group's own count bears it out.

**Test.** In `market`, `healings::an_edit_is_not_told_that_its_offer_has_traded_*`.
