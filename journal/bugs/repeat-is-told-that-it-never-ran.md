# The repeat of an order that had traded was told `never_ran`

**Fixed.**

**Found** by reading, when [bars began to ask about client ids](../1420-a-bar-that-asks.md).

**How it showed.** An order had traded under a client id. Another process repeated it, and that try was lost or turned away until its deadline. If its bar got no answer, it ended as `never_ran`, which the manual calls safe to sign anew. So did every such try that is never barred: one that is lost in a partition, is over its trader's rate, or is a transfer.

**Cause.** The group's word on one try was given as word on the action.

**Fix.** `Client::unless_repeat` asks the group who has the client id, unless the client's own bar has just done so. For an order that is a bar with `TryUnder`, and for a transfer a transfer of nothing. If the id is held, the try is signed again, which runs nothing and gets the first answer. If the group does not say, the result is `retry_too_old`. [The options](../1565-what-a-try-that-never-ran-proves.md).

A request that its caller signs and posts over HTTP still gets the certified record of that one request, since the broker has no key to ask with.

**Cost.** One more action for each named try that ends so, and up to 9 s if the group is silent. In a group of format 6, and once the group has forgotten the try, a named order gets `retry_too_old` in place of `never_ran` or `forgotten`.

**Tests.** `a_repeat_that_comes_too_late_is_not_told_that_its_order_never_ran` and `a_try_that_never_ran_is_left_open_if_its_group_does_not_say_who_has_its_client_id`, in `client`.
