# fix-logon-fields-ignored: three fields of a Logon were ignored

**Who found it.** An independent test of the FIX gateway.

**How it showed.** A Logon with TestMessageIndicator=Y traded on a real network. NextExpectedMsgSeqNum brought no resend, and messages passed
MaxMessageSize.

**Cause.** The Logon read four fields and looked at no other.

**Fix.** Each is honoured, or the Logon is refused with its tag (`session/logon.rs`). A refresh that is too long ends its request. Every other message
fits in the least size that is accepted, 4,096 bytes.

**Cost.** A test logon at a real network now fails.

**Test.** `a_logon_for_a_test_or_for_what_cannot_be_sent_is_refused_with_its_tag` and `a_logon_that_names_the_next_number_gets_what_it_missed`.
