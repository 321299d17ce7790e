# In an overload most orders are refused as `group_unreachable`

**Open, and not traced.** [A surge on real peers](../1032-which-old-bugs-the-one-book-ends.md) had about 70% of its orders refused so for seconds on end, and for up to 10 s afterwards. One run of ten missed the promise of 10 s.

**Likely cause, by reading.** One late claim (`notice_late_claims`) or one short fill (`end_picks`) puts all of a sender's books down (D17). They come up only when a question is answered within 2 s (`Questions::hear`), which an overloaded pair may not do for long. Each aborted fill that is still to end then starts that wait anew.

**Narrowed.** Fills were late partly because [streams waited behind new orders](../1250-room-for-streams.md), which is mended. In the simulator [a valve](../1251-a-valve.md) ends the rest, with those rules as they are, and is now in the program. That surge has not been repeated with it on real peers. But four runs on 40 machines that were past their capacity, with the valve, still had 5,900 to 7,700 actions refused so. Each had 58,000 takers.

**Next.** Count a surge's `Down` moves by their cause, and time its questions.

**Test.** None.
