# A planned move turned an item's 4xx into a 503

**Found by** a developer, from a lead of an independent test.

**How it showed.** Bulks sent `create` for ids that existed, with a field that was not mapped. Over ten moves, 267 of those items got a 503 in place of their 409.

**Cause.** A router that sees the new layout before the old primary's reply counts that attempt as unanswered. Such an attempt may have added a refused write's
fields, so the router leaves the outcome open. In a move the reply comes a moment later and rules that out, but it was dropped unread.

**Fix.** A late reply still decides no outcome. If it has no open outcome, it clears its own attempt of having left fields. Twenty moves then gave no 503.

**What remains.** The 503 stays if the old primary never answers, and is then true. One that stops while it stores a batch's new fields now says whose they were, so the other items keep their 4xx. That reply needs feature level 2.

**Cost.** None.

**Test.** `DeliveryTest.anOldPrimarysLateReplyTellsWhetherItLeftFields`, `aPrimaryThatStoppedWhileItStoredFieldsSaysWhoseTheyWere` and `aLateReplyDoesNotSpeakForAnotherAttempt`.
