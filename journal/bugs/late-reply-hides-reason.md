# A late reply replaced the reason why a write was given up

**Found by** a CI run, in which `WriteRouterTest.aWriteIsNotSentToNodeAfterNodeThatDropsIt` failed. It had passed in every run before.

**How it showed.** A write that three nodes had dropped got its 503, and was rightly sent to no fourth. The message ended in "The last problem: closed", and so did not tell the client that the write itself may be what ends nodes.

**Cause.** `Delivery.next` decided to give up under its lock, let go of the lock, and took it again to word the failure. The last attempt's failure could arrive in between, and overwrite the reason. The test was right.

**Fix.** The decision, the end of the delivery and its message are one step under the lock, as in the delivery's other ways to end.

**Cost.** None.

**Test.** `DeliveryTest.aLateReplyDoesNotChangeWhyAWriteWasGivenUp` sends replies without a pause while the delivery gives up. Without the fix it fails within a second, with the same message.
