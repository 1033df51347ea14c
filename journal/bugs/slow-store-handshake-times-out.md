# A store that took 1.5 s over a TLS handshake could not be reached

**Found by** an independent run of CI on a machine with a load of about 100.

**How it showed.** Two cases of `SecuredStoreTest` timed out in a handshake. A relay that holds a new connection for 2 s gives a timeout every time.

**Cause.** Apache's client uses the timeout for connecting as that of each read in the handshake. Ours is 1.5 s, so that the next address is soon tried. A node can meet it too: it is the store's slowness that counts, and unlike a request's timeout this one never grew. Open connections went on working, but none could be replaced.

**Fix.** The socket's timeout is lifted before the handshake, which the request's own deadline then covers. The SDK has no setting for that, so we wrap its TLS strategy, which is an internal class.

**Cost.** An address that accepts connections and then hangs is given up after 5 s and not 1.5, as it already was without TLS.

**Test.** `SecuredStoreTest.aHandshakeMayTakeLongerThanConnecting`. `clientRejectsACertificateForAnotherAddress` guards the check of names, which we now configure.
