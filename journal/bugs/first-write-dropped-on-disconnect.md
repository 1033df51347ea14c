# A write was dropped if its client left during a first password check

**Found by** an independent test of the clients. 0.2.0 does the same.

**How it showed.** With `--security`, a user's first request to a node was a write. The client sent all of it, and closed 50 ms later. It was never applied, though a write runs to its end when its client disconnects.

**Cause.** A request waits unread while its password is hashed. A client that left then was taken for one that had left within its body.

**Fix.** `Exchange` has a stage for the check. When that ends, it reads what had arrived, and drops the request only if that is not all of it.

**Wrong guess.** The first fix still dropped the write if the close came just after the verdict, while the body waited for its turn on the event loop. A review of the test found that. A close now takes its turn behind the body.

**Cost.** What had arrived is kept until the check ends, as it is for a client that stays.

**Test.** `FirstPasswordCheckTest`, which also sends bodies that are cut short, and a wrong password.
