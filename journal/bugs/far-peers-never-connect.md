# Peers and clients never connected over a long link

**Fixed.**

**Found by** reading every fixed timeout, and then running real TCP over links of 640 to 900 ms (`trials/far-tcp`). The usual delay between sites is added above TCP, so no test had ever dialled over a long link.

| How it showed | Cause | Fix |
|---|---|---|
| Groups 700 ms apart never linked, and refused every fill. | A peer gave a TCP dial 1 s. | It gives 2 s. TCP itself tries again after 1 s, so a healing is found as soon. |
| The command line and the Rust client found no broker. | A dial takes three round trips, and had 4 s. A client with no broker also dialled another every 500 ms, and dropped its oldest dial to make room. | A dial has 8 s, of which TCP has 4. A first dial is never dropped for another. |
| `balances` and `orders` said that too few groups tell which assets have joined. | After 3 s the client began to wait for a new inquiry, and ignored the answer to the last. | Any inquiry that began after the call counts. |
| `status` called every peer silent. | A short session had one deadline for all its round trips. The check for a twin uses the same sessions. | The deadline grows by four times what the TCP dial took. |

Our wrong guess was that the 4 s alone kept the client away. With 8 s it failed just as before.

**Cost.** A client that reaches nobody may have about 20 dials open, in place of 6. A broker that accepts a connection and then says nothing is dialled again after 8 s.

**What is left.** Peers cannot link over a round trip of more than 2 s, at which no fill could end in time. On these links `markets` still warns that its list may be out of date, since it waits only 3 s.

**Test.** `client` `a_dial_may_take_almost_five_seconds` and `the_assets_are_learnt_though_each_inquiry_takes_over_three_seconds`. The first and last rows need a TCP handshake that is really slow, and so root. They were checked only with `trials/far-tcp`, before and after.
