# Random readers stalled an append

**Found by** an independent tester (a model), as a regression of [303](303-readers-of-a-dropped-last-page.md). Beside 24 processes that read uncached pages, one append took up to 8.8 s.

**Cause.** Growth waits until a probe shows that each reader has left its call. Each reply to that reader voided the probe in progress, so a busy one was rarely released.

**Fix.** A later reply cannot give a thread a page that is already gone. Only a further drop after such a reply now voids the probe.

**Test.** `PaddedPageReadersTest.LaterRepliesDoNotExtendTheWait`; `DropAfterALaterReplyExtendsTheWait` guards the other side.
