# Wrong passwords kept out every user whom a node had not yet seen

**Found by** an independent stress test.

**How it showed.** With 20 connections sending wrong passwords, 14 of 15 tries with a right one got a 429.

**Cause.** All callers shared one queue of 16 checks.

**Fix.** Each pair of client address and user name has its own queue, and they take turns (`FairQueue`). All unknown names count as one, or made-up names would each get a turn. Not hashing for them would be cheaper, but the answer's speed would tell which names exist. A flood with a user's own name, from that user's own address, on more than 64 connections, can still refuse that user's first request.

**Still open.** Nothing but the slow hash tells that user's password from the guesses. Letting all of them wait was tried: with 200 connections the right one then took 39 s, which is past most clients' timeouts, and the wait grows with the flood. Preferring a password that is sent twice, or a connection with no failures, was rejected, since a flood can imitate both. `known-issues/password-flood.py` shows it.

**Cost.** None for a user who is known.

**Test.** `AuthenticatorTest`.
